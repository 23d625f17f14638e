#include "table/log/storage/segment_pool.h"

#include <algorithm>
#include <charconv>

#include "common/test_hooks.h"
#include "table/log/storage/block_buffer.h"

namespace tillerkv {
namespace {

constexpr std::string_view kSegmentPrefix = "segment-";
constexpr std::uint64_t kFirstSegmentBlocks = count_blocks(1 << 20);
constexpr std::uint64_t kGrowthFactor = 4;
// Shard replicas flush in bursts, so that one trim releases several segments.
constexpr std::size_t kMaxSpareCount = 8;
// An append waits behind at most one such write in the device's queue.
constexpr std::uint64_t kZeroWriteBlocks = count_blocks(256 << 10);

}  // namespace

std::string format_segment_name(std::uint64_t file_number) {
  return fmt::format("{}{:08}", kSegmentPrefix, file_number);
}

std::optional<std::uint64_t> parse_segment_name(std::string_view file_name) {
  if (!file_name.starts_with(kSegmentPrefix)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(file_name.data() + kSegmentPrefix.size(), file_name.data() + file_name.size(), number);
  if (format_segment_name(number) != file_name) return std::nullopt;
  return number;
}

SegmentPool::SegmentPool(FileSystem& file_system, LogStorageOptions options)
    : file_system_(file_system),
      options_(std::move(options)),
      full_block_count_(count_blocks(options_.segment_bytes)),
      next_block_count_(std::min(kFirstSegmentBlocks, full_block_count_)) {}

std::string SegmentPool::get_path(std::uint64_t file_number) const {
  return options_.directory + "/" + format_segment_name(file_number);
}

Result<std::shared_ptr<SegmentHandle>> SegmentPool::open_file(std::uint64_t file_number) const {
  auto file = file_system_.open_file(get_path(file_number), options_.is_direct);
  RETURN_IF_ERROR(file);
  return std::make_shared<SegmentHandle>(file_system_, get_path(file_number), options_.is_direct, std::move(*file));
}

void SegmentPool::reserve_number(std::uint64_t file_number) {
  const std::scoped_lock lock(mutex_);
  next_number_ = std::max(next_number_, file_number + 1);
}

bool SegmentPool::has_spare() const {
  const std::scoped_lock lock(mutex_);
  return !spares_.empty();
}

Result<SegmentFile> SegmentPool::acquire_file() {
  if (const std::scoped_lock lock(mutex_); !spares_.empty()) {
    SegmentFile segment = std::move(spares_.front());
    spares_.pop_front();
    next_block_count_ = std::clamp(segment.allocated_blocks * kGrowthFactor, next_block_count_, full_block_count_);
    return segment;
  }
  count_probe("log_segment_without_spare");
  return create_file(0);
}

void SegmentPool::release_file(SegmentFile segment, bool is_reusable) {
  const std::scoped_lock lock(mutex_);
  const bool is_useful = segment.allocated_blocks >= next_block_count_ &&
                         segment.allocated_blocks <= 2 * full_block_count_ && spares_.size() < kMaxSpareCount;
  if (is_reusable && is_useful && segment.number >= first_reusable_number_) {
    spares_.push_back(std::move(segment));
  } else {
    obsolete_files_.push_back(std::move(segment));
  }
}

std::uint64_t SegmentPool::retire_files() {
  const std::scoped_lock lock(mutex_);
  first_reusable_number_ = next_number_;
  std::ranges::move(spares_, std::back_inserter(obsolete_files_));
  spares_.clear();
  // Otherwise each of frequent purges would leave an almost empty segment of the full size.
  next_block_count_ = std::min(kFirstSegmentBlocks, full_block_count_);
  return first_reusable_number_;
}

Result<void> SegmentPool::remove_obsolete_files() {
  std::vector<SegmentFile> files;
  {
    const std::scoped_lock lock(mutex_);
    files.swap(obsolete_files_);
  }
  Result<void> result;
  for (SegmentFile& segment : files) {
    if (segment.file) segment.file->mark_removed();
    if (auto removal = file_system_.remove_file(get_path(segment.number)); !removal) {
      result = std::move(removal);
      release_file(std::move(segment), /*is_reusable=*/false);
    }
  }
  return result;
}

Result<void> SegmentPool::prepare_spare() {
  std::uint64_t block_count = 0;
  {
    const std::scoped_lock lock(mutex_);
    for (; spares_.size() > 1 && options_.is_space_scarce && options_.is_space_scarce(); spares_.pop_back()) {
      obsolete_files_.push_back(std::move(spares_.back()));
    }
    if (!spares_.empty()) return {};
    block_count = next_block_count_;
  }
  auto segment = create_file(block_count);
  RETURN_IF_ERROR(segment);
  const std::scoped_lock lock(mutex_);
  if (segment->number >= first_reusable_number_) {
    spares_.push_back(std::move(*segment));
  } else {
    obsolete_files_.push_back(std::move(*segment));
  }
  return {};
}

Result<SegmentFile> SegmentPool::create_file(std::uint64_t block_count) {
  SegmentFile segment{.allocated_blocks = block_count};
  {
    const std::scoped_lock lock(mutex_);
    segment.number = next_number_++;
  }
  auto file = open_file(segment.number);
  RETURN_IF_ERROR(file);
  Result<void> result = write_zeros(**file, block_count);
  if (result) result = file_system_.sync_directory(options_.directory);
  if (!result) {
    file->reset();
    if (!file_system_.remove_file(get_path(segment.number))) release_file(segment, /*is_reusable=*/false);
    return std::unexpected(std::move(result.error()));
  }
  segment.file = std::move(*file);
  return segment;
}

Result<void> SegmentPool::write_zeros(File& file, std::uint64_t block_count) const {
  BlockBuffer zeros(std::min(block_count, kZeroWriteBlocks));
  std::ranges::fill(zeros.get_span(), '\0');
  for (std::uint64_t block = 0; block < block_count; block += kZeroWriteBlocks) {
    const std::uint64_t write_blocks = std::min(kZeroWriteBlocks, block_count - block);
    RETURN_IF_ERROR(file.write_at(block * kBlockBytes, zeros.get_blocks(0, write_blocks)));
    // Otherwise the page cache would submit the whole segment at once.
    if (!options_.is_direct) RETURN_IF_ERROR(file.sync_data());
  }
  return file.sync_data();
}

}  // namespace tillerkv
