// Recent versions in write buffers, over a RowDatabase. A background thread flushes buffers and deletes old history.
#include "table/rows/rocks_row_store.h"

#include <absl/container/inlined_vector.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "common/logging.h"
#include "common/time.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "table/rows/buffer/empty_ranges.h"
#include "table/rows/cache/cache_preloader.h"
#include "table/rows/copy/copyable_tables.h"
#include "table/rows/layered_scan.h"
#include "table/rows/rocksdb/block_cache.h"
#include "table/rows/rocksdb/damage_scanner.h"
#include "table/rows/rocksdb/damaged_blocks.h"
#include "table/rows/rocksdb/row_database.h"
#include "table/rows/rocksdb/saved_records.h"
#include "table/rows/row_purger.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxSealedBufferCount = DiskBudget::kBufferCount - 1;
// A flush that fails takes all free space while it runs, so the pause before the next one is this many times as long.
constexpr int kFlushRetryFactor = 10;
constexpr std::int64_t kMaxScannedKeys = 100'000;
// Keys whose cache misses overlap.
constexpr std::size_t kPrefetchBatchSize = 32;
// Fewer keys are usually close together.
constexpr std::size_t kMinCachePrefetchCount = 8;
// A flushed buffer stays readable for this long, so that short transactions do not need the history.
constexpr Duration kBufferRetention = 200ms;
constexpr Duration kPollInterval = 1s;
constexpr Duration kCacheSaveInterval = 30s;
// The interval is at least this many times as long as the previous save.
constexpr int kCacheSaveFactor = 300;
constexpr Duration kErasedLoadInterval = 5s;
constexpr Duration kMinFullDiskPollInterval = 10ms;
constexpr Duration kCompactionPollInterval = 10ms;
// Most reads of a replaced state end within this time, so its files and its snapshot are released at once.
constexpr Duration kRetiredReadTimeout = 2ms;
// A key may have to be sought in any number of history files. After this long, a reply omits the remaining keys.
constexpr Duration kMaxHistoryReadDuration = 20ms;

// A DeltaResolver for scans that need only the keys of rows.
Result<std::string> omit_value(std::string_view /*key*/) { return {}; }

bool has_progress(const proto::ReadReply& reply) {
  return !reply.values().empty() || std::ranges::any_of(reply.ranges(), &proto::RangeReply::row_count);
}

class RocksRowStore final : public RowStore {
 public:
  explicit RocksRowStore(const RocksRowStoreOptions& options)
      : write_buffer_bytes_(options.write_buffer_bytes),
        min_empty_range_cost_(options.min_empty_range_cost),
        mapping_pool_(write_buffer_bytes_ + write_buffer_bytes_ / 4),
        database_(options) {}

  ~RocksRowStore() override {
    {
      const std::lock_guard lock(mutex_);
      is_closing_ = true;
    }
    state_changed_.notify_all();
    database_.get_write_pacer().stop_pacing();
    if (background_thread_.joinable()) background_thread_.join();
  }

  Result<void> open_store(bool should_erase) {
    if (should_erase) RETURN_IF_ERROR(directory_.erase_database());
    const Result<bool> is_rebuild_suspended = directory_.select_database();
    RETURN_IF_ERROR(is_rebuild_suspended);
    is_rebuild_suspended_ = *is_rebuild_suspended;
    load_erased_metadata();
    auto state = database_.recover_state(/*is_read_only=*/false);
    if (!state && state.error().code == ErrorCode::out_of_space) {
      record_failure(state.error());
      if (auto read_only_state = database_.recover_state(/*is_read_only=*/true)) state = std::move(read_only_state);
    }
    RETURN_IF_ERROR(state);
    gc_watermark_ = state->history.get_oldest_version().value_or(state->version);
    highest_version_ = state->version;
    is_preloading_cache_ = state->generation != 0 && !is_out_of_space_;
    durable_metadata_ = active_metadata_ = state->metadata;
    active_buffer_ = std::make_shared<WriteBuffer>(mapping_pool_, write_buffer_bytes_);
    view_ = std::make_shared<ReadView>(ReadView{{active_buffer_}, std::make_shared<FlushedState>(std::move(*state))});
    detect_damaged_tables();
    measure_disk(database_.measure_history(*view_->flushed, gc_watermark_));
    background_thread_ = std::thread([this] { run_background_thread(); });
    return {};
  }

  Result<void> write_mutations(std::span<const VersionedMutations> entries, std::string_view metadata) override {
    // The write would fail the store, which then flushes nothing, and locate_damage needs the file to be a table.
    if (reads_damaged_ingestion(entries)) RETURN_IF_ERROR(flush_ingestions());
    const std::lock_guard write_lock(write_mutex_);
    if (has_failed_ || is_buffer_full() || undoes_unsealed_write(entries)) {
      RETURN_IF_ERROR(seal_buffer());
      if (undoes_unsealed_write(entries)) {
        return make_error(ErrorCode::out_of_space, "all write buffers wait for disk space");
      }
    }
    return write_entries(entries, metadata);
  }

  Result<void> ingest_files(const Ingestion& ingestion, std::span<const VersionedMutations> entries,
                            std::string_view metadata) override {
    Result<std::shared_ptr<const IngestedRows>> rows;
    RETURN_IF_ERROR(damage_detector_.repeat_read([&]() -> Result<void> {
      rows = database_.get_staged_directory().link_ingestion(ingestion);
      RETURN_IF_ERROR(rows);
      return {};
    }));
    const std::lock_guard write_lock(write_mutex_);
    const auto has_unsealed_overlap = [&] {
      return std::ranges::any_of(ingestion.ranges, [&](const KeyRange& range) { return has_unsealed_write(range); });
    };
    if (has_failed_ || is_buffer_full() || has_unsealed_overlap()) {
      RETURN_IF_ERROR(seal_buffer());
      if (has_unsealed_overlap()) return make_error(ErrorCode::out_of_space, "all write buffers wait for disk space");
    }
    for (const KeyRange& range : ingestion.ranges) {
      empty_ranges_.remove_range(range);
      if (ingestion.has_outdated_rows) purger_.forget_purges(range);
    }
    highest_version_ = std::max(highest_version_, ingestion.version);
    active_buffer_->record_version(ingestion.version);
    active_ingestions_.push_back(*rows);
    modify_view([&](ReadView& view) { view.ingestions[active_buffer_.get()] = active_ingestions_; });
    return write_entries(entries, metadata);
  }

