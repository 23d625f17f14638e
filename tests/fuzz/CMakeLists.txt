if(NOT TILLERKV_SANITIZERS MATCHES "fuzzer")
  return()
endif()

add_custom_target(fuzzers)

# Builds <name>_fuzzer, and adds a test that runs it `run_count` times from a fixed seed and an empty corpus.
function(add_fuzzer name run_count)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  add_dependencies(fuzzers ${name}_fuzzer)
  add_test(NAME fuzz_${name} COMMAND ${name}_fuzzer -seed=1 -runs=${run_count} -max_len=1024 -len_control=0 -verbosity=0)
endfunction()

add_fuzzer(client_record 100000 tillerkv_leader)
add_fuzzer(commit_request 100000 tillerkv_leader)
add_fuzzer(log_record 100000 tillerkv_shard)
add_fuzzer(log_recovery 200 tillerkv_table tillerkv_test_support)
add_fuzzer(row_files 200 tillerkv_rows)
add_fuzzer(shard 100000 tillerkv_table tillerkv_rows)
add_fuzzer(tuple 200000 tillerkv_cli)
add_fuzzer(wire 100 tillerkv_simulation)
