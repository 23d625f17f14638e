tillerkv_add_library(table_client tillerkv_store ${lz4_LIBRARY})

# The placement runs in the lease holder's client, and the two directories depend on each other.
file(GLOB placement_sources CONFIGURE_DEPENDS ../placement/*.cpp)
target_sources(tillerkv_table_client PRIVATE ${placement_sources})
