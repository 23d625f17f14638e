#include "table/log/storage/summary_files.h"

#include <utility>

namespace tillerkv {
namespace {

constexpr std::string_view kSummaryPrefix = "summary-";

}  // namespace

std::string SummaryFiles::get_path(std::uint64_t generation) const {
  return fmt::format("{}/{}{}", directory_, kSummaryPrefix, generation);
}

std::optional<SegmentSummary> SummaryFiles::read_summary(const SegmentInfo& segment, File& segment_file) const {
  if (segment.is_faulty || segment.end_block == 0) return std::nullopt;
  const auto file = file_system_.open_file(get_path(segment.first_generation), /*is_direct=*/false);
  if (!file) return std::nullopt;
  // No summary is twice as large as its segment.
  std::string bytes(std::min((*file)->get_size().value_or(0), 2 * segment.end_block * kBlockBytes), '\0');
  if (!(*file)->read_at(0, bytes)) return std::nullopt;
  std::optional<SegmentSummary> summary = decode_summary(bytes);
  BlockBuffer block(1);
  const std::uint64_t last_block = segment.end_block - 1;
  if (!summary || segment_file.read_at(last_block * kBlockBytes, block.get_span()).value_or(0) != kBlockBytes) {
    return std::nullopt;
  }
  const std::optional<BlockHeader> header = decode_block(block.get_bytes(), last_block);
  if (!header || header->checksum != summary->last_block_checksum) return std::nullopt;
  return summary;
}

void SummaryFiles::remove_other_files(const std::set<std::uint64_t>& retained_generations) const {
  std::set<std::string> retained_paths;
  for (const std::uint64_t generation : retained_generations) retained_paths.insert(get_path(generation));
  for (const std::string& name : file_system_.list_directory(directory_).value_or(std::vector<std::string>())) {
    const std::string path = directory_ + "/" + name;
    if (name.starts_with(kSummaryPrefix) && !retained_paths.contains(path))
      std::ignore = file_system_.remove_file(path);
  }
}

void SummaryFiles::schedule_write(std::uint64_t generation, SummaryBuilder builder) {
  const std::scoped_lock lock(mutex_);
  changes_[generation] = std::move(builder);
}

void SummaryFiles::schedule_removal(std::uint64_t generation) {
  const std::scoped_lock lock(mutex_);
  changes_[generation].reset();
}

void SummaryFiles::apply_changes() {
  decltype(changes_) changes;
  {
    const std::scoped_lock lock(mutex_);
    changes.swap(changes_);
  }
  for (const auto& [generation, builder] : changes) {
    const std::string path = get_path(generation);
    if (builder) {
      const auto file = file_system_.open_file(path, /*is_direct=*/false);
      if (file && (*file)->write_at(0, builder->encode_summary()) && (*file)->sync_data()) continue;
    }
    std::ignore = file_system_.remove_file(path);
  }
  if (!changes.empty()) std::ignore = file_system_.sync_directory(directory_);
}

}  // namespace tillerkv
