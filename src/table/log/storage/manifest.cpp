#include "table/log/storage/manifest.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"

namespace tillerkv {
namespace {

constexpr std::array<std::string_view, 2> kSlotNames = {"manifest-0", "manifest-1"};
constexpr std::string_view kTemporaryName = "manifest.tmp";
// Holds a state blob of 1 MiB and several thousand segments.
constexpr std::size_t kSlotBlocks = count_blocks((1024 + 64) << 10);
// Earlier releases take any flag for damage, and so do not overlook the frames of a tail_generation.
constexpr std::uint64_t kDamageFlag = 1;
constexpr std::uint64_t kTailGenerationFlag = 2;

BlockBuffer pad_bytes(std::string_view bytes, std::size_t min_block_count) {
  BlockBuffer buffer(std::max(min_block_count, count_blocks(bytes.size())));
  std::ranges::copy(bytes, buffer.get_span().begin());
  std::ranges::fill(buffer.get_span().subspan(bytes.size()), '\0');
  return buffer;
}

std::string encode_manifest(const Manifest& manifest) {
  std::string body;
  const std::uint64_t flags =
      (manifest.is_damaged ? kDamageFlag : 0) | (manifest.tail_generation ? kTailGenerationFlag : 0);
  for (const std::uint64_t field : {std::uint64_t{manifest.cluster_version}, manifest.generation, manifest.write_count,
                                    flags, manifest.segments.size()}) {
    append_varint(body, field);
  }
  for (const SegmentInfo& segment : manifest.segments) {
    for (const std::uint64_t field : {segment.file_number, segment.first_generation, segment.end_block,
                                      segment.allocated_blocks, std::uint64_t{segment.is_faulty}}) {
      append_varint(body, field);
    }
  }
  append_string(body, manifest.state);
  if (manifest.tail_generation) append_varint(body, *manifest.tail_generation);
  std::string bytes;
  append_fixed64(bytes, XXH3_64bits(body.data(), body.size()));
  append_string(bytes, body);
  return bytes;
}

Result<std::optional<Manifest>> decode_manifest(std::string_view bytes, const std::string& path) {
  ByteReader envelope(bytes);
  const std::uint64_t checksum = envelope.read_fixed64();
  const std::string_view body = envelope.read_string();
  if (body.empty() || checksum != XXH3_64bits(body.data(), body.size())) return std::nullopt;
  ByteReader reader(body);
  const std::uint64_t cluster_version = reader.read_varint();
  RETURN_IF_ERROR(validate_cluster_version(cluster_version, path));
  Manifest manifest{reader.read_varint(), reader.read_varint()};
  manifest.cluster_version = std::max<ClusterVersion>(cluster_version, kMinClusterVersion);
  const std::uint64_t flags = reader.read_varint();
  manifest.is_damaged = (flags & kDamageFlag) != 0;
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    manifest.segments.push_back({reader.read_varint(), reader.read_varint(), reader.read_varint(), reader.read_varint(),
                                 reader.read_varint() != 0});
  }
  manifest.state = reader.read_string();
  if ((flags & kTailGenerationFlag) != 0) manifest.tail_generation = reader.read_varint();
  if (!reader.is_valid()) return std::nullopt;
  return manifest;
}

}  // namespace

bool is_manifest_name(std::string_view file_name) { return std::ranges::count(kSlotNames, file_name) != 0; }

Result<Manifest> inspect_manifest(const std::string& directory,
                                  const std::function<Result<std::unique_ptr<File>>(const std::string&)>& open_file) {
  const auto read_slot = [&](std::string_view name) -> Result<Manifest> {
    const std::string path = fmt::format("{}/{}", directory, name);
    const auto file = open_file(path);
    RETURN_IF_ERROR(file);
    const auto content = BlockBuffer::read_file(**file);
    RETURN_IF_ERROR(content);
    auto copy = decode_manifest(content->get_bytes(), path);
    RETURN_IF_ERROR(copy);
    if (!*copy) return make_error(ErrorCode::corruption, "{} has an invalid checksum", path);
    return std::move(**copy);
  };
  const Result<Manifest> first = read_slot(kSlotNames[0]);
  const Result<Manifest> second = read_slot(kSlotNames[1]);
  return second && (!first || second->generation > first->generation) ? second : first;
}

