#include "table/shard/repair/scrub_pass.h"

#include <random>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/scrub_counts.h"

namespace tillerkv {
namespace {

constexpr Duration kRepairPollInterval = 100ms;
// A repair that makes no progress for this long ends the pass.
constexpr Duration kRepairTimeout = 30s;
constexpr int kMaxStepFailureCount = 8;

// Whether the store has damage, or a restart would find a range missing of which `server_name` is a replica.
bool has_unfinished_repair(const ShardView& view, const std::string& server_name) {
  if (!view.store || view.store->get_damage() || !view.layout.topology) return true;
  const ShardPosition position = decode_position(view.store->get_durable_metadata()).value_or(ShardPosition{});
  const proto::Topology& topology = *view.layout.topology;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (shard.is_lost() || !contains_name(shard.replicas(), server_name)) continue;
    const auto availability = view.layout.available.find_range(shard.begin(), get_shard_end(topology, index));
    if (!availability || availability->copy_sequence > position.copy_sequence) return true;
  }
  return false;
}

}  // namespace

ScrubPass::ScrubPass(Context context, std::vector<KeyRange> ranges, Duration duration, Callback callback)
    : context_(std::move(context)),
      ranges_(std::move(ranges)),
      duration_(duration),
      callback_(std::move(callback)),
      timer_(context_.loop.create_timer([this] { start_step(); })) {
  std::erase_if(ranges_, [](const KeyRange& range) { return range.begin >= range.end; });
  timer_->start(Duration::zero());
}

void ScrubPass::start_step() {
  if (repair_deadline_ && !wait_for_repairs()) return timer_->start(kRepairPollInterval);
  if (ranges_.empty() || report_.has_error()) return Callback(callback_)(proto::ScrubReport(report_));
  if (!files_) {
    const KeyRange range{std::ranges::min(ranges_, {}, &KeyRange::begin).begin,
                         std::ranges::max(ranges_, {}, &KeyRange::end).end};
    context_.worker.post_work(
        [range](RowStore& store) -> Result<std::vector<RowFile>> { return store.list_files(range); },
        bind_weakly(this, &ScrubPass::handle_files));
  } else if (!files_->empty()) {
    context_.worker.post_work([name = files_->back().name](RowStore& store) { return store.verify_file(name); },
                              bind_weakly(this, &ScrubPass::handle_verification));
  } else {
    read_next_page();
  }
}

bool ScrubPass::wait_for_repairs() {
  const ShardState& state = context_.state;
  const ShardViewPtr view = state.view.get_value();
  const Instant now = context_.loop.get_time();
  if (now < state.copy_resume_time.load()) repair_deadline_ = now + kRepairTimeout;
  if (has_unfinished_repair(*view, context_.server_name)) {
    if (now < repair_deadline_) return false;
    encode_error(state.store_error.get_value().value_or(
                     format_error(ErrorCode::unavailable, "no other replica supplies the rows of a repaired range")),
                 *report_.mutable_error());
  }
  repair_deadline_.reset();
  return true;
}

void ScrubPass::repeat_step(const Error& error) {
  if (++failure_count_ > kMaxStepFailureCount) encode_error(error, *report_.mutable_error());
  repair_deadline_ = context_.loop.get_time() + kRepairTimeout;
  timer_->start(kRepairPollInterval);
}

void ScrubPass::handle_files(Result<std::vector<RowFile>>& files) {
  if (!files) return repeat_step(files.error());
  // A pass that a restart interrupts must not always omit the same files.
  std::ranges::shuffle(*files, std::mt19937_64(context_.loop.draw_random()));
  for (const RowFile& file : *files) total_file_bytes_ += file.bytes;
  files_ = std::move(*files);
  schedule_step();
}

void ScrubPass::handle_verification(Result<void>& result) {
  if (!result) {
    if (result.error().code == ErrorCode::corruption && failure_count_ == 0) {
      report_.mutable_counts()->set_damaged_file_count(report_.counts().damaged_file_count() + 1);
    }
    return repeat_step(result.error());
  }
  proto::ScrubCounts counts;
  counts.set_verified_file_bytes(files_.value().back().bytes);
  add_counts(counts);
  files_->pop_back();
  schedule_step();
}

void ScrubPass::read_next_page() {
  const ShardViewPtr view = context_.state.view.get_value();
  if (!view->store || !view->layout.topology) {
    return repeat_step(format_error(ErrorCode::unavailable, "the row store is not open or has applied no record"));
  }
  if (!context_.peers.knows_sources()) {
    return repeat_step(format_error(ErrorCode::unavailable, "no log replica has announced the other replicas"));
  }
  // A missing range is being compared or copied anyway.
  const auto parts = view->layout.available.list_parts(ranges_.back());
  if (parts.empty()) return finish_page(ranges_.back().end);
  const proto::Topology& topology = *view->layout.topology;
  KeyRange range = get_shard_range(topology, find_shard_index(topology, parts.front().begin));
  range = {parts.front().begin, std::min(range.end, parts.front().end)};
  version_ = context_.state.applied_point.load_point().version;
  context_.state.retention.hold_version(version_, context_.loop.get_time());
  context_.worker.post_work(
      [range, version = version_,
       seed = digest_seed_ = context_.loop.draw_random()](RowStore& store) -> Result<std::unique_ptr<PageDigests>> {
        Result<RowPage> page = read_page(store, range, version);
        RETURN_IF_ERROR(page);
        return std::make_unique<PageDigests>(std::move(*page), seed);
      },
      bind_weakly(this, &ScrubPass::handle_page, view->revocation_count));
}

