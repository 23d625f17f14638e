file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(tillerkv_cli STATIC ${sources})
tillerkv_use_precompiled_headers(tillerkv_cli tillerkv_library_headers)
target_link_libraries(tillerkv_cli PUBLIC tillerkv_node tillerkv_table tillerkv_rows tillerkv_client tillerkv_restore
                      tillerkv_monitoring tillerkv_workload tillerkv_runtime)

add_library(tillerkv_main OBJECT main.cpp)
target_compile_definitions(tillerkv_main PRIVATE TILLERKV_VERSION="${PROJECT_VERSION}")
target_include_directories(tillerkv_main PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(tillerkv_main PUBLIC tillerkv_cli tillerkv_bench)
if(NOT TILLERKV_SANITIZERS)
  find_library(JEMALLOC_STATIC_LIBRARY libjemalloc_pic.a REQUIRED)
  target_link_libraries(tillerkv_main INTERFACE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${JEMALLOC_STATIC_LIBRARY}>")
  target_link_options(tillerkv_main INTERFACE -static-libstdc++ -static-libgcc)
endif()

add_executable(tillerkv)
target_link_libraries(tillerkv PRIVATE tillerkv_main)