  StagedFiles& get_staged_files() override { return database_.get_staged_directory(); }
  CopyableFiles& get_copyable_files() override { return copyable_tables_; }

  Result<void> flush_writes() override {
    {
      // Waiting inside seal_buffer would hold write_mutex_, and stall writes while the active buffer has room.
      std::unique_lock lock(mutex_);
      state_changed_.wait(lock, [&] { return sealed_buffers_.size() < kMaxSealedBufferCount || !result_; });
    }
    {
      const std::lock_guard write_lock(write_mutex_);
      // A retry of the flush may clear result_ at any time, which must not pass for the success of unsealed writes.
      if (const std::lock_guard lock(mutex_); !result_) return result_;
      if (has_unsealed_writes_) RETURN_IF_ERROR(seal_buffer());
      if (has_unsealed_writes_) return make_error(ErrorCode::out_of_space, "all write buffers wait for disk space");
    }
    std::unique_lock lock(mutex_);
    const std::uint64_t sealed_count = sealed_count_;
    state_changed_.wait(lock, [&] { return durable_count_ >= sealed_count || !result_; });
    return result_;
  }

  std::optional<Error> get_space_error() const override {
    if (!is_out_of_space_) return budget_.get_error();
    const std::lock_guard lock(mutex_);
    return result_ || has_failed_ ? std::nullopt : std::optional(result_.error());
  }

  std::optional<std::uint64_t> get_space_credit() const override { return is_out_of_space_ ? 0 : budget_.get_credit(); }

  std::string get_durable_metadata() const override {
    const std::lock_guard lock(mutex_);
    return durable_metadata_;
  }

  Result<void> raise_gc_watermark(Version gc_watermark) override {
    // A read that finds damage in the history calls this too.
    for (Version current = gc_watermark_;
         current < gc_watermark && !gc_watermark_.compare_exchange_weak(current, gc_watermark);) {
    }
    if (gc_watermark < collection_gc_watermark_) return {};
    const std::lock_guard lock(mutex_);
    state_changed_.notify_all();
    return has_failed_ ? result_ : Result<void>();
  }

  void set_retained_versions(const RetainedVersions& versions) override {
    const std::lock_guard lock(mutex_);
    retained_versions_ = versions;
  }

  Version get_gc_watermark() const override { return gc_watermark_; }

