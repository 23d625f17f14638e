tillerkv_add_library(shard tillerkv_table_client)

# The staging of imports uses the shard's state, and the shard's writer ingests the staged files.
file(GLOB import_sources CONFIGURE_DEPENDS ../import/*.cpp)
target_sources(tillerkv_shard PRIVATE ${import_sources})
