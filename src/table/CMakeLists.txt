add_subdirectory(rows)
add_subdirectory(log)
add_subdirectory(shard)