  Result<void> read_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    return read_and_record_damage(request, version, reply, /*is_bulk=*/false);
  }

  Result<void> read_bulk_rows(const proto::ReadRequest& request, Version version, proto::ReadReply& reply) override {
    return read_and_record_damage(request, version, reply, /*is_bulk=*/true);
  }

  Result<RowChanges> read_changes(const KeyRange& range, Version base_version, Version last_version) override {
    const Result<std::shared_ptr<const ReadView>> view = get_view_at(base_version);
    RETURN_IF_ERROR(view);
    return database_.read_changes(**view, {range.begin, range.end, base_version, last_version});
  }

  std::optional<Error> get_damage() const override {
    // Other replicas would otherwise erase their stores, until a read finds the damage again.
    if (is_rebuild_suspended_) {
      return format_error(ErrorCode::corruption, "the rebuild of the damaged rows waits for an intact replica");
    }
    return damage_detector_.get_damage();
  }

  std::vector<RowFile> list_files(const KeyRange& range) override {
    return list_table_files(database_.get_tables(), range);
  }

  Result<void> verify_file(const std::string& name) override {
    Result<void> result = damage_detector_.repeat_read([&] { return verify_table_file(database_.get_tables(), name); });
    if (!result && result.error().code == ErrorCode::corruption) damage_detector_.record_file_damage(result.error());
    return result;
  }

  Result<FileDamage> locate_damage() override {
    std::optional<Error> damage = get_damage();
    if (!damage) return make_error(ErrorCode::corruption, "the row store knows no damaged file");
    // An ingested file becomes a table, and gets that table's name in errors, only with its flush.
    if (damage->message.contains(kStagedLinkPrefix) && flush_writes()) {
      const Result<void> result = probe_tables(damage_detector_.get_failed_request());
      if (!result && result.error().code == ErrorCode::corruption) damage = result.error();
      // Later writes can hide the block from the probe. After the reopening, any read that reaches it names its table.
      if (!damage->message.contains(".sst")) return FileDamage{};
    }
    return locate_damaged_blocks(database_.get_tables(), *damage);
  }

  Result<void> remove_damage(const FileDamage& damage) override {
    RETURN_IF_ERROR(directory_.detach_links(damage.file_name));
    return empty_damaged_blocks(database_.get_tables(), damage);
  }

  Result<void> purge_rows(const KeyRange& range, Version version) override {
    if (const std::optional<Error> damage = get_damage()) return std::unexpected(*damage);
    if (directory_.has_erased_database()) {
      return make_error(ErrorCode::unavailable, "the damaged rows are kept until their rebuild has ended");
    }
    if (std::optional<Result<void>> status = purger_.find_status(range, version)) return std::move(*status);
    RETURN_IF_ERROR(flush_writes());
    return purger_.add_purge(range, version);
  }

  std::uint64_t estimate_size(const KeyRange& range) override {
    return database_.estimate_size(range.begin, range.end);
  }

  std::string find_split_key(const KeyRange& range) override { return database_.find_split_key(range); }

  RowStoreStatistics get_statistics() override {
    const std::uint64_t free_bytes = directory_.measure_free_bytes();
    const bool is_nearly_full = is_out_of_space_ || free_bytes < (kMaxSealedBufferCount + 1) * write_buffer_bytes_;
    return {.disk_bytes = disk_bytes_,
            .free_disk_bytes = free_bytes,
            .written_bytes = database_.get_written_bytes(),
            .cache_miss_count = database_.get_cache_miss_count(),
            .is_flush_behind = is_flush_behind(),
            .is_write_stalled = is_write_stalled_,
            .is_preloading_cache = is_preloading_cache_,
            .is_out_of_space = is_out_of_space_ || budget_.is_exhausted(),
            .needs_erased_space = is_nearly_full && directory_.has_erased_database(),
            .pins = get_pin_usage()};
  }

  bool can_reopen_files() const override {
    return database_.read_stored_metadata(directory_.get_database_path()).has_value();
  }

  void release_erased_rows() override { are_erased_rows_released_ = true; }

  std::string get_erased_metadata() const override {
    const std::lock_guard lock(mutex_);
    return are_erased_rows_released_ ? std::string() : erased_metadata_;
  }

  Result<void> restore_erased_rows() override {
    return are_erased_rows_released_ ? Result<void>() : directory_.restore_erased_database();
  }

  Result<void> save_records(std::uint64_t last_index, std::string_view records) override {
    if (are_erased_rows_released_) return {};
    if (!has_record_space_) return make_error(ErrorCode::out_of_space, "the rebuild needs the free disk space");
    RETURN_IF_ERROR(write_saved_records(directory_.get_erased_path(), last_index, records));
    saved_index_ = last_index;
    return {};
  }

  std::uint64_t get_saved_index() const override { return saved_index_; }

  Result<std::string> read_saved_records(std::uint64_t index) const override {
    Result<std::string> records;
    RETURN_IF_ERROR(damage_detector_.repeat_read([&]() -> Result<void> {
      records = tillerkv::read_saved_records(directory_.get_database_path(), index);
      RETURN_IF_ERROR(records);
      return {};
    }));
    return records;
  }

 private:
  struct SealedBuffer {
    std::shared_ptr<const WriteBuffer> buffer;
    std::string metadata;
    Ingestions ingestions;
    std::uint64_t bytes = 0;
  };

  struct PendingMutation {
    MutationType type;
    HashedKey key;
    std::string_view operand;
    Version version;
    bool is_unconditional;
  };

  Result<void> read_and_record_damage(const proto::ReadRequest& request, Version version, proto::ReadReply& reply,
                                      bool is_bulk) {
    Result<void> result = damage_detector_.repeat_read([&] { return read_layers(request, version, reply, is_bulk); });
    if (result || result.error().code != ErrorCode::corruption) return result;
    const Version flushed_version = get_view()->flushed->version;
    Result<void> tables_result =
        version < flushed_version ? damage_detector_.repeat_read([&] { return probe_tables(request); }) : result;
    if (!tables_result) {
      if (tables_result.error().code != ErrorCode::corruption) return tables_result;
      damage_detector_.record_read_damage(request, tables_result.error());
      if (!has_progress(reply) && request.keys().empty() && scan_damaged_range(request, version, reply, is_bulk)) {
        return {};
      }
    } else if (const std::optional<std::string> name = find_linked_table(database_.get_tables(), result.error())) {
      // Later writes hide the block from the probe. The repair of the table also mends its links in the history.
      if (!get_damage()) std::ignore = verify_file(*name);
    } else if (!is_failed_read_call(result.error().message)) {
      LOG_ERROR("discarding the damaged history below version {}: {}", flushed_version, result.error().message);
      RETURN_IF_ERROR(raise_gc_watermark(flushed_version));
      return read_layers(request, version, reply, is_bulk);
    }
    // Another replica may be able to read the remaining rows, but not these.
    return has_progress(reply) ? Result<void>() : result;
  }

  // Replaces the result of the first unfinished range of `reply`, which has no row. Returns false if that fails too.
  bool scan_damaged_range(const proto::ReadRequest& request, Version version, proto::ReadReply& reply, bool is_bulk) {
    auto& results = *reply.mutable_ranges();
    const auto unfinished = std::ranges::find_if(results, &proto::RangeReply::has_resume_key);
    const std::shared_ptr<const ReadView> view = get_view();
    if (unfinished == results.end() || !check_retention(version)) return false;
    const proto::RangeRequest& range = request.ranges(static_cast<int>(unfinished - results.begin()));
    const Scan scan{range.begin(), std::min<std::string_view>(range.end(), kRowKeyLimit), range.is_reverse(), version};
    const ScopedBlockCacheBypass bypass(is_bulk);
    const auto read_value = [&](std::string_view key, std::string& values) {
      RowSegment segment;
      return database_.append_value(*view, HashedKey(key), version, segment, values, /*uses_cache=*/!is_bulk);
    };
    Result<proto::RangeReply> rows =
        damage_scanner_.scan_rows(database_.get_tables(), *view, scan, range.limit(), read_value);
    if (rows) *unfinished = std::move(*rows);
    return rows.has_value();
  }

  // Reads the rows of `request` from the tables of the newest state, also where a buffer or a cache hides those.
  Result<void> probe_tables(const proto::ReadRequest& request) {
    const std::shared_ptr<const ReadView> view = get_view();
    proto::ReadReply reply;
    // Only a point read uses the filter blocks.
    RETURN_IF_ERROR(read_layers(request, std::max(gc_watermark_.load(), view->flushed->version), reply));
    const RowLayers layers = {view->flushed->newest_rows.get()};
    ReadBudget budget{2 * kReadReplyBytes, 2 * kMaxScannedKeys, std::numeric_limits<std::int64_t>::max()};
    const auto scan_tables = [&](const Scan& scan, std::uint32_t limit) -> Result<void> {
      if (scan.begin >= scan.end || budget.is_exhausted()) return {};
      proto::RangeReply range_reply;
      return scan_layers(layers, scan, limit, omit_value, budget, range_reply);
    };
    for (ByteReader keys(request.keys()); !keys.is_at_end();) {
      const std::string_view key = keys.read_string();
      RETURN_IF_ERROR(scan_tables({key, get_successor_key(key), false, kNewestVersion}, /*limit=*/1));
    }
    for (const proto::RangeRequest& range : request.ranges()) {
      RETURN_IF_ERROR(scan_tables({range.begin(), range.end(), range.is_reverse(), kNewestVersion}, range.limit()));
    }
    return {};
  }

  // Other replicas would otherwise rely on this one until a read reaches the table that did not open.
  void detect_damaged_tables() {
    for (const std::string& key : database_.list_damage_probe_keys()) {
      proto::ReadRequest request;
      append_string(*request.mutable_keys(), key);
      if (const Result<void> result = probe_tables(request); !result && result.error().code == ErrorCode::corruption) {
        return damage_detector_.record_read_damage(request, result.error());
      }
    }
  }

  // Must follow get_view: a view holds every version at or above any GC watermark that is read after it.
  Result<void> check_retention(Version version) const {
    const Version gc_watermark = gc_watermark_;
    if (version >= gc_watermark) return {};
    return make_error(ErrorCode::transaction_too_old, "version {} is below GC watermark {}", version, gc_watermark);
  }

  Result<std::shared_ptr<const ReadView>> get_view_at(Version version) const {
    std::shared_ptr<const ReadView> view = get_view();
    RETURN_IF_ERROR(check_retention(version));
    return view;
  }

  // After `corruption`, `reply` is valid, and ends before the damage.
  Result<void> read_layers(const proto::ReadRequest& request, Version version, proto::ReadReply& reply,
                           bool is_bulk = false) {
    const std::shared_ptr<const ReadView> view = get_view();
    RETURN_IF_ERROR(check_retention(version));
    // A read of the history seeks in the same blocks of many files again and again.
    const ScopedBlockCacheBypass bypass(is_bulk && version >= view->flushed->version);
    reply.clear_values();
    reply.clear_ranges();
    Result<void> result = read_keys(*view, request.keys(), version, *reply.mutable_values());

    ReadBudget budget{static_cast<std::int64_t>(kReadReplyBytes) - std::ssize(reply.values()), kMaxScannedKeys,
                      min_empty_range_cost_};
    for (const proto::RangeRequest& range : request.ranges()) {
      const Scan scan{range.begin(),
                      std::min<std::string_view>(range.end(), kRowKeyLimit),
                      range.is_reverse(),
                      version,
                      is_bulk ? nullptr : &empty_ranges_,
                      is_bulk};
      proto::RangeReply& range_reply = *reply.add_ranges();
      if (is_bulk) range_reply.mutable_rows()->reserve(kReadReplyBytes + kReadReplyBytes / 8);
      if (scan.begin >= scan.end) continue;
      if (result && !budget.is_exhausted()) {
        result = database_.scan_rows(*view, scan, range.limit(), budget, range_reply);
        if (result || range_reply.has_resume_key()) continue;
      }
      range_reply.set_resume_key(std::string(scan.is_reverse ? scan.end : scan.begin));
    }
    RETURN_IF_ERROR(result);
    return budget.empty_range && !is_bulk ? add_empty_range(*budget.empty_range, budget.is_empty_range_reverse)
                                          : Result<void>();
  }

  PinUsage get_pin_usage() const {
    const std::lock_guard lock(mutex_);
    return history_usage_.pins;
  }

  RetainedVersions get_retained_versions(Version gc_watermark) const {
    const std::lock_guard lock(mutex_);
    return {std::max(gc_watermark, retained_versions_.retention_version), retained_versions_.pinned_versions};
  }

  bool is_flush_behind() const {
    const std::lock_guard lock(mutex_);
    return sealed_buffers_.size() >= kMaxSealedBufferCount;
  }

  std::shared_ptr<const ReadView> get_view() const {
    const std::lock_guard lock(view_mutex_);
    return view_;
  }

  template <typename Modifier>
  void modify_view(Modifier&& modify) {
    auto view = std::make_shared<ReadView>();
    const std::lock_guard lock(view_mutex_);
    *view = *view_;
    modify(*view);
    view_ = std::move(view);
  }

  void record_failure(const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!has_failed_) result_ = std::unexpected(error);
    (error.code == ErrorCode::out_of_space ? is_out_of_space_ : has_failed_) = true;
    state_changed_.notify_all();
  }

  Result<void> read_keys(const ReadView& view, std::string_view packed_keys, Version version, std::string& values) {
    absl::InlinedVector<HashedKey, kPrefetchBatchSize> keys;
    RowSegment segment;
    const bool is_old = version < view.flushed->version;
    const Instant deadline = is_old ? std::chrono::steady_clock::now() + kMaxHistoryReadDuration : Instant::max();
    for (ByteReader reader(packed_keys); !reader.is_at_end(); keys.clear()) {
      while (!reader.is_at_end() && keys.size() < kPrefetchBatchSize) {
        const HashedKey& key = keys.emplace_back(reader.read_string());
        for (const auto& buffer : view.buffers) buffer->prefetch_bucket(key);
      }
      for (const HashedKey& key : keys) {
        for (const auto& buffer : view.buffers) buffer->prefetch_node(key);
      }
      if (keys.size() >= kMinCachePrefetchCount) database_.get_cache().prefetch_segments(keys);
      for (const HashedKey& key : keys) {
        if (values.size() > kReadReplyBytes) return {};
        if (is_old && !values.empty() && std::chrono::steady_clock::now() > deadline) return {};
        RETURN_IF_ERROR(database_.append_value(view, key, version, segment, values));
      }
    }
    return {};
  }

  // Caches the first part of `candidate`, in scan order, that is still empty. Does nothing if it would have to wait.
  Result<void> add_empty_range(const KeyRange& candidate, bool is_reverse) {
    const std::unique_lock candidate_lock(candidate_mutex_, std::try_to_lock);
    if (!candidate_lock || candidate.begin >= candidate.end) return {};
    std::unique_lock write_lock(write_mutex_, std::try_to_lock);
    if (!write_lock) return {};
    empty_ranges_.add_candidate(candidate, is_reverse);
    const Scan scan{candidate.begin, candidate.end, is_reverse, highest_version_, &empty_ranges_};
    const std::shared_ptr<const ReadView> view = get_view();
    write_lock.unlock();

    RowLayers layers;
    view->append_buffer_layers(scan, layers);
    layers.push_back(view->flushed->newest_rows.get());
    ReadBudget budget{kReadReplyBytes, 2 * kMaxScannedKeys, std::numeric_limits<std::int64_t>::max()};
    proto::RangeReply reply;
    const Result<void> result = scan_layers(layers, scan, /*limit=*/1, omit_value, budget, reply);
    KeyRange empty_range = result ? candidate : KeyRange{};
    std::string& bound = is_reverse ? empty_range.begin : empty_range.end;
    if (result && reply.has_resume_key()) bound = reply.resume_key();
    if (result && reply.row_count() > 0) {
      const std::string_view key = ByteReader(reply.rows()).read_string();
      bound = is_reverse ? get_successor_key(key) : std::string(key);
    }
    empty_ranges_.confirm_candidate(candidate, empty_range, scan.version);
    return result;
  }

  // Whether an atomic mutation in `entries` needs a row that an unflushed ingestion cannot supply.
  bool reads_damaged_ingestion(std::span<const VersionedMutations> entries) {
    const std::shared_ptr<const ReadView> view = get_view();
    if (view->ingestions.empty()) return false;
    bool is_damaged = false;
    for (const VersionedMutations& entry : entries) {
      visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        if (is_damaged || !is_atomic(mutation.type) || mutation.type == MutationType::add) return;
        RowSegment segment;
        std::string value;
        const Result<void> read =
            database_.append_value(*view, HashedKey(mutation.key), kNewestVersion, segment, value);
        is_damaged = !read && read.error().message.contains(kStagedLinkPrefix);
      });
    }
    return is_damaged;
  }

  // Returns once reads find the ingested rows in tables.
  Result<void> flush_ingestions() {
    RETURN_IF_ERROR(flush_writes());
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [&] { return sealed_buffers_.empty() || !result_; });
    return result_;
  }

  // Requires: write_mutex_ is held.
  bool has_unsealed_write(const KeyRange& range) const {
    return active_buffer_->may_affect_range(range.begin, range.end) ||
           std::ranges::any_of(active_ingestions_,
                               [&](const auto& rows) { return rows->overlaps_range(range.begin, range.end); });
  }

  // A clear hides older layers whatever their versions, but within one buffer the versions of a key must ascend.
  // Requires: write_mutex_ is held.
  bool undoes_unsealed_write(std::span<const VersionedMutations> entries) const {
    bool has_overlap = false;
    for (const VersionedMutations& entry : entries) {
      if (!entry.has_unconditional_clears || entry.version >= highest_version_) continue;
      visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        has_overlap |= mutation.type == MutationType::clear_range &&
                       has_unsealed_write({std::string(mutation.key), std::string(mutation.operand)});
      });
    }
    return has_overlap;
  }

  // Requires: write_mutex_ is held.
  Result<void> write_entries(std::span<const VersionedMutations> entries, std::string_view metadata) {
    const std::size_t old_bytes = active_buffer_->get_charged_bytes();
    if (auto result = apply_entries(entries); !result) {
      if (result.error().code == ErrorCode::corruption) damage_detector_.record_file_damage(result.error());
      // The buffer holds a part of the call, so it must never be flushed.
      record_failure(result.error());
      return result;
    }
    const std::size_t new_bytes = std::max(old_bytes, active_buffer_->get_charged_bytes());
    database_.get_write_pacer().record_buffered_bytes(new_bytes - old_bytes, WritePacer::Clock::now());
    active_bytes_ += new_bytes - old_bytes;
    budget_.add_unflushed_bytes(new_bytes - old_bytes);
    active_metadata_ = metadata;
    has_unsealed_writes_ = true;
    return {};
  }

  Result<void> apply_entries(std::span<const VersionedMutations> entries) {
    absl::InlinedVector<PendingMutation, kPrefetchBatchSize> batch;
    Result<void> result;
    const auto apply_batch = [&] {
      for (const PendingMutation& mutation : batch) active_buffer_->prefetch_node(mutation.key);
      for (const PendingMutation& mutation : batch) {
        if (result) result = apply_mutation(mutation);
      }
      batch.clear();
    };
    for (const VersionedMutations& entry : entries) {
      highest_version_ = std::max(highest_version_, entry.version);
      const bool is_well_formed = visit_mutations(entry.mutations, [&](const Mutation& mutation) {
        batch.push_back(
            {mutation.type, HashedKey(mutation.key), mutation.operand, entry.version, entry.has_unconditional_clears});
        active_buffer_->prefetch_bucket(batch.back().key);
        if (batch.size() == kPrefetchBatchSize) apply_batch();
      });
      if (!is_well_formed) {
        return make_error(ErrorCode::invalid_argument, "mutations of version {} are malformed", entry.version);
      }
    }
    apply_batch();
    active_buffer_->update_index();
    return result;
  }

  Result<void> apply_mutation(const PendingMutation& mutation) {
    const auto& [type, key, operand, version, is_unconditional] = mutation;
    if (type == MutationType::set || is_atomic(type)) empty_ranges_.remove_key(key.bytes);
    if (type == MutationType::clear_range && is_unconditional) {
      active_buffer_->clear_range_unconditionally(key.bytes, std::min(operand, kRowKeyLimit), version);
    } else if (type == MutationType::clear_range) {
      clear_range(key.bytes, std::min(operand, kRowKeyLimit), version);
    } else if (key.bytes >= kRowKeyLimit || type == MutationType::set_versionstamped_key) {
      return make_error(ErrorCode::invalid_argument, "mutation type {} is invalid for key {} at version {}",
                        static_cast<int>(type), quote_key(key.bytes), version);
    } else if (type == MutationType::add && !is_in_ingested_gap(key.bytes)) {
      active_buffer_->add_to_row(key, version, ByteReader(operand).read_fixed64());
    } else if (is_atomic(type)) {
      // Unlike sums, these do not combine with a wrapping sum, so they are resolved at once.
      std::string old_value;
      RETURN_IF_ERROR(damage_detector_.repeat_read([&] {
        RowSegment segment;
        return database_.append_value(*get_view(), mutation.key, kNewestVersion, segment, old_value);
      }));
      ByteReader reader(old_value);
      active_buffer_->write_row(key, {version, apply_atomic(read_optional_value(reader), type, operand)});
    } else {
      active_buffer_->write_row(key, {version, type == MutationType::set ? std::optional(operand) : std::nullopt});
    }
    return {};
  }

  // The flush writes the tombstones of a gap into the rows file, which cannot hold both a tombstone and a delta of a
  // key.
  bool is_in_ingested_gap(std::string_view key) const {
    return std::ranges::any_of(active_ingestions_, [&](const auto& rows) { return rows->is_in_gap(key); });
  }

  // Omits a known empty part at either end. Otherwise each trim of a log would examine all earlier trimmed keys again.
  void clear_range(std::string_view begin, std::string_view end, Version version) {
    const auto first = empty_ranges_.find_first_range({begin, end, false, kNewestVersion});
    const auto last = first ? empty_ranges_.find_first_range({begin, end, true, kNewestVersion}) : std::nullopt;
    const std::size_t step_count = active_buffer_->clear_range(first && first->begin == begin ? first->end : begin,
                                                               last && last->end == end ? last->begin : end, version);
    if (std::cmp_less(step_count, min_empty_range_cost_)) return;
    if (const std::unique_lock candidate_lock(candidate_mutex_, std::try_to_lock); candidate_lock) {
      const KeyRange range{std::string(begin), std::string(end)};
      empty_ranges_.add_candidate(range, /*is_reverse=*/false);
      empty_ranges_.confirm_candidate(range, range, highest_version_);
    }
  }

  // Queues the active buffer for a flush. Requires: write_mutex_ is held.
  Result<void> seal_buffer() {
    auto next_buffer = std::make_shared<WriteBuffer>(mapping_pool_, write_buffer_bytes_);
    std::unique_lock lock(mutex_);
    is_write_stalled_ = sealed_buffers_.size() >= kMaxSealedBufferCount;
    state_changed_.wait(lock, [&] { return sealed_buffers_.size() < kMaxSealedBufferCount || !result_; });
    is_write_stalled_ = false;
    if (has_failed_) return result_;
    if (sealed_buffers_.size() >= kMaxSealedBufferCount) {
      return active_buffer_->get_charged_bytes() < write_buffer_bytes_ + DiskBudget::kExtraBufferBytes ? Result<void>()
                                                                                                       : result_;
    }
    modify_view([&](ReadView& view) { view.buffers.insert(view.buffers.begin(), next_buffer); });
    sealed_buffers_.push_back({std::exchange(active_buffer_, next_buffer), active_metadata_,
                               std::exchange(active_ingestions_, {}), active_bytes_.exchange(0)});
    ++sealed_count_;
    has_unsealed_writes_ = false;
    state_changed_.notify_all();
    return {};
  }

  void run_background_thread() {
    pthread_setname_np(pthread_self(), "row-flush");
    while (!is_closing_ && !has_failed_) {
      Result<void> result = maintain_files();
      if (result) result = is_out_of_space_ ? run_full_disk_step() : run_background_step();
      if (!result) record_failure(result.error());
      if (is_out_of_space_) wait_for_full_disk_poll();
    }
  }

  // Returns early when a step ends.
  void wait_for_full_disk_poll() {
    const Compactor& compactor = database_.get_compactor();
    const bool is_compacting = database_.is_writable() && compactor.has_running_step();
    const auto deadline = std::chrono::steady_clock::now() + full_disk_poll_interval_;
    const Duration interval = is_compacting ? kCompactionPollInterval : full_disk_poll_interval_;
    full_disk_poll_interval_ = std::min(2 * full_disk_poll_interval_, kPollInterval);
    std::unique_lock lock(mutex_);
    while (!state_changed_.wait_for(lock, interval, [&] { return is_closing_.load(); })) {
      if (compactor.has_finished_step() || std::chrono::steady_clock::now() >= deadline) break;
    }
  }

  // Repeats a failed attempt periodically: the errors that caused the erasure may end.
  void load_erased_metadata() {
    const Instant now = std::chrono::steady_clock::now();
    if (now < erased_load_time_ || !directory_.has_erased_database()) return;
    const Result<std::string> metadata = database_.read_stored_metadata(directory_.get_erased_path());
    const Result<std::uint64_t> saved_index = find_saved_index(directory_.get_erased_path());
    if (saved_index) saved_index_ = *saved_index;
    erased_load_time_ = metadata && saved_index ? Instant::max() : now + kErasedLoadInterval;
    const std::lock_guard lock(mutex_);
    erased_metadata_ = metadata.value_or("");
  }

  // Needs no free space.
  Result<void> maintain_files() {
    RETURN_IF_ERROR(maintain_history());
    if (are_erased_rows_released_) RETURN_IF_ERROR(directory_.delete_erased_database());
    load_erased_metadata();
    purger_.advance_purges(*get_view()->flushed, retired_states_);
    damage_detector_.recheck_read_damage([&](const proto::ReadRequest& request) { return probe_tables(request); });
    measure_disk(history_usage_);
    return {};
  }

  void measure_disk(const HistoryUsage& usage) {
    std::uint64_t erased_bytes = 0;
    for (const FileSize& file : list_file_sizes(directory_.get_erased_path())) erased_bytes += file.bytes;
    disk_bytes_ = usage.total_bytes + erased_bytes;
    // erased_bytes includes the saved records, so they take at most half of the space that the rebuild leaves free.
    has_record_space_ = erased_bytes != 0 && erased_bytes < usage.total_bytes + directory_.measure_free_bytes();
    update_budget(usage);
  }

  void update_budget(const HistoryUsage& usage) {
    const std::uint64_t step_bytes = database_.get_compactor().sum_step_bytes();
    const std::uint64_t table_bytes =
        step_bytes == 0 ? usage.database_bytes : database_.get_compactor().sum_table_bytes();
    budget_.set_usage({.store_bytes = disk_bytes_,
                       .expiring_bytes = usage.total_bytes - usage.database_bytes - usage.pins.bytes,
                       .step_bytes = step_bytes,
                       .written_step_bytes = usage.database_bytes - std::min(usage.database_bytes, table_bytes)});
  }

  // Requires: write_mutex_ is held.
  bool is_buffer_full() const {
    return active_buffer_->get_charged_bytes() >= write_buffer_bytes_ ||
           active_bytes_ >= budget_.get_max_buffer_bytes();
  }

  bool is_flushing_deletions() const { return durable_count_ < deletion_flush_count_; }

  // Also resizes the reserve. Both wait for a flush of deletions, unless flushed deletions can free space first.
  Result<void> advance_compaction() {
    const Compactor& compactor = database_.get_compactor();
    const bool can_start_steps = !is_flushing_deletions() || compactor.has_reclaimable_rows();
    RETURN_IF_ERROR(database_.advance_compaction(history_usage_, retired_states_,
                                                 can_start_steps ? budget_.get_compaction_space(is_out_of_space_) : 0));
    update_budget(history_usage_);
    if (!is_flushing_deletions()) budget_.maintain_reserve(compactor.sum_step_bytes());
    return {};
  }

  // Requires: mutex_ is held.
  bool has_flush_space() const {
    return sealed_buffers_.empty() || is_flushing_deletions() || budget_.can_flush(sealed_buffers_.front().bytes);
  }

  // Compacts, and resumes flushing when the disk has space. Buffers that shrink the rows may take all of it.
  Result<void> run_full_disk_step() {
    if (database_.is_writable()) RETURN_IF_ERROR(advance_compaction());
    if (database_.is_writable() && database_.get_compactor().has_running_step() && !budget_.can_flush(0)) return {};
    if (!is_flushing_deletions() && do_buffers_shrink_rows()) {
      LOG_INFO("releasing the reserve of {} bytes to flush deletions", directory_.get_reserve_bytes());
      directory_.resize_reserve(0);
      const std::lock_guard lock(mutex_);
      deletion_flush_count_ = sealed_count_ + (active_bytes_ > 0 ? 1 : 0);
    } else if (!can_resume_flushes()) {
      return {};
    }
    if (!database_.is_writable()) return make_error(ErrorCode::unavailable, "the disk was full and has space again");
    flush_retry_time_.reset();
    const std::lock_guard lock(mutex_);
    if (!has_failed_) result_ = {};
    is_out_of_space_ = false;
    return {};
  }

  bool can_resume_flushes() {
    if (const std::lock_guard lock(mutex_); database_.is_writable() && !has_flush_space()) return false;
    if (database_.is_writable() && !flush_retry_time_) return true;
    // A write has failed, which the free space does not predict for a quota.
    return std::chrono::steady_clock::now() >= flush_retry_time_ && directory_.probe_disk();
  }

  bool do_buffers_shrink_rows() {
    // On a full disk, no holder of this mutex waits for a flush.
    const std::lock_guard write_lock(write_mutex_);
    return database_.do_buffers_shrink_rows(*get_view());
  }

  // A flush into the reserve omits a history that has already expired, because that holds the buffer's deleted rows.
  bool needs_history(const WriteBuffer& buffer) const {
    const std::shared_ptr<const FlushedState> flushed = get_view()->flushed;
    return !is_flushing_deletions() || flushed->history.get_oldest_version().has_value() ||
           gc_watermark_ < std::max(flushed->version, buffer.get_max_version());
  }

  Result<void> run_background_step() {
    preload_cache();
    RETURN_IF_ERROR(advance_compaction());
    const auto sealed = wait_for_sealed_buffer();
    if (!sealed) return {};
    const std::uint64_t step_bytes = database_.get_compactor().sum_step_bytes();
    budget_.measure_space();
    if (const std::lock_guard lock(mutex_); !has_flush_space()) {
      if (step_bytes > 0) return {};
      return make_error(ErrorCode::out_of_space, "a flush of {} bytes would leave no disk space for compactions",
                        sealed->bytes);
    }
    budget_.claim_space(sealed->bytes + step_bytes, /*is_loan=*/false);
    const auto start_time = std::chrono::steady_clock::now();
    const auto retention_deadline = start_time + kBufferRetention;
    const Version retention_version = get_retained_versions(gc_watermark_).retention_version;
    auto state = database_.flush_buffer(*get_view()->flushed, *sealed->buffer, sealed->metadata, retention_version,
                                        needs_history(*sealed->buffer), sealed->ingestions);
    if (!state) flush_retry_time_ = start_time + kFlushRetryFactor * (std::chrono::steady_clock::now() - start_time);
    RETURN_IF_ERROR(state);
    budget_.remove_unflushed_bytes(sealed->bytes);
    full_disk_poll_interval_ = kMinFullDiskPollInterval;
    {
      std::unique_lock lock(mutex_);
      durable_metadata_ = sealed->metadata;
      ++durable_count_;
      state_changed_.notify_all();
      state_changed_.wait_until(lock, retention_deadline, [&] { return is_closing_ || sealed_buffers_.size() > 1; });
    }
    publish_state(std::move(*state), /*has_flushed_buffer=*/true, /*obsolete_files=*/{});
    const std::lock_guard lock(mutex_);
    sealed_buffers_.pop_front();
    state_changed_.notify_all();
    return {};
  }

  // Returns nullopt when other work may be due.
  std::optional<SealedBuffer> wait_for_sealed_buffer() {
    const Compactor& compactor = database_.get_compactor();
    const auto deadline = std::chrono::steady_clock::now() + kPollInterval;
    std::unique_lock lock(mutex_);
    while (!is_closing_) {
      const bool needs_step = compactor.is_behind() || (compactor.has_running_step() && !has_flush_space());
      if (!sealed_buffers_.empty() && !needs_step) return sealed_buffers_.front();
      const bool has_other_work = gc_watermark_ >= collection_gc_watermark_ || compactor.has_finished_step();
      if (has_other_work || std::chrono::steady_clock::now() >= deadline) break;
      state_changed_.wait_for(lock, compactor.has_running_step() ? kCompactionPollInterval : kPollInterval);
    }
    return std::nullopt;
  }

  // Deletes the obsolete files, and measures the others.
  Result<void> maintain_history() {
    const Version gc_watermark = gc_watermark_;
    const RetainedVersions retained = get_retained_versions(gc_watermark);
    FlushedState state = *get_view()->flushed;
    RowHistory::Files files = state.history.extract_obsolete_files(gc_watermark, retained, state.version);
    collection_gc_watermark_ = state.history.get_next_collection_gc_watermark(state.version);
    if (!files.empty()) publish_state(state, /*has_flushed_buffer=*/false, std::move(files));
    RETURN_IF_ERROR(retired_states_.release_states());
    HistoryUsage usage = database_.measure_history(state, retained.retention_version);
    // A revocation is final, so it takes two measurements: one failed system call can distort either.
    const Version previous_min_version = std::exchange(measured_min_version_, usage.pins.min_version);
    usage.pins.min_version = std::min(usage.pins.min_version, previous_min_version);
    const std::lock_guard lock(mutex_);
    history_usage_ = usage;
    return {};
  }

  // Returns when a buffer needs a flush.
  void preload_cache() {
    if (!is_preloading_cache_) return save_cache_if_due();
    if (!preloader_) preloader_.emplace(database_);
    while (!is_closing_ && !preloader_->is_finished() && get_view()->buffers.size() == 1) {
      preloader_->load_rows(*get_view()->flushed);
    }
    is_preloading_cache_ = !preloader_->is_finished();
    if (!is_preloading_cache_) preloader_.reset();
  }

  void save_cache_if_due() {
    const Instant start_time = std::chrono::steady_clock::now();
    if (start_time < cache_save_time_) return;
    save_cached_ranges(database_);
    const Duration duration = std::chrono::steady_clock::now() - start_time;
    cache_save_time_ = start_time + std::max(kCacheSaveInterval, kCacheSaveFactor * duration);
  }

  void publish_state(FlushedState state, bool has_flushed_buffer, RowHistory::Files obsolete_files) {
    std::shared_ptr<const FlushedState> replaced = std::make_shared<FlushedState>(std::move(state));
    modify_view([&](ReadView& view) {
      view.flushed.swap(replaced);
      if (!has_flushed_buffer) return;
      view.ingestions.erase(view.buffers.back().get());
      view.buffers.pop_back();
    });
    retired_states_.add_state(std::move(replaced), std::move(obsolete_files));
    retired_states_.wait_for_reads(kRetiredReadTimeout);
  }

  const std::size_t write_buffer_bytes_;
  const std::int64_t min_empty_range_cost_;
  MappingPool mapping_pool_;
  RowDatabase database_;
  RowsDirectory& directory_ = database_.get_directory();
  DiskBudget& budget_ = database_.get_budget();
  DamageDetector& damage_detector_ = database_.get_damage_detector();
  DamageScanner damage_scanner_;
  RowPurger purger_{database_};
  CopyableTables copyable_tables_{database_, std::bind_front(&RocksRowStore::get_view_at, this)};
  // These three are used only by the background thread.
  std::optional<CachePreloader> preloader_;
  std::optional<Instant> flush_retry_time_;
  Duration full_disk_poll_interval_ = kMinFullDiskPollInterval;
  RetiredStates retired_states_;                                                     // Likewise.
  Version measured_min_version_ = 0;                                                 // Likewise.
  Instant cache_save_time_ = std::chrono::steady_clock::now() + kCacheSaveInterval;  // Likewise.
  Instant erased_load_time_;                                                         // Likewise.
  std::uint64_t deletion_flush_count_ = 0;  // Likewise. The durable_count_ for which the reserve was released.
  bool is_rebuild_suspended_ = false;       // Constant once the store is open.
  EmptyRanges empty_ranges_;
  std::atomic<bool> is_closing_ = false;
  std::atomic<bool> has_failed_ = false;
  // Flushes pause. Reads and the buffers still work, so that the newest version stays readable.
  std::atomic<bool> is_out_of_space_ = false;
  std::atomic<bool> is_write_stalled_ = false;
  std::atomic<bool> is_preloading_cache_ = false;
  std::atomic<bool> are_erased_rows_released_ = false;
  std::atomic<bool> has_record_space_ = false;
  std::atomic<std::uint64_t> saved_index_ = 0;
  std::atomic<std::uint64_t> disk_bytes_ = 0;
  std::atomic<std::uint64_t> active_bytes_ = 0;
  std::atomic<Version> gc_watermark_ = 0;
  // The GC watermark at which the background thread can delete history.
  std::atomic<Version> collection_gc_watermark_ = kNewestVersion;

  // The mutexes are declared in locking order.
  std::mutex candidate_mutex_;
  alignas(64) std::mutex write_mutex_;
  Version highest_version_ = 0;
  std::shared_ptr<WriteBuffer> active_buffer_;
  Ingestions active_ingestions_;
  std::string active_metadata_;
  bool has_unsealed_writes_ = false;

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  // Oldest first. A buffer stays until it has left the view.
  std::deque<SealedBuffer> sealed_buffers_;
  std::uint64_t sealed_count_ = 0;
  std::uint64_t durable_count_ = 0;
  std::string durable_metadata_;
  std::string erased_metadata_;
  Result<void> result_;
  RetainedVersions retained_versions_;
  HistoryUsage history_usage_;  // Only the background thread writes it.

  alignas(64) mutable AdaptiveMutex view_mutex_;
  std::shared_ptr<const ReadView> view_;

  std::thread background_thread_;
};

}  // namespace

RowStoreFactory make_rocks_row_store_factory(RocksRowStoreOptions options) {
  return [options = std::move(options)](bool should_erase) -> Result<std::unique_ptr<RowStore>> {
    if (options.directory.empty() || options.write_buffer_bytes == 0) {
      return make_error(ErrorCode::invalid_argument, "row store directory is empty or write_buffer_bytes is 0");
    }
    auto store = std::make_unique<RocksRowStore>(options);
    RETURN_IF_ERROR(store->open_store(should_erase));
    return store;
  };
}

}  // namespace tillerkv
