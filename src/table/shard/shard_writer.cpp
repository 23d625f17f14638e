#include "table/shard/shard_writer.h"

#include "common/logging.h"
#include "common/test_hooks.h"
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
  Result<PinRevocation> revocation = read_revocation(*store, *position);
  RETURN_IF_ERROR(revocation);
  state.pins.restore_revocation(std::move(*revocation));
  std::unique_ptr<ShardWriter> writer(new ShardWriter(loop, state, identity.name, std::move(notify_readers)));
  writer->position_ = *position;
  writer->assigned_ =
      layout->topology ? get_assigned_ranges(*layout->topology, writer->server_name_) : layout->available.get_ranges();
  state.gc_watermark = store->get_gc_watermark();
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
      const std::uint64_t operation_count = 1 + mutation.operand.size() / LoadSampler::kBytesPerOperation;
      for (int count = load_selector_.count_samples(operation_count); count > 0; --count) {
        state_.load_sampler.add_key(mutation.key, loop_.draw_random());
      }
    });
  });
}

Result<void> ShardWriter::write_entries(const Ingestion* ingestion) {
  const std::string revocation_mutations = std::exchange(revocation_mutations_, {});
  if (!revocation_mutations.empty()) entries_.push_back({position_.point.version, revocation_mutations});
  for (const VersionedMutations& entry : entries_) written_bytes_ += entry.mutations.size();
  state_.write_start_time = loop_.get_time();
  Result<void> result = ingestion ? view_.store->ingest_files(*ingestion, entries_, encode_position(position_))
                                  : view_.store->write_mutations(entries_, encode_position(position_));
  state_.write_start_time = Instant::max();
  entries_.clear();
  if (result) {
    state_.applied_point.store_point(position_.point);
    notify_readers_();
  }
  return result;
}

Result<void> ShardWriter::change_layout(TopologyPtr topology, std::span<const KeyRange> kept, Version drop_version) {
  std::string clear_mutations;
  const AvailableRanges old_available = view_.layout.available;
  for (const KeyRange& range : view_.layout.available.retain_ranges(kept)) {
    count_probe("shard_range_dropped");
    ++view_.revocation_count;
    // An empty store needs no range tombstone, which would slow its reads.
    if (!view_.layout.topology) continue;
    append_mutation(clear_mutations, {MutationType::clear_range, range.begin, range.end});
    const std::optional<Availability> availability = old_available.find_range(range.begin, range.end);
    view_.layout.past.add_range(range, availability ? availability->readable_from : drop_version, drop_version);
  }
  view_.layout.topology = std::move(topology);
  std::string layout_mutations;
  append_topology_row(layout_mutations, *view_.layout.topology);
  append_available_row(layout_mutations, view_.layout.available);
  append_past_row(layout_mutations, view_.layout.past);
  publish_view();
  if (!clear_mutations.empty()) entries_.push_back({drop_version, clear_mutations});
  entries_.push_back({position_.point.version, layout_mutations});
  return write_entries();
}

Result<void> ShardWriter::apply_records(std::span<const LogRecordPtr> records) {
  CHECK_LT(position_.point.index, records.front()->get_header().index);
  const LogRecord& last = *records.back();
  Result<TopologyPtr> topology = last.apply_topology(view_.layout.topology);
  RETURN_IF_ERROR(topology);
  if (last.find_publication()) {
    CHECK_EQ(records.size(), 1U);
    return apply_publication(last, std::move(*topology));
  }
  const bool should_filter = has_missing_ranges() && is_safeguard_enabled("skip_unavailable_mutations");
  ClearRangeClipper clipper(should_filter ? available_ranges_ : assigned_);
  for (const LogRecordPtr& record : records) add_entries(*record, clipper, should_filter);
  position_.point = last.get_header().get_point();
  position_.history_time_ms = last.get_header().history_time_ms;
  if (!last.changes_topology()) return write_entries();
  assigned_ = get_assigned_ranges(**topology, server_name_);
  return change_layout(std::move(*topology), assigned_, position_.point.version);
}

Result<void> ShardWriter::skip_to_base(const proto::LogBase& base) {
  CHECK_LT(position_.point.index, base.point().index());
  // Clearing the rows before the gap lets the copy hold the snapshots that were opened in it.
  const Version drop_version = std::max<Version>(position_.point.version, state_.gc_watermark);
  position_.point = decode_point(base.point());
  position_.history_time_ms = base.history_time_ms();
  assigned_ = get_assigned_ranges(base.topology(), server_name_);
  const std::vector<KeyRange> kept = is_safeguard_enabled("copy_after_gap") ? std::vector<KeyRange>() : assigned_;
  return change_layout(std::make_shared<proto::Topology>(base.topology()), kept, drop_version);
}

Version ShardWriter::get_min_copy_version(const KeyRange& range) const {
  return std::max<Version>(state_.gc_watermark, view_.layout.past.get_min_copy_version(range));
}

Result<void> ShardWriter::install_chunk(const Chunk& chunk) {
  // A merge across a shard boundary would take away the history of the preceding shard.
  const proto::Topology& topology = *view_.layout.topology;
  const std::string& shard_begin = topology.shards(find_shard_index(topology, chunk.range.begin)).begin();
  const std::optional<Availability> preceding = view_.layout.available.find_range(shard_begin, chunk.range.begin);
  PastRanges past = view_.layout.past;
  std::size_t copied_bytes = chunk.mutations.size();
  for (const auto& [version, mutations] : chunk.past_versions) {
    entries_.push_back({version, mutations});
    // The merge below raises readable_from of the preceding chunks above `version`.
    const bool covers_preceding = preceding && preceding->readable_from <= version;
    past.add_range({covers_preceding ? shard_begin : chunk.range.begin, chunk.range.end}, version, version + 1);
    copied_bytes += mutations.size();
  }
  entries_.push_back({chunk.version, chunk.mutations});
  ClearRangeClipper clipper({&chunk.range, 1});
  for (const LogRecordPtr& record : chunk.later_records) {
    if (!is_safeguard_enabled("replay_after_chunk")) break;
    add_entries(*record, clipper, /*should_filter=*/true);
  }
  AvailableRanges available = view_.layout.available;
  available.add_range(chunk.range, {chunk.version, ++position_.copy_sequence}, shard_begin);
  std::string layout_mutations;
  append_available_row(layout_mutations, available);
  if (!chunk.past_versions.empty()) append_past_row(layout_mutations, past);
  entries_.push_back({position_.point.version, layout_mutations});
  RETURN_IF_ERROR(write_entries());
  view_.layout.available = std::move(available);
  view_.layout.past = std::move(past);
  state_.copied_bytes += copied_bytes;
  publish_view();
  return {};
}

Result<void> ShardWriter::raise_gc_watermark(Version gc_watermark, const ShardPosition& durable_position) {
  if (const PinRevocation revocation = state_.pins.get_revocation(); revocation.version > revoked_version_) {
    revoked_version_ = revocation.version;
    append_revocation_row(revocation_mutations_, revocation);
  }
  if (gc_watermark > state_.gc_watermark) {
    RETURN_IF_ERROR(view_.store->raise_gc_watermark(gc_watermark));
    state_.gc_watermark = view_.store->get_gc_watermark();
  }
  // The stored lists are equivalent, so they are rewritten only with the next change.
  const bool has_merged = view_.layout.available.merge_ranges({state_.gc_watermark, durable_position.copy_sequence});
  if (view_.layout.past.remove_versions_below(state_.gc_watermark) || has_merged) publish_view();
  return {};
}

}  // namespace tillerkv
