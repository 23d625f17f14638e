#include "table/rows/row_purger.h"

#include <charconv>
#include <set>

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxPurgeCount = 1024;

std::set<std::uint64_t> list_table_numbers(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  std::set<std::uint64_t> numbers;
  for (const rocksdb::LiveFileMetaData& table : tables) numbers.insert(table.file_number);
  return numbers;
}

// Returns the number of the table whose rows the file `name` holds, if it holds any.
std::optional<std::uint64_t> parse_table_number(std::string_view name) {
  if (name.starts_with(kTailPrefix)) {
    name.remove_prefix(kTailPrefix.size());
  } else if (!name.ends_with(".sst")) {
    return std::nullopt;
  }
  std::uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  return number;
}

}  // namespace

Result<void> RowPurger::Purge::get_status() const {
  if (phase == Phase::complete) return {};
  if (phase != Phase::deleting) return make_error(ErrorCode::unavailable, "the rows are being compacted");
  return make_error(ErrorCode::conflict, "--version-retention or an open snapshot keeps the replaced row files");
}

std::optional<Result<void>> RowPurger::find_status(const KeyRange& range, Version version) const {
  const std::lock_guard lock(mutex_);
  for (const Purge& purge : purges_) {
    if (purge.version == version && purge.range == range) return purge.get_status();
  }
  return std::nullopt;
}

Result<void> RowPurger::add_purge(const KeyRange& range, Version version) {
  const std::lock_guard lock(mutex_);
  if (purges_.size() == kMaxPurgeCount) {
    if (purges_.front().phase != Phase::complete) {
      return make_error(ErrorCode::overloaded, "{} purges are in progress, which is the limit", kMaxPurgeCount);
    }
    purges_.pop_front();
  }
  purges_.push_back({.range = range, .version = version});
  return purges_.back().get_status();
}

void RowPurger::forget_purges(const KeyRange& range) {
  const std::lock_guard lock(mutex_);
  std::erase_if(purges_,
                [&](const Purge& purge) { return purge.range.begin < range.end && range.begin < purge.range.end; });
}

void RowPurger::advance_purges(const FlushedState& state, const RetiredStates& retired_states) {
  const std::lock_guard lock(mutex_);
  Compactor& compactor = database_.get_compactor();
  for (Purge& purge : purges_) {
    if (purge.phase == Phase::compacting && !compactor.is_purging()) {
      const std::set<std::uint64_t> numbers = list_table_numbers(database_.get_tables());
      purge.max_file_number = numbers.empty() ? 0 : *numbers.rbegin();
      purge.flushed_version = state.version;
      purge.phase = Phase::deleting;
    }
    if (purge.phase == Phase::deleting && retired_states.is_empty() && are_files_deleted(purge, state)) {
      purge.phase = Phase::complete;
    }
    if (purge.phase == Phase::queued && !compactor.is_purging()) {
      compactor.request_purge(purge.range);
      purge.phase = Phase::compacting;
    }
  }
}

bool RowPurger::are_files_deleted(const Purge& purge, const FlushedState& state) const {
  if (const auto version = state.history.get_oldest_version(); version && *version <= purge.flushed_version) {
    return false;
  }
  const RowsDirectory& directory = database_.get_directory();
  const std::set<std::uint64_t> live_numbers = list_table_numbers(database_.get_tables());
  // The output of a running step is not live yet.
  const std::uint64_t max_number =
      database_.get_compactor().has_running_step() ? purge.max_file_number : std::numeric_limits<std::uint64_t>::max();
  std::error_code error;
  for (fs::directory_iterator entry(directory.get_database_path(), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    // Only the rebuild of the store removes it, and its keys are unknown.
    if (name.starts_with(kUnlistedPrefix)) return false;
    const std::optional<std::uint64_t> number = parse_table_number(name);
    if (number && *number <= max_number && !live_numbers.contains(*number)) return false;
  }
  return !error && sync_directory(directory.get_database_path()) && sync_directory(directory.get_history_path());
}

}  // namespace tillerkv
