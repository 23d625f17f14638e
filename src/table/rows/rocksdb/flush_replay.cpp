#include "table/rows/rocksdb/flush_replay.h"

#include <fcntl.h>

#include <charconv>
#include <cstdio>

#include "common/bytes.h"
#include "table/rows/rocksdb/flush_files.h"
#include "table/rows/rocksdb/manifest_recovery.h"
#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/saved_records.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

// A table with a state record.
struct StateTable {
  fs::path path;
  std::uint64_t file_number = 0;  // 0 in the history.
  StateRecord record;
  bool is_flush = false;  // Otherwise a compaction wrote it.
  bool starts_generation = false;
  bool has_durable_record = false;  // SEQUENCE has the hash of `record`, and no manifest has a later flush.
};

Result<std::vector<fs::path>> list_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  RETURN_IF_ERROR(convert_file_error(error, directory));
  return paths;
}

Result<void> append_state_table(const rocksdb::Options& options, const fs::path& path,
                                std::vector<StateTable>& tables) {
  rocksdb::SstFileReader reader(options);
  RETURN_IF_ERROR(convert_status(reader.Open(path)));
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator({}));
  iterator->Seek(kReservedKey);
  if (!iterator->Valid()) return convert_status(iterator->status());
  Result<StateRecord> record = decode_state_record(iterator->value().ToStringView(), path);
  RETURN_IF_ERROR(record);
  StateTable table{.path = path, .record = std::move(*record)};
  const bool is_in_history = path.extension() == ".rows";
  const std::string name = path.filename();
  if (!is_in_history) std::from_chars(name.data(), name.data() + name.size(), table.file_number);
  const auto properties = reader.GetTableProperties();
  table.is_flush = properties->user_collected_properties.contains("rocksdb.external_sst_file.version");
  table.starts_generation = is_in_history ||
                            properties->user_collected_properties.contains(kStartsGenerationProperty) ||
                            properties->num_entries > 1 || properties->num_range_deletions > 0;
  tables.push_back(std::move(table));
  return {};
}

// Returns the tables in the order of their flushes. Omits those that are malformed.
Result<std::vector<StateTable>> read_state_tables(const rocksdb::Options& options, std::span<const fs::path> paths,
                                                  bool should_skip_read_errors) {
  std::vector<StateTable> tables;
  for (const fs::path& path : paths) {
    if (path.extension() != ".sst" && path.extension() != ".rows") continue;
    const Result<void> result = append_state_table(options, path, tables);
    if (result) continue;
    const Error& error = result.error();
    // The output of an interrupted compaction has no footer.
    if (error.code != ErrorCode::corruption || (!should_skip_read_errors && is_failed_read_call(error.message))) {
      return std::unexpected(error);
    }
  }
  std::ranges::sort(tables, {},
                    [](const auto& table) { return std::pair(table.record.generation, table.file_number); });
  return tables;
}

std::uint64_t find_max_file_number(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  return files.empty() ? 0 : std::ranges::max(files, {}, &rocksdb::LiveFileMetaData::file_number).file_number;
}

// Whether `table` follows the state with `record`, whose tables have numbers up to `max_file_number`.
bool is_later_state(const StateTable& table, const StateRecord& record, std::uint64_t max_file_number) {
  return table.record != record &&
         std::pair(table.record.generation, table.file_number) > std::pair(record.generation, max_file_number);
}

// The history has no flush without rows, and a compaction keeps only the newest state record. If `database` has every
// generation, this ingests the durable record once for each flush that it lacks.
Result<void> restore_empty_flushes(const rocksdb::Options& options, rocksdb::DB& database, std::uint64_t generation,
                                   std::span<const StateTable> tables, std::uint64_t min_sequence) {
  const auto durable_table = std::ranges::find_if(tables, &StateTable::has_durable_record);
  if (durable_table == tables.end() || durable_table->record.generation != generation ||
      std::ranges::all_of(tables, &StateTable::is_flush)) {
    return {};
  }
  for (std::uint64_t sequence = database.GetLatestSequenceNumber(); sequence < min_sequence; ++sequence) {
    const fs::path path = fs::path(database.GetName()) / fmt::format("ingested-{}.state", sequence);
    RETURN_IF_ERROR(write_state_file(options, path, encode_state_record(durable_table->record)));
    RETURN_IF_ERROR(convert_status(ingest_file(database, path)));
  }
  return {};
}

// Ingests the flushes that the database in `trial_path` lacks. Each ingestion takes one sequence number, so
// `min_sequence` shows a missing flush at the end, and the generations show any other that has rows.
Result<void> complete_trial(const rocksdb::Options& options, const fs::path& trial_path,
                            std::span<const StateTable> tables, std::uint64_t min_sequence) {
  const auto opened = open_database(options, trial_path, /*is_read_only=*/false);
  RETURN_IF_ERROR(opened);
  rocksdb::DB& database = **opened;
  const rocksdb::ManagedSnapshot snapshot(&database);
  Result<StateRecord> record = read_state_record(database);
  RETURN_IF_ERROR(record);
  const std::uint64_t max_file_number = find_max_file_number(database);
  // An earlier release's table with only a state record starts a generation if its buffer changed no stored row. It may
  // instead follow a missing table, which only the number of flushes up to the durable record rules out.
  bool may_lack_generation = false;
  for (const StateTable& table : tables) {
    if (!table.is_flush || !is_later_state(table, *record, max_file_number)) continue;
    if (table.record.ingestion_count != record->ingestion_count) {
      return make_error(ErrorCode::corruption, "{} needs the staged files of an ingestion", table.path.string());
    }
    if (!table.starts_generation && table.record.generation == record->generation + 1) {
      may_lack_generation = true;
    } else if (table.record.generation != record->generation + (table.starts_generation ? 1 : 0)) {
      return make_error(ErrorCode::corruption, "{} does not follow generation {}", table.path.string(),
                        record->generation);
    }
    const fs::path link_path = trial_path / fmt::format("ingested-{}", table.path.filename().string());
    RETURN_IF_ERROR(link_file(table.path, link_path));
    RETURN_IF_ERROR(convert_status(ingest_file(database, link_path)));
    record = table.record;
    if (table.has_durable_record && database.GetLatestSequenceNumber() == min_sequence) may_lack_generation = false;
  }
  if (may_lack_generation) {
    return make_error(ErrorCode::corruption, "a flush up to generation {} may be missing", record->generation);
  }
  RETURN_IF_ERROR(restore_empty_flushes(options, database, record->generation, tables, min_sequence));
  if (database.GetLatestSequenceNumber() < min_sequence ||
      (!tables.empty() && record->generation < tables.back().record.generation)) {
    return make_error(ErrorCode::corruption, "a flush after generation {} is missing", record->generation);
  }
  RETURN_IF_ERROR(convert_status(database.VerifyChecksum()));
  return write_sequence_file(database, encode_state_record(*record));
}

