tillerkv_add_test(bench tillerkv_arcade lz4)
