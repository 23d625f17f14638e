
add_subdirectory(client)
add_subdirectory(rows)
add_subdirectory(log)
add_subdirectory(shard)
add_library(tillerkv_table STATIC table_server.cpp)
target_link_libraries(tillerkv_table PUBLIC tillerkv_log tillerkv_shard)
