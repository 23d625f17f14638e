#include "table/shard/shard_writer.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/operations.h"

namespace tillerkv {

ShardWriter::ShardWriter(EventLoop& loop, ShardState& state, std::string server_name,
                         std::function<void()> notify_readers)
    : loop_(loop),
      state_(state),
      server_name_(std::move(server_name)),
      notify_readers_(std::move(notify_readers)),
      load_selector_(loop) {}

Result<std::unique_ptr<ShardWriter>> ShardWriter::open(EventLoop& loop, ShardState& state, const Identity& identity,
                                                       std::shared_ptr<RowStore> store, std::uint64_t store_generation,
                                                       std::function<void()> notify_readers) {
  Result<ShardPosition> position = decode_position(store->get_durable_metadata());
  RETURN_IF_ERROR(position);
  Result<ShardLayout> layout = read_layout(*store, *position);
  RETURN_IF_ERROR(layout);
  if (layout->topology && !identity.context->bind_instance(get_instance_id(*layout->topology))) {
    return make_error(ErrorCode::wrong_cluster,
                      "the rows belong to cluster instance {:016x}, not to instance {:016x}; move them away",
                      get_instance_id(*layout->topology), identity.context->get_instance_id());
  }
  std::unique_ptr<ShardWriter> writer(new ShardWriter(loop, state, identity.name, std::move(notify_readers)));
  writer->position_ = *position;
  state.needs_scrub = position->needs_scrub;
  writer->assigned_ =
      layout->topology ? get_assigned_ranges(*layout->topology, writer->server_name_) : layout->available.get_ranges();
  state.retention.raise_gc_watermark(position->gc_watermark.value_or(store->get_gc_watermark()));
  state.applied_point.store_point(position->point);
  writer->view_ = {std::move(store), std::move(*layout), store_generation, state.revocation_count};
  writer->publish_view();
  writer->notify_readers_();
  return writer;
}

void ShardWriter::close_view() {
  view_.store.reset();
  view_.layout.available = {};
  ++view_.revocation_count;
  publish_view();
  state_.applied_point.store_point({});
  notify_readers_();
}

void ShardWriter::publish_view() {
  available_ranges_ = view_.layout.available.get_ranges();
  state_.view.set_value(std::make_shared<ShardView>(view_));
  ++state_.view_generation;
  state_.revocation_count = view_.revocation_count;
}

void ShardWriter::add_entries(const LogRecord& record, ClearRangeClipper& clipper, bool should_filter) {
  record.visit_entries([&](Version version, std::string_view mutations) {
    if (should_filter) mutations = clipper.filter_mutations(mutations);
    if (mutations.empty()) return;
    entries_.push_back({version, clipper.clip_mutations(mutations)});
    visit_mutations(entries_.back().mutations, [this](const Mutation& mutation) {
      for (int count = load_selector_.count_row_samples(mutation.operand.size()); count > 0; --count) {
        state_.load_sampler.add_key(mutation.key, loop_.draw_random());
      }
    });
  });
}

Result<void> ShardWriter::write_entries(const Ingestion* ingestion) {
  std::string range_mutations;
  if (std::exchange(has_unwritten_ranges_, false)) {
    ++copy_write_count_;
    append_range_rows(range_mutations, view_.layout);
    entries_.push_back({position_.point.version, range_mutations});
  }
  for (const VersionedMutations& entry : entries_) written_bytes_ += entry.mutations.size();
  state_.write_start_time = loop_.get_time();
  Result<void> result = ingestion ? view_.store->ingest_files(*ingestion, entries_, encode_position(position_))
                                  : view_.store->write_mutations(entries_, encode_position(position_));
  state_.write_busy_time += (loop_.get_time() - state_.write_start_time.exchange(Instant::max())).count();
  entries_.clear();
  if (result) {
    state_.applied_point.store_point(position_.point);
    notify_readers_();
  }
  return result;
}

void ShardWriter::invalidate_refill_replay(const KeyRange& changed_range) {
  std::optional<RefillReplay>& replay = position_.refill_replay;
  if (replay && replay->range.begin < changed_range.end && changed_range.begin < replay->range.end) replay.reset();
}

void ShardWriter::revoke_range(const KeyRange& range, Version version) {
  invalidate_refill_replay(range);
  for (const auto& [begin, end, availability] : view_.layout.available.list_parts(range)) {
    ++view_.revocation_count;
    if (view_.layout.topology) view_.layout.past.add_range({begin, end}, availability.readable_from, version);
  }
  view_.layout.available.remove_range(range);
  has_unwritten_ranges_ = true;
}

void ShardWriter::discard_range(const KeyRange& range, Version version) {
  revoke_range(range, version);
  view_.layout.past.add_range(range, version, version);
  publish_view();
}

Result<void> ShardWriter::distrust_range(const KeyRange& range) {
  view_.layout.distrusted.fill_range(range);
  return withdraw_range(range);
}

Result<void> ShardWriter::erase_range(const KeyRange& range) {
  std::string mutations;
  append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
  // A damaged block at the end of a table may also hold the local rows. The write replaces the others anyway.
  append_topology_row(mutations, *view_.layout.topology);
  entries_.push_back({position_.point.version, mutations, /*has_unconditional_clears=*/true});
  view_.layout.distrusted.remove_range(range);
  if (can_rewrite_history()) {
    AvailableRanges copied;
    copied.fill_range(range);
    copied.retain_ranges(assigned_);
    for (const KeyRange& part : copied.get_ranges()) view_.layout.distrusted.fill_range(part);
  }
  return withdraw_range(range);
}

Result<void> ShardWriter::erase_unassigned_distrusted_ranges() {
  for (const KeyRange& range : AvailableRanges(view_.layout.distrusted).retain_ranges(assigned_)) {
    RETURN_IF_ERROR(erase_range(range));
  }
  return {};
}

void ShardWriter::require_scrub() {
  state_.needs_scrub = position_.needs_scrub = true;
  ++state_.unconfirmed_copy_count;
}

Result<void> ShardWriter::record_scrub() {
  state_.needs_scrub = false;
  return std::exchange(position_.needs_scrub, false) ? write_entries() : Result<void>();
}

Result<void> ShardWriter::withdraw_range(const KeyRange& range) {
  revoke_range(range, position_.point.version);
  view_.layout.past.remove_range(range);
  ++view_.revocation_count;
  discard_range(range, position_.point.version);
  // The metadata must change, or no flush would be due.
  ++position_.copy_sequence;
  return write_entries();
}

Result<void> ShardWriter::change_layout(TopologyPtr topology) {
  AvailableRanges previous;
  for (const KeyRange& range : assigned_) previous.add_range(range, {}, /*merge_begin=*/"");
  assigned_ = get_assigned_ranges(*topology, server_name_);
  std::map<Version, std::string> clear_mutations;
  for (KeyRange range : previous.retain_ranges(assigned_)) {
    count_probe("shard_range_dropped");
    revoke_range(range, position_.point.version);
    // An empty store needs no range tombstone, which would slow its reads. The lowest possible version lets a later
    // copy hold the most history.
    while (view_.layout.topology && range.begin < range.end) {
      const KeyRange part = view_.layout.past.find_uniform_prefix(range);
      const Version version = get_min_write_version(part);
      append_mutation(clear_mutations[version], {MutationType::clear_range, part.begin, part.end});
      view_.layout.past.add_range(part, version, version);
      range.begin = part.end;
    }
  }
  view_.layout.topology = std::move(topology);
  std::string topology_mutations;
  append_topology_row(topology_mutations, *view_.layout.topology);
  has_unwritten_ranges_ = true;
  publish_view();
  for (const auto& [version, mutations] : clear_mutations) entries_.push_back({version, mutations});
  entries_.push_back({position_.point.version, topology_mutations});
  return write_entries();
}

Result<void> ShardWriter::apply_records(std::span<const LogRecordPtr> records) {
  CHECK_LT(position_.point.index, records.front()->get_header().index);
  RETURN_IF_ERROR(erase_unassigned_distrusted_ranges());
  const LogRecord& last = *records.back();
  Result<TopologyPtr> topology = last.apply_topology(view_.layout.topology);
  RETURN_IF_ERROR(topology);
  position_.gc_watermark = std::max(state_.retention.get_gc_watermark(), last.get_header().gc_state.watermark);
  if (last.find_publication()) {
    CHECK_EQ(records.size(), 1U);
    state_.retention.add_records(records);
    return apply_publication(last, std::move(*topology));
  }
  const bool should_filter = has_missing_ranges() && is_safeguard_enabled("skip_unavailable_mutations");
  ClearRangeClipper clipper(should_filter ? available_ranges_ : assigned_);
  for (const LogRecordPtr& record : records) add_entries(*record, clipper, should_filter);
  position_.point = last.get_header().get_point();
  position_.history_time_ms = last.get_header().history_time_ms;
  RETURN_IF_ERROR(last.changes_topology() ? change_layout(std::move(*topology)) : write_entries());
  state_.retention.add_records(records);
  return {};
}

Result<void> ShardWriter::skip_to_base(const proto::LogBase& base) {
  CHECK_LT(position_.point.index, base.point().index());
  // If the version has not changed, a copy may write at that version.
  const Version end_version = std::min(position_.point.version + 1, base.point().version());
  if (is_safeguard_enabled("copy_after_gap")) revoke_range({"", std::string(kKeySpaceEnd)}, end_version);
  position_.point = decode_point(base.point());
  position_.history_time_ms = base.history_time_ms();
  state_.retention.handle_log_gap();
  return change_layout(std::make_shared<proto::Topology>(base.topology()));
}

// Release 0.3.0 would send the undone writes to other replicas.
bool ShardWriter::can_rewrite_history() const {
  return view_.layout.topology && get_cluster_version(*view_.layout.topology) >= kClusterVersion4;
}

Version ShardWriter::get_min_copy_version(const KeyRange& range) const {
  const bool is_rewritten = can_rewrite_history() && view_.layout.distrusted.find_range(range.begin, range.end);
  return is_rewritten ? std::max(kGenesisPoint.version, get_oldest_version()) : get_min_write_version(range);
}

Version ShardWriter::get_min_write_version(const KeyRange& range) const {
  return std::max({kGenesisPoint.version, get_oldest_version(), view_.layout.past.get_min_copy_version(range)});
}

Result<void> ShardWriter::write_missing_rows(const KeyRange& range, std::vector<VersionedMutations> entries) {
  if (entries.empty() || entries.back().mutations.empty()) return {};
  invalidate_refill_replay(range);
  entries_ = std::move(entries);
  view_.layout.past.add_range(range, entries_.back().version, entries_.back().version);
  has_unwritten_ranges_ = true;
  return write_entries();
}

Result<void> ShardWriter::ingest_missing_rows(const Ingestion& ingestion) {
  CHECK_EQ(ingestion.ranges.size(), 1U);
  invalidate_refill_replay(ingestion.ranges.front());
  // Such rows keep the versions of another store, so equal values do not make them valid at the version of a later
  // copy.
  if (ingestion.has_outdated_rows) view_.layout.distrusted.fill_range(ingestion.ranges.front());
  view_.layout.past.add_range(ingestion.ranges.front(), ingestion.version, ingestion.version);
  has_unwritten_ranges_ = true;
  return write_entries(&ingestion);
}

Result<void> ShardWriter::write_replayed_rows(RefillReplay replay, std::string_view mutations) {
  const Version version = position_.point.version;
  if (!mutations.empty()) {
    entries_ = {{version, mutations}};
    view_.layout.past.add_range(replay.range, version, version);
    has_unwritten_ranges_ = true;
  }
  position_.refill_replay = std::move(replay);
  return write_entries();
}

Result<void> ShardWriter::install_range(CopiedRange copy) {
  CHECK(!view_.layout.available.overlaps_range(copy.range));
  invalidate_refill_replay(copy.range);
  entries_ = std::move(copy.changes);
  ClearRangeClipper clipper({&copy.range, 1});
  for (const LogRecordPtr& record : copy.later_records) {
    if (!is_safeguard_enabled("replay_after_chunk")) break;
    add_entries(*record, clipper, /*should_filter=*/true);
  }
  view_.layout.distrusted.remove_range(copy.range);
  const Version readable_from = view_.layout.past.complete_range(copy.range, copy.base_version);
  view_.layout.available.add_range(copy.range, {readable_from, ++position_.copy_sequence, position_.point.version},
                                   copy.merge_begin);
  has_unwritten_ranges_ = true;
  RETURN_IF_ERROR(write_entries());
  if (copy.needs_flush) RETURN_IF_ERROR(view_.store->flush_writes());
  publish_view();
  return {};
}

Result<void> ShardWriter::raise_gc_watermark(Version gc_watermark, const ShardPosition& durable_position) {
  if (gc_watermark > get_oldest_version()) RETURN_IF_ERROR(view_.store->raise_gc_watermark(gc_watermark));
  // The stored lists are equivalent, so they are rewritten only with the next change.
  const bool has_merged = view_.layout.available.merge_ranges({get_oldest_version(), durable_position.copy_sequence});
  if (view_.layout.past.remove_versions_below(get_oldest_version()) || has_merged) publish_view();
  return {};
}

}  // namespace tillerkv
