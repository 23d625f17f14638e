# tillerkv::client: the client and its internal libraries in one archive, with only the public headers visible.
find_package(Protobuf REQUIRED)
find_package(absl CONFIG REQUIRED)
add_library(tillerkv_client_package STATIC)
add_library(tillerkv::client ALIAS tillerkv_client_package)
foreach(name client protocol runtime proto common)
  target_sources(tillerkv_client_package PRIVATE $<TARGET_OBJECTS:tillerkv_${name}>)
endforeach()
set_target_properties(tillerkv_client_package PROPERTIES OUTPUT_NAME tillerkv EXPORT_NAME client LINKER_LANGUAGE CXX)
target_compile_features(tillerkv_client_package PUBLIC cxx_std_23)
target_include_directories(tillerkv_client_package PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tillerkv_client_package
                      PRIVATE protobuf::libprotobuf absl::flat_hash_map absl::hash OpenSSL::SSL Threads::Threads)
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tillerkv)
write_basic_package_version_file(tillerkv-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS tillerkv COMPONENT server)
install(TARGETS tillerkv_client_package EXPORT tillerkv-targets COMPONENT client
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS tillerkv_c COMPONENT c_api)
install(FILES ${PROJECT_SOURCE_DIR}/include/tillerkv/tillerkv_c.h DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tillerkv
        COMPONENT c_api)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/go/ DESTINATION ${CMAKE_INSTALL_DATADIR}/gocode/src/tillerkv
        COMPONENT c_api)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tillerkv TYPE INCLUDE COMPONENT client)
install(EXPORT tillerkv-targets NAMESPACE tillerkv:: DESTINATION ${package_directory} COMPONENT client)
install(FILES ${PROJECT_SOURCE_DIR}/cmake/tillerkv-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/tillerkv-config-version.cmake
        DESTINATION ${package_directory} COMPONENT client)

# The wheel has libprotobuf beside the module.
set_target_properties(tillerkv_python PROPERTIES BUILD_RPATH $ORIGIN)
