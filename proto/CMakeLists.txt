find_package(Protobuf REQUIRED)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
# The path of a schema is part of its symbols, and its key in the descriptor pool that an application shares. So protoc
# gets copies in the directory tillerkv.
set(root ${CMAKE_CURRENT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${root}/tillerkv)
foreach(schema ${schemas})
  cmake_path(GET schema STEM stem)
  set(copy ${root}/tillerkv/${stem}.proto)
  add_custom_command(
    OUTPUT ${copy}
    COMMAND sed "s|^import \"|&tillerkv/|" ${schema} > ${copy}
    DEPENDS ${schema}
    VERBATIM)
  list(APPEND copies ${copy})
  list(APPEND generated ${root}/tillerkv/${stem}.pb.cc ${root}/tillerkv/${stem}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated}
  COMMAND protobuf::protoc --cpp_out=${root} -I${root} ${copies}
  DEPENDS ${copies})
add_library(tillerkv_proto STATIC ${generated})
target_include_directories(tillerkv_proto SYSTEM PUBLIC ${root} ${root}/tillerkv)

# Debian's libprotobuf.a cannot be linked into a shared library, so only executables use it.
find_library(PROTOBUF_STATIC_LIBRARY libprotobuf.a REQUIRED)
target_link_libraries(tillerkv_proto PUBLIC
  $<IF:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>,${PROTOBUF_STATIC_LIBRARY},${Protobuf_LIBRARY}>)