// A writable open replaces the manifest and CURRENT, and modifies no existing file. An empty `checkpoint_path` stands
// for the state before the first flush.
Result<void> link_checkpoint(const fs::path& checkpoint_path, const fs::path& trial_path) {
  std::error_code error;
  fs::remove_all(trial_path, error);
  if (!error) fs::create_directory(trial_path, error);
  if (!error && !checkpoint_path.empty()) {
    fs::copy(checkpoint_path, trial_path, fs::copy_options::recursive | fs::copy_options::create_hard_links, error);
  }
  return convert_file_error(error, trial_path);
}

Result<void> create_replacement(const rocksdb::Options& options, const RowsDirectory& directory) {
  const fs::path trial_path = directory.get_trial_path();
  const Result<std::uint64_t> durable_sequence = read_sequence_file(directory.get_database_path());
  RETURN_IF_ERROR(durable_sequence);
  if (*durable_sequence == 0) return make_error(ErrorCode::corruption, "the number of durable flushes is unknown");
  auto paths = list_paths(directory.get_database_path());
  RETURN_IF_ERROR(paths);
  auto history_paths = list_paths(directory.get_history_path());
  RETURN_IF_ERROR(history_paths);
  paths->insert(paths->end(), history_paths->begin(), history_paths->end());
  auto tables = read_state_tables(options, *paths, /*should_skip_read_errors=*/true);
  RETURN_IF_ERROR(tables);
  const Result<std::uint64_t> manifest_sequence = link_newest_manifest(options, directory);
  RETURN_IF_ERROR(manifest_sequence);
  const std::uint64_t min_sequence = std::max(*durable_sequence, *manifest_sequence);
  for (StateTable& table : *tables) {
    table.has_durable_record =
        matches_sequence_file(directory.get_database_path(), min_sequence, encode_state_record(table.record));
  }
  Result<void> result = complete_trial(options, trial_path, *tables, min_sequence);
  std::erase_if(*history_paths, [](const fs::path& path) { return path.extension() != ".checkpoint"; });
  history_paths->emplace_back();
  for (const fs::path& checkpoint_path : *history_paths) {
    if (result || result.error().code != ErrorCode::corruption) break;
    RETURN_IF_ERROR(link_checkpoint(checkpoint_path, trial_path));
    result = complete_trial(options, trial_path, *tables, min_sequence);
  }
  RETURN_IF_ERROR(result);
  for (const fs::path& path : *paths) {
    if (path.filename().string().starts_with(kSavedRecordsPrefix))
      RETURN_IF_ERROR(link_file(path, trial_path / path.filename()));
  }
  return sync_directory(trial_path);
}

Result<void> exchange_directories(const fs::path& trial_path, const fs::path& database_path) {
  if (::renameat2(AT_FDCWD, trial_path.c_str(), AT_FDCWD, database_path.c_str(), RENAME_EXCHANGE) != 0) {
    return convert_file_error({errno, std::system_category()}, database_path);
  }
  return sync_directory(database_path.parent_path());
}

}  // namespace

Result<void> replay_flushes(const rocksdb::Options& options, const RowsDirectory& directory) {
  Result<void> result = create_replacement(options, directory);
  // The replaced files must stay until the exchange is durable.
  if (result) RETURN_IF_ERROR(exchange_directories(directory.get_trial_path(), directory.get_database_path()));
  std::error_code error;
  fs::remove_all(directory.get_trial_path(), error);
  return result;
}

Result<void> discard_unreadable_sequence_file(const rocksdb::Options& options, const fs::path& path) {
  if (const auto sequence = read_sequence_file(path); sequence || sequence.error().code != ErrorCode::corruption)
    return {};
  rocksdb::DB* opened = nullptr;
  RETURN_IF_ERROR(convert_status(rocksdb::DB::OpenForReadOnly(options, path, &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  const Result<StateRecord> record = read_state_record(*database);
  RETURN_IF_ERROR(record);
  const auto paths = list_paths(path);
  RETURN_IF_ERROR(paths);
  const auto tables = read_state_tables(options, *paths, /*should_skip_read_errors=*/false);
  RETURN_IF_ERROR(tables);
  const std::uint64_t max_file_number = find_max_file_number(*database);
  if (std::ranges::any_of(*tables, [&](const auto& table) { return is_later_state(table, *record, max_file_number); }))
    return {};
  return convert_status(rocksdb::Env::Default()->DeleteFile(path / kSequenceFileName));
}

}  // namespace tillerkv