void ScrubPass::handle_page(std::uint64_t revocation_count, Result<std::unique_ptr<PageDigests>>& page) {
  if (!page) return repeat_step(page.error());
  if (context_.state.revocation_count != revocation_count) return schedule_step();
  page_ = std::move(*page);
  peer_names_ = context_.peers.list_sources(page_->get_page().range.begin, /*includes_incoming=*/false);
  request_digest(0);
}

void ScrubPass::request_digest(std::size_t peer_index) {
  if (peer_index == 0) peer_digests_.clear();
  if (peer_index == peer_names_.size()) return handle_unconfirmed_page();
  proto::CopyRequest request;
  request.set_kind(proto::CopyRequest::DIGESTS);
  request.set_begin(page_->get_page().range.begin);
  request.set_end(page_->get_page().range.end);
  request.set_version(version_);
  request.set_digest_seed(digest_seed_);
  request.add_buckets(0);
  context_.peers.send_request(peer_names_[peer_index], std::move(request),
                              bind_weakly(this, &ScrubPass::handle_digest, peer_index));
}

void ScrubPass::handle_digest(std::size_t peer_index, Result<proto::CopyReply>& reply) {
  if (!reply) return request_digest(peer_index + 1);
  if (reply->end() < page_->get_page().range.end) {
    RowPage page = page_->get_page();
    page.truncate_range(reply->end());
    page_ = std::make_unique<PageDigests>(std::move(page), digest_seed_);
    if (!peer_digests_.empty()) return request_digest(0);
  }
  peer_digests_.push_back(reply->digests(0));
  // A majority of the replicas is needed. The target of a move is none of them, and may have copied from a wrong one.
  if (2 * std::ranges::count(peer_digests_, page_->compute_digest(0, 0)) < std::ssize(peer_names_)) {
    return request_digest(peer_index + 1);
  }
  proto::ScrubCounts counts;
  counts.set_compared_bytes(page_->get_page().rows.size());
  add_counts(counts);
  finish_page(reply->end());
}

void ScrubPass::handle_unconfirmed_page() {
  KeyRange range = page_->get_page().range;
  proto::ScrubCounts counts;
  std::erase(peer_digests_, page_->compute_digest(0, 0));
  std::ranges::sort(peer_digests_);
  if (peer_digests_.empty()) {
    counts.set_skipped_range_count(peer_names_.empty() ? 0 : 1);
    if (const TopologyPtr topology = context_.state.view.get_value()->layout.topology) {
      range.end = get_shard_end(*topology, find_shard_index(*topology, range.begin));
    }
  } else if (std::ranges::adjacent_find(peer_digests_) != peer_digests_.end()) {
    count_probe("scrub_divergent_range");
    LOG_ERROR("the rows of {} at version {} differ from those on which two other replicas agree; replacing them",
              quote_range(range), version_);
    counts.set_divergent_range_count(1);
    add_counts(counts);
    context_.replace_range(range);
    // Only another comparison shows that the replacement took effect.
    return repeat_step(
        format_error(ErrorCode::corruption, "the rows of {} still differ after their repair", quote_range(range)));
  } else {
    count_probe("scrub_disputed_range");
    LOG_ERROR("the rows of {} at version {} differ between the replicas, and no two agree; keeping them",
              quote_range(range), version_);
    counts.set_disputed_range_count(1);
  }
  add_counts(counts);
  finish_page(range.end);
}

void ScrubPass::finish_page(const std::string& end) {
  ranges_.back().begin = end;
  if (end >= ranges_.back().end) ranges_.pop_back();
  page_.reset();
  // The pass has skipped the ranges whose damage a read or a compaction found first. Its report awaits their repair.
  const ShardViewPtr view = context_.state.view.get_value();
  if (ranges_.empty() && has_unfinished_repair(*view, context_.server_name)) {
    repair_deadline_ = context_.loop.get_time() + kRepairTimeout;
  }
  schedule_step();
}

void ScrubPass::add_counts(const proto::ScrubCounts& counts) {
  *report_.mutable_counts() = sum_scrub_counts(report_.counts(), counts);
  context_.state.scrub_counts.set_value(sum_scrub_counts(context_.state.scrub_counts.get_value(), counts));
}

// The rows are expected to be as large as the files.
void ScrubPass::schedule_step() {
  failure_count_ = 0;
  const std::uint64_t bytes = report_.counts().verified_file_bytes() + report_.counts().compared_bytes();
  const double progress = std::min(1.0, static_cast<double>(bytes) / static_cast<double>(2 * total_file_bytes_ + 1));
  const Instant time = start_time_ + std::chrono::duration_cast<Duration>(progress * duration_);
  timer_->start(std::max(Duration::zero(), time - context_.loop.get_time()));
}

}  // namespace tillerkv
