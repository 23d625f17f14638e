# Leaves <build directory>/lib/libtillerkv.so.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tillerkv_c SHARED ${sources})
target_link_libraries(tillerkv_c PRIVATE tillerkv_client tillerkv_schema_registration)
# nodelete: libprotobuf keeps pointers into this library.
target_link_options(tillerkv_c PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                       LINKER:-z,nodelete)
# The NuGet package has libprotobuf beside the library.
set_target_properties(tillerkv_c PROPERTIES OUTPUT_NAME tillerkv SOVERSION 0 BUILD_RPATH $ORIGIN
                                            LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
tillerkv_copy_dependencies(tillerkv_c)
