add_subdirectory(log)
