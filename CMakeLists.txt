cmake_minimum_required(VERSION 3.25)
project(tillerkv VERSION 0.5.0 LANGUAGES CXX)

option(TILLERKV_TEST_HOOKS "Compile probes and safeguard switches; never for a deployed binary" OFF)
set(TILLERKV_SANITIZERS "" CACHE STRING "Value for -fsanitize")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# std::stable_sort and std::inplace_merge of libstdc++ 12 call a deprecated function, which clang 19 reports.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-deprecated-declarations)
if(TILLERKV_SANITIZERS)
  add_compile_options(-fsanitize=${TILLERKV_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TILLERKV_SANITIZERS})
endif()

include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)
find_package(Threads REQUIRED)
# In dependency order: a directory uses only those before it. A project that embeds this one gets only the client.
set(directories proto src/common src/runtime src/protocol src/client)
if(PROJECT_IS_TOP_LEVEL)
  enable_testing()
  find_package(GTest CONFIG REQUIRED)
  list(APPEND directories src/store src/leader src/table src/node src/import src/archive src/restore src/monitoring src/checker bench src/cli
       bindings tests/support tests/unit tests/model tests/simulation tests/fuzz tests/conformance packaging
       tests/cluster tests/compatibility examples/trade)
else()
  list(APPEND directories packaging)
endif()
foreach(directory ${directories})
  add_subdirectory(${directory})
endforeach()
