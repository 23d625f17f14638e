if(NOT TILLERKV_TEST_HOOKS)
  return()
endif()

add_subdirectory(harness)
add_executable(simulator simulator.cpp)
target_link_libraries(simulator PRIVATE tillerkv_simulation)
add_subdirectory(scenarios)
