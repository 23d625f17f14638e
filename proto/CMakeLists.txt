find_package(Protobuf REQUIRED)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  cmake_path(GET schema STEM stem)
  list(APPEND generated ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated}
  COMMAND protobuf::protoc --cpp_out=${CMAKE_CURRENT_BINARY_DIR} -I${CMAKE_CURRENT_SOURCE_DIR} ${schemas}
  DEPENDS ${schemas})
add_library(tillerkv_proto STATIC ${generated})
target_include_directories(tillerkv_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})

# Debian's libprotobuf.a cannot be linked into a shared library, so only executables use it.
find_library(PROTOBUF_STATIC_LIBRARY libprotobuf.a REQUIRED)
target_link_libraries(tillerkv_proto PUBLIC
  $<IF:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>,${PROTOBUF_STATIC_LIBRARY},${Protobuf_LIBRARY}>)
