add_subdirectory(history)
add_subdirectory(workload)
