#include "archive/format/framed_file.h"

#include "archive/format/compression.h"
#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr std::string_view kMagic = "TKBACKUP";
constexpr std::uint64_t kUncompressedFormatVersion = 1;
constexpr std::uint64_t kFormatVersion = 2;
constexpr std::size_t kMaxPayloadBytes = std::size_t{1} << 30;

}  // namespace

Result<std::string> encode_framed_file(std::string_view payload, std::uint64_t& checksum) {
  if (payload.size() > kMaxPayloadBytes) {
    return make_error(ErrorCode::too_large, "a manifest of {} bytes exceeds the limit of {}", payload.size(),
                      kMaxPayloadBytes);
  }
  std::string frame;
  append_compressed(frame, payload);
  checksum = compute_archive_checksum(frame);
  std::string content(kMagic);
  append_fixed64(content, kFormatVersion);
  append_fixed64(content, checksum);
  return content + frame;
}

Result<std::uint64_t> read_framed_checksum(Target& target, const std::string& name) {
  Result<std::string> bytes = target.read_object(name, kMagic.size() + sizeof(kFormatVersion), sizeof(std::uint64_t));
  RETURN_IF_ERROR(bytes);
  return ByteReader(*bytes).read_fixed64();
}

Result<FramedFile> read_framed_file(Target& target, const std::string& name) {
  Result<std::string> content = target.read_object(name, 0, 2 * kMaxPayloadBytes);
  RETURN_IF_ERROR(content);
  const std::string path = target.get_path(name);
  ByteReader reader(*content);
  const std::string_view magic = reader.read_bytes(kMagic.size());
  FramedFile file{reader.read_fixed64(), reader.read_fixed64()};
  if (!reader.is_valid()) {
    return make_error(ErrorCode::corruption, "{} has the invalid size of {} bytes", path, content->size());
  }
  if (magic != kMagic) return make_error(ErrorCode::corruption, "{} is not a file of a tillerkv backup", path);
  if (file.format_version != kUncompressedFormatVersion && file.format_version != kFormatVersion) {
    return make_error(ErrorCode::corruption, "{} has format version {}, and this program reads up to {}", path,
                      file.format_version, kFormatVersion);
  }
  if (file.checksum != compute_archive_checksum(reader.get_remaining())) {
    return make_error(ErrorCode::corruption, "{} is damaged: its checksum does not match its content", path);
  }
  if (file.format_version == kUncompressedFormatVersion) {
    file.payload = reader.get_remaining();
  } else if (!decompress_frame(reader.get_remaining(), kMaxPayloadBytes, file.payload)) {
    return make_error(ErrorCode::corruption, "{} is damaged: it cannot be decompressed", path);
  }
  return file;
}

}  // namespace tillerkv
