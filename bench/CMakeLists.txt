add_subdirectory(arcade)
add_library(tillerkv_bench STATIC bench_command.cpp)
target_link_libraries(tillerkv_bench PUBLIC tillerkv_arcade)
add_subdirectory(micro)
