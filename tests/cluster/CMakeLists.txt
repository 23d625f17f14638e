# Sanitizer runtimes intercept the same functions.
if(NOT TILLERKV_SANITIZERS)
  add_library(fault_shim MODULE fault_shim.cpp)
  set_target_properties(fault_shim PROPERTIES CXX_VISIBILITY_PRESET default
                                                 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endif()
