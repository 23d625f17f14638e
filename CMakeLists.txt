cmake_minimum_required(VERSION 3.25)
project(tillerkv VERSION 0.1.0 LANGUAGES CXX)

option(TILLERKV_TEST_HOOKS "Compile probes and safeguard switches; never for a deployed binary" OFF)
set(TILLERKV_SANITIZERS "" CACHE STRING "Value for -fsanitize")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(TILLERKV_SANITIZERS)
  add_compile_options(-fsanitize=${TILLERKV_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TILLERKV_SANITIZERS})
endif()

include(cmake/targets.cmake)
add_subdirectory(proto)
# In dependency order: a directory uses only those before it.
foreach(directory src/common src/runtime src/protocol src/store src/leader src/node src/table src/client
                  src/backup src/monitoring
                  tests/checker bench src/cli bindings tests/support tests/unit tests/model tests/simulation tests/fuzz)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
