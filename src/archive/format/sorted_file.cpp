#include "archive/format/sorted_file.h"

#include <ranges>

#include "archive/format/compression.h"

namespace tillerkv {
namespace {

constexpr std::size_t kIndexFanOut = 64;
// The largest entry lists the keys of a transaction of 10 MiB.
constexpr std::size_t kMaxBlockBytes = std::size_t{64} << 20;
constexpr std::size_t kMergeReadAheadBytes = std::size_t{64} << 20;  // For all files together.

}  // namespace

std::string get_file_name(const proto::BackupFile& file) {
  const std::string name = fmt::format("{:08}.{}", file.number(), is_log_file(file) ? "log" : "rows");
  return file.epoch() == 0 ? name : fmt::format("{:06}-{}", file.epoch(), name);
}

std::unexpected<Error> make_damage_error(const Target& target, const proto::BackupFile& file, std::string_view reason) {
  return make_error(ErrorCode::corruption, "{} is damaged, or is not the file that the manifest lists: {}",
                    target.get_path(get_file_name(file)), reason);
}

void SortedFileBuilder::add_entry(const SortedEntry& entry) {
  append_entry(entry);
  if (block_.size() >= block_bytes_) finish_block(/*is_leaf=*/true);
}

void SortedFileBuilder::append_entry(const SortedEntry& entry) {
  if (block_.empty()) bounds_.begin = entry.key;
  if (entry.end > bounds_.end) bounds_.end = entry.end;
  append_key_delta(block_, last_key_, entry.key);
  append_varint(block_, 2 * entry.value.size() + (entry.end.empty() ? 0 : 1));
  if (!entry.end.empty()) append_key_delta(block_, entry.key, entry.end);
  block_ += entry.value;
  last_key_ = entry.key;
}

void SortedFileBuilder::finish_block(bool is_leaf) {
  const std::size_t offset = content_.size();
  append_compressed(content_, block_);
  const std::string_view frame = std::string_view(content_).substr(offset);
  if (last_key_ >= bounds_.end) bounds_.end = get_successor_key(last_key_);
  references_.push_back({std::exchange(bounds_, {}), is_leaf, offset, frame.size(), compute_archive_checksum(frame)});
  block_.clear();
  last_key_.clear();
}

std::string SortedFileBuilder::finish_file(proto::BackupFile& file) {
  if (!block_.empty() || references_.empty()) finish_block(/*is_leaf=*/true);
  while (references_.size() > 1 || references_.front().is_leaf) {
    std::size_t child_count = 0;
    for (const BlockReference& child : std::exchange(references_, {})) {
      std::string value(1, static_cast<char>(child.is_leaf));
      append_varint(value, child.offset);
      append_varint(value, child.size);
      append_fixed64(value, child.checksum);
      append_entry({child.bounds.begin, child.bounds.end, value});
      if (++child_count % kIndexFanOut == 0) finish_block(/*is_leaf=*/false);
    }
    if (!block_.empty()) finish_block(/*is_leaf=*/false);
  }
  file.set_file_bytes(content_.size());
  file.set_root_bytes(references_.front().size);
  file.set_checksum(references_.front().checksum);
  return std::move(content_);
}

SortedFileCursor::SortedFileCursor(Target& target, const proto::BackupFile& file, KeyRange range,
                                   std::size_t read_ahead_bytes)
    : target_(target), file_(file), range_(std::move(range)), read_ahead_bytes_(read_ahead_bytes) {
  if (range_.begin >= range_.end) return;
  pending_blocks_.push_back({range_, false, file.file_bytes() - file.root_bytes(), file.root_bytes(), file.checksum()});
}

bool SortedFileCursor::decode_overlapping_entry() {
  while (!reader_.is_at_end()) {
    entry_ = {.key = key_.read_key(reader_)};
    const std::uint64_t tag = reader_.read_varint();
    if (tag % 2 != 0) {
      end_.set_key(entry_.key);
      entry_.end = end_.read_key(reader_);
    }
    entry_.value = reader_.read_bytes(tag / 2);
    if (!reader_.is_valid() || entry_.key >= range_.end) return false;
    if (entry_.key >= range_.begin || entry_.end > range_.begin) return true;
  }
  return false;
}

Result<void> SortedFileCursor::load_block(const BlockReference& reference) {
  if (reference.size > kMaxBlockBytes) return make_damage_error(target_, file_, "a block has an invalid size");
  const std::uint64_t distance = reference.offset - buffer_offset_;
  if (distance > buffer_.size() || reference.size > buffer_.size() - distance) {
    std::uint64_t size = reference.size;
    for (auto next = pending_blocks_.rbegin(); next != pending_blocks_.rend(); ++next) {
      if (!next->is_leaf || next->offset != reference.offset + size || size + next->size > read_ahead_bytes_) break;
      size += next->size;
    }
    Result<std::string> bytes = target_.read_object(get_file_name(file_), reference.offset, size);
    RETURN_IF_ERROR(bytes);
    if (bytes->size() != size) return make_damage_error(target_, file_, "it has an invalid size");
    buffer_ = std::move(*bytes);
    buffer_offset_ = reference.offset;
  }
  const std::string_view frame = std::string_view(buffer_).substr(reference.offset - buffer_offset_, reference.size);
  if (compute_archive_checksum(frame) != reference.checksum || !decompress_frame(frame, kMaxBlockBytes, block_)) {
    return make_damage_error(target_, file_, fmt::format("invalid checksum at offset {}", reference.offset));
  }
  reader_ = ByteReader(block_);
  key_.set_key({});
  return {};
}

void SortedFileCursor::push_children(const BlockReference& parent) {
  const std::ptrdiff_t first_index = std::ssize(pending_blocks_);
  while (decode_overlapping_entry()) {
    ByteReader value(entry_.value);
    BlockReference child{{std::string(entry_.key), std::string(entry_.end)},
                         value.read_byte() != 0,
                         value.read_varint(),
                         value.read_varint(),
                         value.read_fixed64()};
    if (!value.is_valid() || child.offset >= parent.offset || child.size > kMaxBlockBytes) return reader_.invalidate();
    pending_blocks_.push_back(std::move(child));
  }
  std::reverse(pending_blocks_.begin() + first_index, pending_blocks_.end());
  reader_.read_bytes(reader_.get_remaining().size());
}

Result<const SortedEntry*> SortedFileCursor::read_entry() {
  while (!decode_overlapping_entry()) {
    if (!reader_.is_valid()) return make_damage_error(target_, file_, "a block is malformed");
    if (pending_blocks_.empty()) return nullptr;
    const BlockReference reference = std::move(pending_blocks_.back());
    pending_blocks_.pop_back();
    if (reference.bounds.end <= range_.begin) continue;
    RETURN_IF_ERROR(load_block(reference));
    if (!reference.is_leaf) push_children(reference);
  }
  return &entry_;
}

MergingCursor::MergingCursor(Target& target, std::span<const BackupFilePtr> files, const KeyRange& range) {
  for (const BackupFilePtr& file : files) {
    consumed_indexes_.push_back(cursors_.size());
    cursors_.push_back(std::make_unique<SortedFileCursor>(target, *file, range, kMergeReadAheadBytes / files.size()));
  }
}

Result<const SortedEntry*> MergingCursor::read_entry() {
  const auto is_later = [](const Position& left, const Position& right) {
    return std::tie(left.entry->key, left.cursor_index) > std::tie(right.entry->key, right.cursor_index);
  };
  for (const std::size_t index : consumed_indexes_) {
    Result<const SortedEntry*> entry = cursors_[index]->read_entry();
    RETURN_IF_ERROR(entry);
    if (*entry == nullptr) continue;
    heap_.push_back({*entry, index});
    std::ranges::push_heap(heap_, is_later);
  }
  consumed_indexes_.clear();
  if (heap_.empty()) return nullptr;
  std::ranges::pop_heap(heap_, is_later);
  const Position next = heap_.back();
  heap_.pop_back();
  consumed_indexes_.push_back(next.cursor_index);
  return next.entry;
}

}  // namespace tillerkv
