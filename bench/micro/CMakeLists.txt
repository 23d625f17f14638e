find_package(benchmark CONFIG REQUIRED)

# Each source file is one executable.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE tillerkv_arcade tillerkv_leader tillerkv_table tillerkv_rows benchmark::benchmark)
endforeach()
