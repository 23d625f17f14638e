cmake_minimum_required(VERSION 3.25)
project(trade LANGUAGES CXX)

set(TILLERKV_GIT_URL "" CACHE STRING "Build the client from this repository, instead of using an installed one")
if(TILLERKV_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(tillerkv GIT_REPOSITORY ${TILLERKV_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(tillerkv)
elseif(PROJECT_IS_TOP_LEVEL)
  find_package(tillerkv 0.5 REQUIRED)
endif()

add_executable(trade trade.cpp)
target_link_libraries(trade PRIVATE tillerkv::client)
