tillerkv_add_test(row_faults tillerkv_rows ${CMAKE_DL_LIBS})
