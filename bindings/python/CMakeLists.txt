# Leaves an importable package in <build directory>/python/tillerkv.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter whose headers the Python package uses")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${PROJECT_BINARY_DIR}/python/tillerkv)
file(GLOB package_sources CONFIGURE_DEPENDS tillerkv/*.py tillerkv/*.pyi tillerkv/py.typed)
foreach(source ${package_sources})
  cmake_path(GET source FILENAME name)
  configure_file(${source} ${package_directory}/${name} COPYONLY)
endforeach()
# For tillerkv.testing.
file(CREATE_LINK ../../tillerkv ${package_directory}/tillerkv SYMBOLIC)

Python_add_library(tillerkv_python MODULE WITH_SOABI module.cpp operation.cpp
                   queues.cpp tuples.cpp ownership.cpp actor_hosts.cpp change_feed.cpp garbage_collector.cpp)
target_link_libraries(tillerkv_python PRIVATE tillerkv_client tillerkv_schema_registration pybind11::headers)
target_link_options(tillerkv_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(tillerkv_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory})