Result<std::optional<Manifest>> ManifestSlots::read_manifest(const std::vector<std::string>& file_names) {
  std::array<std::optional<Manifest>, 2> copies;
  bool has_unreadable_block = false;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    if (std::ranges::count(file_names, kSlotNames[index]) == 0) continue;
    const std::string path = fmt::format("{}/{}", directory_, kSlotNames[index]);
    auto file = file_system_.open_file(path, is_direct_);
    RETURN_IF_ERROR(file);
    auto content = BlockBuffer::read_file(**file);
    RETURN_IF_ERROR(content);
    has_unreadable_block |= !content->get_unreadable_blocks().empty();
    auto copy = decode_manifest(content->get_bytes(), path);
    RETURN_IF_ERROR(copy);
    copies[index] = std::move(*copy);
    if (copies[index]) {
      // A copy whose sync failed or never ran is readable, but cannot be relied on while the other is overwritten.
      const std::size_t block_count = count_blocks(encode_manifest(*copies[index]).size());
      RETURN_IF_ERROR((*file)->write_at(0, content->get_blocks(0, std::min(block_count, content->get_block_count()))));
      RETURN_IF_ERROR((*file)->sync_data());
    }
    // Otherwise the next write replaces the file.
    if (content->get_block_count() >= kSlotBlocks && (copies[index] || content->get_unreadable_blocks().empty())) {
      files_[index] = std::move(*file);
    }
  }
  if (!copies[0] && !copies[1] && has_unreadable_block) {
    return make_error(ErrorCode::io_error, "no copy of the log manifest in {} is readable", directory_);
  }
  if (copies[0].has_value() != copies[1].has_value()) count_probe("log_manifest_slot_invalid");
  first_slot_ = copies[0] && (!copies[1] || copies[0]->generation > copies[1]->generation) ? 1 : 0;
  return std::move(copies[1 - first_slot_]);
}

Result<void> ManifestSlots::write_manifest(const Manifest& manifest) {
  written_blocks_ = pad_bytes(encode_manifest(manifest), 1);
  RETURN_IF_ERROR(write_slot(first_slot_, written_blocks_.get_bytes()));
  first_slot_ = 1 - first_slot_;
  return write_slot(first_slot_, written_blocks_.get_bytes());
}

Result<std::uint64_t> ManifestSlots::repair_slots() {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (is_slot_intact(index)) continue;
    first_slot_ = index;
    RETURN_IF_ERROR(create_slot(index, written_blocks_.get_bytes()));
    ++count;
  }
  return count;
}

// Opens the file by its name, as recovery does.
bool ManifestSlots::is_slot_intact(std::size_t slot_index) const {
  const auto file = file_system_.open_file(fmt::format("{}/{}", directory_, kSlotNames[slot_index]), is_direct_);
  if (!file) return false;
  const auto blocks = BlockBuffer::read_blocks(**file, 0, written_blocks_.get_block_count());
  return blocks && blocks->get_bytes() == written_blocks_.get_bytes();
}

Result<void> ManifestSlots::write_slot(std::size_t slot_index, std::string_view bytes) {
  if (!files_[slot_index]) return create_slot(slot_index, bytes);
  RETURN_IF_ERROR(files_[slot_index]->write_at(0, bytes));
  return files_[slot_index]->sync_data();
}

// The rename makes a crash during creation distinguishable from damage.
Result<void> ManifestSlots::create_slot(std::size_t slot_index, std::string_view bytes) {
  const std::string temporary_path = fmt::format("{}/{}", directory_, kTemporaryName);
  auto file = file_system_.open_file(temporary_path, is_direct_);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR((*file)->write_at(0, pad_bytes(bytes, kSlotBlocks).get_bytes()));
  RETURN_IF_ERROR((*file)->sync_data());
  // Even a failed rename may unlink the previous file.
  files_[slot_index].reset();
  RETURN_IF_ERROR(file_system_.rename_file(temporary_path, fmt::format("{}/{}", directory_, kSlotNames[slot_index])));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  files_[slot_index] = std::move(*file);
  return {};
}

}  // namespace tillerkv
