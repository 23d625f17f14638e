# Adds the static library tillerkv_<name> from every source file below the current directory.
# The remaining arguments are its dependencies.
function(tillerkv_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(tillerkv_${name} STATIC ${sources})
  target_link_libraries(tillerkv_${name} PUBLIC ${ARGN})
  tillerkv_use_precompiled_headers(tillerkv_${name} tillerkv_library_headers)
endfunction()

# Adds the GoogleTest executable <name>_test from every source file below the current directory.
function(tillerkv_add_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  tillerkv_use_precompiled_headers(${name}_test tillerkv_test_headers)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()

# Splits the test <name> into `shard_count` tests, which CTest runs concurrently and with a timeout each.
function(tillerkv_shard_test name shard_count)
  set(variables "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX")
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "${variables}=0")
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE 1 ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${name}_test)
    set_tests_properties(${name}_${index} PROPERTIES ENVIRONMENT "${variables}=${index}")
  endforeach()
endfunction()

# Copies libprotobuf and the licenses of the linked libraries beside `target`, for its package. Debian's static
# libprotobuf cannot be linked into a shared library.
function(tillerkv_copy_dependencies target)
  find_package(Protobuf REQUIRED)
  file(REAL_PATH ${Protobuf_LIBRARY} protobuf_file)
  string(REGEX MATCH "libprotobuf\\.so\\.[0-9]+" protobuf_soname ${protobuf_file})
  set(directory $<TARGET_FILE_DIR:${target}>)
  add_custom_command(TARGET ${target} POST_BUILD VERBATIM
    COMMAND install -m 644 ${protobuf_file} ${directory}/${protobuf_soname}
    COMMAND install -D -m 644 /usr/share/doc/libprotobuf-dev/copyright ${directory}/licenses/protobuf
    COMMAND install -D -m 644 /usr/share/doc/librocksdb-dev/copyright ${directory}/licenses/rocksdb
    COMMAND install -D -m 644 /usr/share/doc/libssl-dev/copyright ${directory}/licenses/openssl)
endfunction()
