# A program with this object does not link src/protocol/release.cpp.
add_library(tillerkv_next_release OBJECT next_release.cpp)
target_link_libraries(tillerkv_next_release PUBLIC tillerkv_protocol)

add_executable(tillerkv_next)
target_link_libraries(tillerkv_next PRIVATE tillerkv_next_release tillerkv_main)
