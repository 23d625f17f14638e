#include "tests/support/memory_row_store.h"

#include <xxhash.h>

#include <mutex>
#include <ranges>
#include <set>

#include "common/logging.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

using KeyVersions = decltype(MemoryRowState::rows)::mapped_type;

std::optional<std::string_view> find_value(const KeyVersions& versions, Version version) {
  const auto next = versions.upper_bound(version);
  if (next == versions.begin()) return std::nullopt;
  return std::prev(next)->second;
}

class MemoryFileReader final : public StagedFileReader {
 public:
  explicit MemoryFileReader(std::string rows) : rows_(std::move(rows)) {}

  Result<std::string> read_rows(std::size_t max_bytes) override {
    std::string rows;
    while (!reader_.is_at_end() && (rows.empty() || rows.size() < max_bytes)) {
      const std::string_view key = reader_.read_string();
      append_row(rows, key, reader_.read_string());
    }
    return rows;
  }

 private:
  const std::string rows_;
  ByteReader reader_{rows_};
};

class MemoryRowStore final : public RowStore, private StagedFiles, private CopyableFiles {
 public:
  MemoryRowStore(MemoryRowState& durable_state, MemoryRowStoreOptions options)
      : durable_state_(durable_state), options_(std::move(options)), state_(durable_state) {
    if (state_.other_state && !state_.has_erased_rows) damage_ = format_error(ErrorCode::corruption, "restored rows");
    for (const auto& [key, versions] : state_.rows) {
      for (const auto& [version, value] : versions) collectable_keys_.emplace(version, key);
    }
  }

  Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::write));
    const std::lock_guard lock(mutex_);
    if (reads_damaged_row(entries)) return record_damage();
    apply_entries(entries, metadata);
    return {};
  }

  Result<void> ingest_files(const Ingestion& ingestion, std::span<const VersionedMutations> entries,
                            std::string_view metadata) override {
    RETURN_IF_ERROR(check_ingestion(ingestion));
    RETURN_IF_ERROR(inject_error(RowStoreOperation::write));
    const std::lock_guard lock(mutex_);
    CHECK_LE(state_.gc_watermark, ingestion.version);
    for (const KeyRange& range : ingestion.ranges) {
      apply_mutation({MutationType::clear_range, range.begin, range.end}, ingestion.version);
    }
    for (const std::string& name : ingestion.file_names) {
      for (ByteReader reader(durable_state_.staged_files.at(name)); !reader.is_at_end();) {
        const std::string key(reader.read_string());
        write_value(key, ingestion.version, std::string(reader.read_string()));
      }
    }
    apply_entries(entries, metadata);
    return {};
  }

  Result<void> check_ingestion(const Ingestion& ingestion) {
    const std::lock_guard lock(mutex_);
    std::vector<StagedFile> files;
    for (const std::string& name : ingestion.file_names) {
      const Result<std::string_view> rows = find_staged_rows(name);
      RETURN_IF_ERROR(rows);
      files.push_back(describe_staged_rows(name, *rows).value());
    }
    RETURN_IF_ERROR(join_ingested_ranges(ingestion.ranges, files));
    return {};
  }

  StagedFiles& get_staged_files() override { return *this; }
  CopyableFiles& get_copyable_files() override { return *this; }

  Result<void> flush_writes() override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::flush));
    const std::lock_guard lock(mutex_);
    for (const std::string& key : std::exchange(dirty_keys_, {})) {
      durable_state_.rows.erase(key);
      if (const auto row = state_.rows.find(key); row != state_.rows.end()) durable_state_.rows.insert(*row);
    }
    std::ranges::move(std::exchange(unflushed_erased_ranges_, {}), std::back_inserter(durable_state_.erased_ranges));
    durable_state_.metadata = state_.metadata;
    durable_state_.gc_watermark = state_.gc_watermark;
    return {};
  }

  std::optional<Error> get_space_error() const override {
    if (get_space_credit() == 0) return format_error(ErrorCode::out_of_space, "the space credit is 0");
    return durable_state_.space_error;
  }

  std::optional<std::uint64_t> get_space_credit() const override {
    const std::lock_guard lock(mutex_);
    return durable_state_.space_credit;
  }

  std::string get_durable_metadata() const override {
    const std::lock_guard lock(mutex_);
    return durable_state_.metadata;
  }

  Result<void> raise_gc_watermark(Version gc_watermark) override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::raise_gc_watermark));
    const std::lock_guard lock(mutex_);
    state_.gc_watermark = std::max(state_.gc_watermark, gc_watermark);
    while (!collectable_keys_.empty() && collectable_keys_.begin()->first <= state_.gc_watermark) {
      discard_versions(collectable_keys_.extract(collectable_keys_.begin()).mapped());
    }
    return {};
  }

  bool can_reopen_files() const override { return durable_state_.can_reopen_files; }

  void release_erased_rows() override {
    const std::lock_guard lock(mutex_);
    if (std::exchange(durable_state_.has_erased_rows, false)) durable_state_.other_state.reset();
  }

  std::string get_erased_metadata() const override {
    const std::lock_guard lock(mutex_);
    return durable_state_.has_erased_rows ? durable_state_.other_state->metadata : std::string();
  }

  Result<void> restore_erased_rows() override {
    const std::lock_guard lock(mutex_);
    durable_state_.should_restore = durable_state_.has_erased_rows;
    return {};
  }

  Result<void> save_records(std::uint64_t last_index, std::string_view records) override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::flush));
    const std::lock_guard lock(mutex_);
    if (!durable_state_.has_erased_rows) return {};
    // Disk images share other_state.
    auto erased_state = std::make_shared<MemoryRowState>(*durable_state_.other_state);
    erased_state->saved_records[last_index] = records;
    durable_state_.other_state = std::move(erased_state);
    return {};
  }

  std::uint64_t get_saved_index() const override {
    const std::lock_guard lock(mutex_);
    if (!durable_state_.has_erased_rows) return 0;
    const auto& records = durable_state_.other_state->saved_records;
    return records.empty() ? 0 : records.rbegin()->first;
  }

  Result<std::string> read_saved_records(std::uint64_t index) const override {
    if (std::exchange(durable_state_.should_fail_saved_read, false)) return make_error(ErrorCode::io_error, "injected");
    const auto entry = state_.saved_records.lower_bound(index);
    return entry == state_.saved_records.end() ? std::string() : entry->second;
  }

  Version get_gc_watermark() const override {
    const std::lock_guard lock(mutex_);
    return state_.gc_watermark;
  }

  Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    const Result<void> injected = inject_error(RowStoreOperation::read);
    const std::lock_guard lock(mutex_);
    if (!injected && injected.error().code == ErrorCode::corruption) damage_ = injected.error();
    RETURN_IF_ERROR(injected);
    if (version < state_.gc_watermark) {
      return make_error(ErrorCode::transaction_too_old, "version {} is below GC watermark {}", version,
                        state_.gc_watermark);
    }
    reply.clear_values();
    reply.clear_ranges();
    for (ByteReader keys(request.keys()); !keys.is_at_end() && reply.values().size() <= options_.reply_bytes;) {
      const std::string_view key = keys.read_string();
      if (find_damage(key, get_successor_key(key))) return record_damage();
      append_optional_value(*reply.mutable_values(), read_value(key, version));
    }
    std::size_t reply_bytes = reply.values().size();
    for (const auto& range : request.ranges()) {
      proto::RangeReply& output = *reply.add_ranges();
      if (range.begin() >= range.end()) continue;
      const auto first = state_.rows.lower_bound(range.begin());
      const std::optional<std::string> damaged_key = find_damage(range.begin(), range.end());
      if (damaged_key) {
        const auto error = record_damage();
        if (range.is_reverse() || damaged_key == range.begin()) return error;
        output.set_resume_key(*damaged_key);
      }
      const auto last = state_.rows.lower_bound(damaged_key.value_or(range.end()));
      if (range.is_reverse()) {
        scan_rows(std::reverse_iterator(last), std::reverse_iterator(first), range, version, reply_bytes, output);
      } else {
        scan_rows(first, last, range, version, reply_bytes, output);
      }
      reply_bytes += output.rows().size();
    }
    return {};
  }

  Result<RowChanges> read_changes(const KeyRange& range, Version base_version, Version last_version) override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::read));
    const std::lock_guard lock(mutex_);
    if (base_version < state_.gc_watermark) {
      return make_error(ErrorCode::transaction_too_old, "version {} is below the GC watermark", base_version);
    }
    if (base_version < durable_state_.intact_changes_version) {
      return make_error(ErrorCode::corruption, "the history of version {} is damaged", base_version);
    }
    RowChanges changes{range.end, last_version};
    std::map<Version, std::string> entries;
    std::size_t bytes = 0;
    for (auto row = state_.rows.lower_bound(range.begin); row != state_.rows.end() && row->first < changes.end; ++row) {
      const auto& [key, versions] = *row;
      const auto first = versions.upper_bound(base_version);
      const auto end = versions.upper_bound(last_version);
      auto last = first;
      for (; last != end && bytes <= options_.change_bytes; ++last)
        bytes += 1 + key.size() + last->second.value_or("").size();
      if (last != end) {
        changes =
            key == range.begin ? RowChanges{get_successor_key(key), last->first - 1} : RowChanges{key, last_version};
      }
      for (const auto& [version, value] : std::ranges::subrange(first, key < changes.end ? last : first)) {
        append_mutation(entries[version], {value ? MutationType::set : MutationType::clear, key, value.value_or("")});
      }
    }
    for (const auto& [version, mutations] : entries) {
      append_varint(changes.entries, version);
      append_string(changes.entries, mutations);
    }
    return changes;
  }

  std::optional<Error> get_damage() const override {
    const std::lock_guard lock(mutex_);
    return damage_;
  }

  std::vector<RowFile> list_files(const KeyRange& range) override { return {{"rows", estimate_size(range)}}; }

  Result<void> verify_file(const std::string& /*name*/) override {
    const std::lock_guard lock(mutex_);
    return durable_state_.damaged_ranges.empty() ? Result<void>() : record_damage();
  }

  Result<FileDamage> locate_damage() override {
    const std::lock_guard lock(mutex_);
    if (durable_state_.is_damaged_file_gone) return FileDamage{};
    if (durable_state_.damaged_ranges.empty()) return make_error(ErrorCode::corruption, "no range is damaged");
    durable_state_.erased_ranges.clear();
    if (durable_state_.block_range) return FileDamage{"rows", {*durable_state_.block_range}};
    return FileDamage{"rows", durable_state_.damaged_ranges};
  }

  Result<void> remove_damage(const FileDamage& damage) override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::flush));
    const std::lock_guard lock(mutex_);
    for (const KeyRange& range : damage.ranges) {
      if (range == durable_state_.block_range) durable_state_.damaged_ranges = {range};
      if (std::erase(durable_state_.damaged_ranges, range) == 0) continue;
      if (std::ranges::count(durable_state_.erased_ranges, range) > 0) continue;
      for (auto* rows : {&state_.rows, &durable_state_.rows}) {
        for (auto row = rows->lower_bound(range.begin); row != rows->end() && row->first < range.end;) {
          row->second.erase(std::prev(row->second.end()));
          row = row->second.empty() ? rows->erase(row) : std::next(row);
        }
      }
    }
    return {};
  }

  // raise_gc_watermark has discarded the values, except from the durable state.
  Result<void> purge_rows(const KeyRange& /*range*/, Version version) override {
    CHECK_LE(version, get_gc_watermark());
    if (durable_state_.other_state) return make_error(ErrorCode::unavailable, "the erased rows are kept");
    RETURN_IF_ERROR(raise_gc_watermark(version));
    return flush_writes();
  }

  std::uint64_t estimate_size(const KeyRange& range) override {
    const std::lock_guard lock(mutex_);
    std::uint64_t size = 0;
    for (const auto& [key, value] : list_newest_rows(range)) size += key.size() + value.size();
    return size;
  }

  std::string find_split_key(const KeyRange& range) override {
    const std::lock_guard lock(mutex_);
    const auto rows = list_newest_rows(range);
    return rows.size() < 2 ? std::string() : std::string(rows[rows.size() / 2].first);
  }

  RowStoreStatistics get_statistics() override {
    const std::uint64_t capacity_bytes = options_.capacity_bytes;
    const std::uint64_t disk_bytes =
        capacity_bytes == 0 ? 0 : std::min(estimate_size({"", std::string(kKeySpaceEnd)}), capacity_bytes - 1);
    const std::lock_guard lock(mutex_);
    return {.disk_bytes = disk_bytes,
            .free_disk_bytes = capacity_bytes - disk_bytes,
            .needs_erased_space = durable_state_.has_erased_rows && durable_state_.is_disk_nearly_full,
            .pins = options_.get_pin_usage ? options_.get_pin_usage() : PinUsage{}};
  }

 private:
  Result<void> write_file(std::string_view name, std::string_view rows) override {
    RETURN_IF_ERROR(describe_staged_rows(name, rows));
    RETURN_IF_ERROR(inject_error(RowStoreOperation::write_staged_file));
    RETURN_IF_ERROR(inject_error(RowStoreOperation::flush));
    const std::lock_guard lock(mutex_);
    durable_state_.staged_files[std::string(name)] = rows;
    return {};
  }

  Result<void> write_file_part(std::string_view name, std::uint64_t offset, std::string_view content,
                               std::uint64_t file_bytes) override {
    std::unique_lock lock(mutex_);
    std::string& rows = partial_files_[std::string(name)];
    CHECK_EQ(rows.size(), offset);
    if (rows.append(content).size() < file_bytes) return {};
    const auto file = partial_files_.extract(std::string(name));
    lock.unlock();
    return write_file(name, file.mapped());
  }

  void set_boundary_keys(std::vector<std::string> /*keys*/) override {}

  // A file has the oldest stored value of some keys, as if newer tables held the rest. Later offers replace it.
  Result<CopyableFile> find_file(const KeyRange& range, std::uint64_t min_bytes) override {
    constexpr std::size_t kMaxFileCount = 3;
    constexpr std::size_t kRepliesPerFile = 8;
    const std::lock_guard lock(mutex_);
    std::string rows;
    std::string end;
    for (auto row = durable_state_.rows.lower_bound(range.begin);
         row != durable_state_.rows.end() && row->first < range.end &&
         rows.size() < kRepliesPerFile * options_.reply_bytes;
         ++row) {
      const std::optional<std::string>& value = row->second.begin()->second;
      if (!value) continue;
      append_row(rows, row->first, *value);
      end = get_successor_key(row->first);
    }
    if (rows.size() < std::max<std::uint64_t>(min_bytes, 1)) return CopyableFile{.end = range.end};
    CopyableFile file{std::to_string(XXH3_64bits(rows.data(), rows.size())), rows.size(), end};
    if (offered_files_.size() == kMaxFileCount) offered_files_.erase(offered_files_.begin());
    offered_files_[file.name] = std::move(rows);
    return file;
  }

  Result<std::string> read_file(const std::string& name, std::uint64_t offset) override {
    const std::lock_guard lock(mutex_);
    const auto file = offered_files_.find(name);
    if (file == offered_files_.end()) return make_error(ErrorCode::conflict, "file {} was replaced", name);
    return file->second.substr(std::min(offset, file->second.size()), options_.reply_bytes);
  }

  Result<FileDifferences> list_differences(const std::string& name, const KeyRange& range, Version version) override {
    constexpr std::size_t kMaxRangeCount = 8;
    const std::lock_guard lock(mutex_);
    const auto file = offered_files_.find(name);
    if (file == offered_files_.end()) return make_error(ErrorCode::conflict, "file {} was replaced", name);
    if (version < state_.gc_watermark) return make_error(ErrorCode::transaction_too_old, "version {} expired", version);
    if (find_damage(range.begin, range.end)) return record_damage();
    std::map<std::string_view, std::optional<std::string_view>> file_values;
    for (const auto& [key, versions] : state_.rows) file_values[key] = std::nullopt;
    for (ByteReader rows(file->second); !rows.is_at_end();) {
      const std::string_view key = rows.read_string();
      file_values[key] = rows.read_string();
    }
    FileDifferences differences{.end = range.end};
    for (const auto& [key, value] : file_values) {
      if (key < range.begin || key >= differences.end || value == read_value(key, version)) continue;
      differences.ranges.push_back({std::string(key), get_successor_key(key)});
      if (differences.ranges.size() == kMaxRangeCount) differences.end = get_successor_key(key);
    }
    return differences;
  }

  Result<std::unique_ptr<StagedFileReader>> open_file(std::string_view name) override {
    const std::lock_guard lock(mutex_);
    const Result<std::string_view> rows = find_staged_rows(name);
    RETURN_IF_ERROR(rows);
    return std::make_unique<MemoryFileReader>(std::string(*rows));
  }

  Result<std::vector<StagedFile>> list_files() override {
    RETURN_IF_ERROR(inject_error(RowStoreOperation::list_staged_files));
    const std::lock_guard lock(mutex_);
    std::vector<StagedFile> files;
    files.reserve(durable_state_.staged_files.size());
    for (const auto& [name, rows] : durable_state_.staged_files)
      files.push_back(describe_staged_rows(name, rows).value());
    return files;
  }

  Result<void> remove_file(std::string_view name) override {
    const std::lock_guard lock(mutex_);
    durable_state_.staged_files.erase(std::string(name));
    return {};
  }

  Result<std::string_view> find_staged_rows(std::string_view name) const {
    const auto file = durable_state_.staged_files.find(name);
    if (file != durable_state_.staged_files.end()) return file->second;
    return make_error(ErrorCode::corruption, "staged file {} is missing", name);
  }

  void apply_entries(std::span<const VersionedMutations> entries, std::string_view metadata) {
    for (const auto& entry : entries) {
      if (auto& credit = durable_state_.space_credit) *credit -= std::min(*credit, entry.mutations.size());
      if (!entry.mutations.empty()) CHECK_LE(state_.gc_watermark, entry.version);
      CHECK(visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        if (entry.has_unconditional_clears && mutation.type == MutationType::clear_range) {
          unflushed_erased_ranges_.push_back({std::string(mutation.key), std::string(mutation.operand)});
          undo_writes(unflushed_erased_ranges_.back(), entry.version);
        }
        apply_mutation(mutation, entry.version);
      }));
    }
    state_.metadata = metadata;
  }

  bool reads_damaged_row(std::span<const VersionedMutations> entries) const {
    if (durable_state_.damaged_ranges.empty()) return false;
    bool is_damaged = false;
    for (const VersionedMutations& entry : entries) {
      visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        is_damaged |= is_atomic(mutation.type) && mutation.type != MutationType::add &&
                      find_damage(mutation.key, get_successor_key(mutation.key));
      });
    }
    return is_damaged;
  }

  Result<void> inject_error(RowStoreOperation operation) const {
    return options_.inject_error ? options_.inject_error(operation) : Result<void>();
  }

  // Returns the first damaged key in [begin, end).
  std::optional<std::string> find_damage(std::string_view begin, std::string_view end) const {
    std::string_view first_key = end;
    for (const KeyRange& range : durable_state_.damaged_ranges) {
      if (range.end > begin) first_key = std::min(first_key, std::max<std::string_view>(begin, range.begin));
    }
    return first_key < end ? std::optional(std::string(first_key)) : std::nullopt;
  }

  std::unexpected<Error> record_damage() {
    return std::unexpected(damage_.emplace(format_error(ErrorCode::corruption, "block checksum mismatch")));
  }

  std::optional<std::string_view> read_value(std::string_view key, Version version) const {
    const auto row = state_.rows.find(key);
    return row == state_.rows.end() ? std::nullopt : find_value(row->second, version);
  }

  std::vector<std::pair<std::string_view, std::string_view>> list_newest_rows(const KeyRange& range) const {
    std::vector<std::pair<std::string_view, std::string_view>> rows;
    for (auto row = state_.rows.lower_bound(range.begin); row != state_.rows.end() && row->first < range.end; ++row) {
      if (const auto& value = row->second.rbegin()->second) rows.emplace_back(row->first, *value);
    }
    return rows;
  }

  void write_value(const std::string& key, Version version, std::optional<std::string> value) {
    KeyVersions& versions = state_.rows[key];
    if (!versions.empty()) CHECK_LE(versions.rbegin()->first, version);
    versions[version] = std::move(value);
    dirty_keys_.insert(key);
    collectable_keys_.emplace(version, key);
  }

  // Removes the versions above `version`.
  void undo_writes(const KeyRange& range, Version version) {
    for (auto row = state_.rows.lower_bound(range.begin); row != state_.rows.end() && row->first < range.end;) {
      dirty_keys_.insert(row->first);
      row->second.erase(row->second.upper_bound(version), row->second.end());
      row = row->second.empty() ? state_.rows.erase(row) : std::next(row);
    }
  }

  void apply_mutation(const Mutation& mutation, Version version) {
    const std::string key(mutation.key);
    if (mutation.type == MutationType::clear_range) {
      for (auto row = state_.rows.lower_bound(key); row != state_.rows.end() && row->first < mutation.operand; ++row) {
        CHECK_LE(row->second.rbegin()->first, version);
        if (row->second.rbegin()->second) write_value(row->first, version, std::nullopt);
      }
    } else if (mutation.type == MutationType::clear) {
      write_value(key, version, std::nullopt);
    } else if (is_atomic(mutation.type)) {
      write_value(key, version, apply_atomic(read_value(key, version), mutation.type, mutation.operand));
    } else {
      CHECK(mutation.type == MutationType::set);
      write_value(key, version, std::string(mutation.operand));
    }
  }

  // Keeps the newest version at or below the GC watermark, unless it is a tombstone.
  void discard_versions(const std::string& key) {
    const auto row = state_.rows.find(key);
    if (row == state_.rows.end()) return;
    KeyVersions& versions = row->second;
    auto first_kept = versions.upper_bound(state_.gc_watermark);
    if (find_value(versions, state_.gc_watermark)) --first_kept;
    versions.erase(versions.begin(), first_kept);
    if (versions.empty()) state_.rows.erase(row);
    dirty_keys_.insert(key);
  }

  template <typename Iterator>
  void scan_rows(Iterator row, const Iterator& last, const proto::RangeRequest& range, Version version,
                 std::size_t reply_bytes, proto::RangeReply& output) const {
    for (std::size_t key_count = 0; row != last; ++row, ++key_count) {
      if (reply_bytes + output.rows().size() > options_.reply_bytes || key_count == options_.max_scanned_keys) {
        output.set_resume_key(range.is_reverse() ? get_successor_key(row->first) : row->first);
        return;
      }
      const auto value = find_value(row->second, version);
      if (!value) continue;
      append_row(*output.mutable_rows(), row->first, *value);
      output.set_row_count(output.row_count() + 1);
      if (output.row_count() == range.limit()) return output.clear_resume_key();
    }
  }

  MemoryRowState& durable_state_;
  const MemoryRowStoreOptions options_;
  mutable std::mutex mutex_;
  MemoryRowState state_;
  std::optional<Error> damage_;
  std::map<std::string, std::string> offered_files_;
  std::map<std::string, std::string> partial_files_;
  std::vector<KeyRange> unflushed_erased_ranges_;
  // The keys that differ between state_ and durable_state_.
  std::set<std::string> dirty_keys_;
  // Each key may have versions to discard once the GC watermark reaches the version.
  std::multimap<Version, std::string> collectable_keys_;
};

}  // namespace

RowStoreFactory make_memory_row_store_factory(MemoryRowState& durable_state, MemoryRowStoreOptions options) {
  return [&durable_state, options = std::move(options)](bool should_erase) -> Result<std::unique_ptr<RowStore>> {
    if (options.inject_error) RETURN_IF_ERROR(options.inject_error(RowStoreOperation::open));
    auto staged_files = std::exchange(durable_state.staged_files, {});
    if (should_erase && durable_state.has_erased_rows) {
      durable_state = {.has_erased_rows = true, .other_state = durable_state.other_state};
    } else if (std::exchange(durable_state.should_restore, false) || should_erase) {
      const auto next_state = std::exchange(durable_state.other_state, nullptr);
      auto previous_state = std::make_shared<MemoryRowState>(std::move(durable_state));
      durable_state = next_state ? *next_state : MemoryRowState{};
      durable_state.has_erased_rows = should_erase;
      durable_state.other_state = std::move(previous_state);
    }
    durable_state.staged_files = std::move(staged_files);
    return std::make_unique<MemoryRowStore>(durable_state, options);
  };
}

}  // namespace tillerkv
