#include "table/rows/ingest/ingested_rows.h"

#include "common/bytes.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kListName = "LIST";

fs::path get_saved_path(const fs::path& directory, std::size_t file_index) {
  return directory / fmt::format("{}.staged", file_index);
}

}  // namespace

class IngestedRows::Cursor final : public LayerCursor {
 public:
  Cursor(const IngestedRows& rows, const Scan& scan) : rows_(rows), scan_(scan) {}

  Result<void> seek_key(std::string_view bound) override {
    position_ = {};
    const File* const file = scan_.version < rows_.version_ ? nullptr : rows_.find_next_file(bound, scan_.is_reverse);
    if (file == nullptr || file->range.begin >= scan_.end || file->range.end <= scan_.begin) return {};
    if (file != file_) {
      const Result<const RowLayer*> layer = rows_.open_file(*file);
      RETURN_IF_ERROR(layer);
      file_ = file;
      file_cursor_ = (*layer)->create_cursor(scan_);
    }
    RETURN_IF_ERROR(file_cursor_->seek_key(bound));
    return adopt_position();
  }

  Result<void> advance_key() override {
    RETURN_IF_ERROR(file_cursor_->advance_key());
    return adopt_position();
  }

 private:
  // A seek can reach the end of a file too, because a repair may have emptied the block with its first or last key.
  Result<void> adopt_position() {
    position_ = file_cursor_->get_position();
    return position_.is_at_end ? seek_key(scan_.is_reverse ? file_->range.begin : file_->range.end) : Result<void>();
  }

  const IngestedRows& rows_;
  const Scan scan_;
  const File* file_ = nullptr;
  std::unique_ptr<LayerCursor> file_cursor_;
};

IngestedRows::~IngestedRows() {
  if (!owns_files_) return;
  std::error_code error;
  for (const File& file : files_) fs::remove(file.path, error);
}

bool IngestedRows::overlaps_range(std::string_view begin, std::string_view end) const {
  const auto range = std::ranges::upper_bound(ranges_, begin, std::less<>(), &KeyRange::end);
  return range != ranges_.end() && range->begin < end;
}

std::vector<KeyRange> IngestedRows::list_gaps() const {
  std::vector<KeyRange> gaps;
  auto file = files_.begin();
  for (KeyRange remaining : ranges_) {
    for (; file != files_.end() && file->range.begin < remaining.end; ++file) {
      gaps.push_back({std::exchange(remaining.begin, file->range.end), file->range.begin});
    }
    gaps.push_back(std::move(remaining));
  }
  std::erase_if(gaps, [](const KeyRange& gap) { return gap.begin == gap.end; });
  return gaps;
}

bool IngestedRows::is_in_gap(std::string_view key) const {
  if (!contains_key(key)) return false;
  const File* const file = find_next_file(key, /*is_reverse=*/false);
  return file == nullptr || key < file->range.begin;
}

std::unique_ptr<LayerCursor> IngestedRows::create_cursor(const Scan& scan) const {
  return std::make_unique<Cursor>(*this, scan);
}

Result<void> IngestedRows::visit_writes(const WriteScan& scan, WriteVisitor visit) const {
  return version_ <= scan.base_version ? Result<void>() : RowLayer::visit_writes(scan, visit);
}

void IngestedRows::visit_cleared_ranges(const WriteScan& scan, ClearVisitor visit) const {
  for (const KeyRange& range : ranges_) {
    if (range.begin < scan.end && scan.begin < range.end) visit(range.begin, range.end, version_);
  }
}

std::optional<KeyRange> IngestedRows::find_cleared_range(std::string_view key, Version version) const {
  const KeyRange* const range = version < version_ ? nullptr : find_range(key);
  return range == nullptr ? std::nullopt : std::optional(*range);
}

const KeyRange* IngestedRows::find_range(std::string_view key) const {
  const auto range = std::ranges::upper_bound(ranges_, key, std::less<>(), &KeyRange::end);
  return range != ranges_.end() && range->begin <= key ? &*range : nullptr;
}

const IngestedRows::File* IngestedRows::find_next_file(std::string_view bound, bool is_reverse) const {
  const auto next = std::ranges::partition_point(
      files_, [&](const File& file) { return is_reverse ? file.range.begin < bound : file.range.end <= bound; });
  if (next == (is_reverse ? files_.begin() : files_.end())) return nullptr;
  return is_reverse ? &next[-1] : &*next;
}

Result<const RowLayer*> IngestedRows::open_file(const File& file) const {
  const std::lock_guard lock(file.mutex);
  if (file.layer == nullptr) {
    auto layer = open_rows_file(rows_options_, file.path, version_);
    RETURN_IF_ERROR(layer);
    file.layer = std::move(*layer);
  }
  return file.layer.get();
}

void append_ingested_layers(std::span<const Ingestions::value_type> ingestions, const Scan& scan, RowLayers& layers) {
  for (const auto& rows : ingestions) {
    if (rows->get_version() <= scan.version && rows->overlaps_range(scan.begin, scan.end)) layers.push_back(rows.get());
  }
}

Result<void> save_ingestions(const Ingestions& ingestions, const fs::path& directory) {
  std::string list;
  const auto append_range = [&](const KeyRange& range) {
    append_string(list, range.begin);
    append_string(list, range.end);
  };
  std::size_t file_count = 0;
  for (const auto& rows : ingestions) {
    append_varint(list, rows->get_version());
    append_varint(list, rows->get_ranges().size());
    std::ranges::for_each(rows->get_ranges(), append_range);
    append_varint(list, rows->get_files().size());
    for (const IngestedRows::File& file : rows->get_files()) {
      append_range(file.range);
      RETURN_IF_ERROR(link_file(file.path, get_saved_path(directory, file_count++)));
    }
  }
  std::string checksum;
  append_fixed64(checksum, XXH3_64bits(list.data(), list.size()));
  RETURN_IF_ERROR(convert_status(rocksdb::WriteStringToFile(rocksdb::Env::Default(), checksum + list,
                                                            directory / kListName, /*should_sync=*/true)));
  return sync_directory(directory);
}

Result<Ingestions> load_ingestions(const rocksdb::Options& rows_options, const fs::path& directory) {
  std::string bytes;
  RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), directory / kListName, &bytes)));
  ByteReader reader(bytes);
  const std::uint64_t checksum = reader.read_fixed64();
  if (const std::string_view list = reader.get_remaining(); checksum != XXH3_64bits(list.data(), list.size())) {
    return make_error(ErrorCode::corruption, "{} has a wrong checksum", (directory / kListName).string());
  }
  const auto read_range = [&] {
    return KeyRange{std::string(reader.read_string()), std::string(reader.read_string())};
  };
  Ingestions ingestions;
  for (std::size_t file_count = 0; !reader.is_at_end();) {
    const Version version = reader.read_varint();
    std::vector<KeyRange> ranges;
    for (auto count = reader.read_varint(); count > 0 && reader.is_valid(); --count) ranges.push_back(read_range());
    auto rows = std::make_shared<IngestedRows>(rows_options, version, std::move(ranges), /*owns_files=*/false);
    for (auto count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
      rows->add_file(get_saved_path(directory, file_count++), read_range());
    }
    ingestions.push_back(std::move(rows));
  }
  return ingestions;
}

}  // namespace tillerkv
