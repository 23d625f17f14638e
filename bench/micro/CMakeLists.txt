find_package(benchmark CONFIG REQUIRED)

# Each source file is one executable.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE tillerkv_arcade tillerkv_leader tillerkv_table tillerkv_rows tillerkv_runtime
                        benchmark::benchmark)
endforeach()

# The allocator of the servers, because threads free each other's memory.
if(NOT TILLERKV_SANITIZERS)
  target_link_libraries(leader_pipeline_benchmark PRIVATE jemalloc)
  target_link_libraries(fan_out_benchmark PRIVATE jemalloc)
endif()
