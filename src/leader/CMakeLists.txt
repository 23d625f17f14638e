find_library(lz4_LIBRARY liblz4.a REQUIRED)
tillerkv_add_library(leader tillerkv_store ${lz4_LIBRARY})
