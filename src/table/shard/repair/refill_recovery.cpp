#include "table/shard/repair/refill_recovery.h"

#include "common/logging.h"
#include "protocol/cluster_version.h"
#include "table/shard/repair/row_page.h"

namespace tillerkv {
namespace {

// Returns nothing unless `range` is a shard of `job`, which `topology` publishes.
std::optional<RowTotals> find_shard_totals(const proto::Topology& topology, const proto::ImportJob& job,
                                           const KeyRange& range) {
  const std::vector<RowTotals> totals = decode_shard_totals(job.shard_totals());
  const auto [first_index, end_index] = find_shard_indexes(topology, get_job_range(job));
  const int index = find_shard_index(topology, range.begin);
  if (std::ssize(totals) != end_index - first_index || index < first_index || index >= end_index ||
      get_shard_range(topology, index) != range) {
    return std::nullopt;
  }
  return totals[index - first_index];
}

}  // namespace

std::optional<KeyRange> RefillRecovery::find_candidate(const ShardWriter& writer, std::string_view begin) {
  const ShardLayout& layout = writer.get_layout();
  for (int index = 0; layout.topology && index < layout.topology->shards_size(); ++index) {
    const proto::Shard& shard = layout.topology->shards(index);
    if (shard.begin() < begin || !contains_name(shard.replicas(), writer.get_server_name())) continue;
    KeyRange range = get_shard_range(*layout.topology, index);
    if (layout.distrusted.overlaps_range(range) && !layout.available.overlaps_range(range)) return range;
  }
  return std::nullopt;
}

RefillRecovery::RefillRecovery(EventLoop& loop, const ReplicaDiscovery& directory, StoreWorker& worker,
                               ShardWriter& writer, KeyRange range, const ShardOptions& options)
    : loop_(loop),
      directory_(directory),
      worker_(worker),
      writer_(writer),
      range_(std::move(range)),
      can_write_parts_(get_cluster_version(*writer.get_layout().topology) >= kClusterVersion4),
      write_bytes_(can_write_parts_ ? options.refill_write_bytes : options.max_single_refill_write_bytes) {
  follow_log(/*last_index=*/0);
}

void RefillRecovery::follow_log(std::uint64_t last_index) {
  records_.clear();
  consumed_index_ = last_index;
  const auto handle_gap = [this](const proto::LogBase& base) {
    records_.clear();
    published_totals_.reset();
    topology_ = std::make_shared<proto::Topology>(base.topology());
    consumed_index_ = base.point().index();
  };
  const auto handle_records = [this](std::span<const LogRecordPtr> records) {
    records_.insert(records_.end(), records.begin(), records.end());
    consume_records();
  };
  follower_ =
      std::make_unique<LogFollower>(loop_, directory_,
                                    LogFollower::Options{.next_index = last_index + 1,
                                                         .tail_bytes = std::numeric_limits<std::uint64_t>::max(),
                                                         .filter = std::vector{range_}},
                                    LogFollower::Handlers{.handle_gap = handle_gap, .handle_records = handle_records});
}

void RefillRecovery::consume_records() {
  const std::uint64_t applied_index = writer_.get_position().point.index;
  for (; !records_.empty() && records_.front()->get_header().index <= applied_index &&
         later_mutations_.size() < write_bytes_;
       records_.pop_front()) {
    const LogRecord& record = *records_.front();
    consumed_index_ = record.get_header().index;
    if (!replay_ && record.changes_topology()) topology_ = record.apply_topology(topology_).value_or(nullptr);
    const proto::ImportJob* job = record.find_publication();
    if (job && job->begin() < range_.end && range_.begin < job->end()) {
      published_totals_ = topology_ && !replay_ ? find_shard_totals(*topology_, *job, range_) : std::nullopt;
      publication_index_ = consumed_index_;
    } else if (replay_) {
      record.visit_entries([this](Version /*version*/, std::string_view mutations) {
        ClearRangeClipper clipper({&range_, 1});
        later_mutations_ += clipper.clip_mutations(clipper.filter_mutations(mutations));
      });
    }
  }
  follower_->set_paused(later_mutations_.size() >= write_bytes_);
}

Result<bool> RefillRecovery::advance_recovery() {
  consume_records();
  if (find_candidate(writer_, range_.begin) != range_) return true;
  if (replay_) return advance_replay();
  if (is_reading_ || consumed_index_ < start_index_) return false;
  if (!published_totals_) return true;
  RefillReplay replay = writer_.get_position().refill_replay.value_or(RefillReplay{});
  if (replay.range != range_ || replay.index < publication_index_) {
    if (copy_write_count_ != writer_.get_copy_write_count()) {
      copy_write_count_ = writer_.get_copy_write_count();
      stored_totals_ = {};
      read_next_page(range_.begin);
      return false;
    }
    if (published_totals_ != stored_totals_) return true;
    replay = {range_, publication_index_};
    RETURN_IF_ERROR(writer_.write_replayed_rows(replay, ""));
  }
  LOG_WARNING("the missing range {} holds the rows of its import; replaying the writes after index {}",
              quote_range(range_), replay.index);
  follow_log(replay.index);
  replay_ = std::move(replay);
  return false;
}

Result<bool> RefillRecovery::advance_replay() {
  // A gap or a publication interrupts the writes, or something else has changed the rows.
  if (!published_totals_ || writer_.get_position().refill_replay != replay_) return true;
  if (consumed_index_ < writer_.get_position().point.index) {
    if (later_mutations_.size() < write_bytes_) return false;
    if (!can_write_parts_) {
      LOG_WARNING("the writes to the missing range {} exceed {} bytes; they are replayed after `tillerkv upgrade`",
                  quote_range(range_), write_bytes_);
      return true;
    }
    const RefillReplay replay{range_, consumed_index_};
    RETURN_IF_ERROR(writer_.write_replayed_rows(replay, std::exchange(later_mutations_, {})));
    replay_ = replay;
    consume_records();
    return false;
  }
  // The versions of those writes may be below the GC watermark. A replica of release 0.3.0 that copies a part of the
  // result can no longer verify its own rows, so a restart must not lose it.
  const Version version = writer_.get_position().point.version;
  RETURN_IF_ERROR(writer_.install_range({.range = range_,
                                         .base_version = version,
                                         .changes = {{version, later_mutations_}},
                                         .merge_begin = range_.begin,
                                         .needs_flush = true}));
  return true;
}

void RefillRecovery::read_next_page(const std::string& begin) {
  is_reading_ = true;
  worker_.post_work(
      [range = KeyRange{begin, range_.end}](RowStore& store) -> Result<Page> {
        const Result<RowPage> page = read_page(store, range, kLocalReadVersion);
        RETURN_IF_ERROR(page);
        return Page{page->range.end, compute_totals(page->rows)};
      },
      bind_weakly(this, &RefillRecovery::handle_page));
}

void RefillRecovery::handle_page(Result<Page>& page) {
  is_reading_ = false;
  if (!page) return copy_write_count_.reset();
  stored_totals_ += page->totals;
  if (page->end < range_.end) read_next_page(page->end);
}

}  // namespace tillerkv
