#include "table/log/restart_marker.h"

#include <xxhash.h>

#include <array>

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kFormatVersion = 2;

std::string encode_content(const RestartMarker::Content& content, std::uint64_t boot_hash) {
  std::string bytes;
  for (const std::uint64_t field : {kFormatVersion, content.incarnation, content.write_count, boot_hash}) {
    append_fixed64(bytes, field);
  }
  append_fixed64(bytes, XXH3_64bits(bytes.data(), bytes.size()));
  return bytes;
}

}  // namespace

Result<RestartMarker> RestartMarker::open(FileSystem& file_system, const std::string& directory,
                                          std::string_view boot_id, std::string_view cluster_id,
                                          std::string_view name) {
  std::string identity;
  append_string(identity, cluster_id);
  append_string(identity, name);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  auto file = file_system.open_file(
      fmt::format("{}/tillerkv-{:016x}.marker", directory, XXH3_64bits(identity.data(), identity.size())), false);
  RETURN_IF_ERROR(file);
  RestartMarker marker;
  marker.file_ = std::move(*file);
  marker.boot_hash_ = XXH3_64bits(boot_id.data(), boot_id.size());
  return marker;
}

Result<RestartMarker::Content> RestartMarker::read_content() {
  std::array<char, 5 * sizeof(std::uint64_t)> buffer{};
  RETURN_IF_ERROR(file_->read_at(0, buffer));
  const std::string_view bytes(buffer.data(), buffer.size());
  ByteReader reader(bytes.substr(sizeof(kFormatVersion)));
  const Content content{reader.read_fixed64(), reader.read_fixed64()};
  return bytes == encode_content(content, boot_hash_) ? content : Content{};
}

Result<void> RestartMarker::write_content(const Content& content) {
  return file_->write_at(0, encode_content(content, boot_hash_));
}

}  // namespace tillerkv
