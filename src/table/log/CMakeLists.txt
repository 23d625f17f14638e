tillerkv_add_library(log tillerkv_protocol ${lz4_LIBRARY})
