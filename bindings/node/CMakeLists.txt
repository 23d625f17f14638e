# Leaves dist/tillerkv.node. `npm run build` builds it, after `npm ci` has installed the headers.
add_library(tillerkv_nodejs MODULE EXCLUDE_FROM_ALL native/addon.cpp native/completions.cpp
            native/exit_report.cpp native/ownership.cpp native/values.cpp native/cached_snapshots.cpp
            native/queues.cpp native/tuples.cpp native/change_feed.cpp native/actor_hosts.cpp)
target_include_directories(tillerkv_nodejs SYSTEM PRIVATE node_modules/node-api-headers/include
                                                          node_modules/node-addon-api)
target_compile_definitions(tillerkv_nodejs PRIVATE NAPI_VERSION=8 NAPI_CPP_EXCEPTIONS NODE_ADDON_API_DISABLE_DEPRECATED
                                                   NODE_API_SWALLOW_UNTHROWABLE_EXCEPTIONS)
target_link_libraries(tillerkv_nodejs PRIVATE tillerkv_client tillerkv_schema_registration)
# nodelete: Node.js unloads an addon when its worker thread ends, and libprotobuf keeps pointers into this one.
target_link_options(tillerkv_nodejs PRIVATE LINKER:--exclude-libs,ALL LINKER:-z,nodelete LINKER:--strip-debug)
set_target_properties(tillerkv_nodejs PROPERTIES OUTPUT_NAME tillerkv PREFIX "" SUFFIX .node BUILD_RPATH $ORIGIN
                                                 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/dist)
tillerkv_copy_dependencies(tillerkv_nodejs)
