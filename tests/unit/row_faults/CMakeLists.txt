tillerkv_add_test(row_faults tillerkv_rows ${CMAKE_DL_LIBS})
tillerkv_shard_test(row_faults 20)
