# Precompiles the headers of other libraries that most files include. A project that embeds the client does without them.

# Adds the target `name`, whose precompiled `ARGN` other targets reuse. `type` is `library` or `executable`, because
# Clang requires the same choice between -fPIC and -fPIE.
function(tillerkv_add_precompiled_headers name type)
  set(source ${PROJECT_BINARY_DIR}/${name}.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "int main() {}\n")
  cmake_language(CALL add_${type} ${name} EXCLUDE_FROM_ALL ${source})
  target_precompile_headers(${name} PRIVATE ${ARGN})
  # The result contains absolute paths. So ccache must not store it, and hashes the file `.sum` instead of it.
  set_target_properties(${name} PROPERTIES CXX_COMPILER_LAUNCHER "")
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/CMakeFiles/${name}.dir/cmake_pch.hxx.pch.sum CONTENT "${ARGN}")
endfunction()

function(tillerkv_use_precompiled_headers target name)
  if(PROJECT_IS_TOP_LEVEL)
    target_precompile_headers(${target} REUSE_FROM ${name})
  endif()
endfunction()

if(PROJECT_IS_TOP_LEVEL)
  # CMake's default adds an absolute path that ccache does not rewrite, so checkouts would share no entries.
  set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)
  set(headers
      <algorithm> <array> <atomic> <chrono> <deque> <expected> <functional> <map> <memory> <mutex> <optional> <random>
      <ranges> <set> <span> <string> <unordered_map> <variant> <vector> <absl/container/flat_hash_map.h>
      <fmt/format.h> <google/protobuf/extension_set.h> <google/protobuf/generated_message_reflection.h>
      <google/protobuf/map_field_inl.h> <google/protobuf/message.h>)
  tillerkv_add_precompiled_headers(tillerkv_library_headers library ${headers})
  tillerkv_add_precompiled_headers(tillerkv_test_headers executable ${headers} <gmock/gmock.h> <gtest/gtest.h>)
  target_link_libraries(tillerkv_test_headers PRIVATE GTest::gmock)
endif()
