tillerkv_add_test(row_faults tillerkv_rows ${CMAKE_DL_LIBS})

# The sweeps are long and independent, so ctest runs them in parts.
set(shard_count 4)
set_tests_properties(row_faults PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=0")
foreach(index 1 2 3)
  add_test(NAME row_faults_${index} COMMAND row_faults_test)
  set_tests_properties(row_faults_${index} PROPERTIES ENVIRONMENT
                                                      "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
endforeach()
