add_subdirectory(python)
add_subdirectory(node)
add_subdirectory(c)
