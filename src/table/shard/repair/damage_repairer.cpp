#include "table/shard/repair/damage_repairer.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kFlushPollInterval = 20ms;
constexpr Duration kProbeRetryDelay = 1s;
constexpr int kMaxRepetitionCount = 3;

Result<FileDamage> identify_damage(RowStore& store) {
  const std::optional<Error> error = store.get_damage();
  Result<FileDamage> damage = store.locate_damage();
  if (damage && damage->file_name.empty() && error) damage->error_message = error->message;
  return damage;
}

}  // namespace

DamageRepairer::DamageRepairer(EventLoop& loop, StoreWorker& worker, ShardState& state,
                               const ReplicaDiscovery& directory, PeerClient& peers, RangeCopier& copier,
                               Handlers handlers)
    : loop_(loop),
      worker_(worker),
      state_(state),
      directory_(directory),
      peers_(peers),
      copier_(copier),
      handlers_(std::move(handlers)),
      timer_(loop.create_timer([this] { advance_repair(); })),
      probe_timer_(loop.create_timer([this] { start_probing(); })) {}

void DamageRepairer::start_repair() {
  if (phase_ != Phase::idle && phase_ != Phase::unconfined) return;
  phase_ = Phase::locating;
  worker_.post_work([](RowStore& store) { return identify_damage(store); },
                    std::bind_front(&DamageRepairer::handle_location, this));
}

void DamageRepairer::set_writer(ShardWriter* writer) {
  writer_ = writer;
  if (phase_ == Phase::flushing) phase_ = Phase::probed;
  if (writer && (phase_ == Phase::reopening || phase_ == Phase::unconfined)) finish_repair();
}

void DamageRepairer::handle_location(Result<FileDamage>& damage) {
  // The store was reopened meanwhile.
  if (!damage && damage.error().code == ErrorCode::unavailable) return finish_repair();
  const bool is_repeated = damage && *damage == damage_;
  repetition_count_ = is_repeated ? repetition_count_ + 1 : 0;
  if (repetition_count_ > kMaxRepetitionCount) {
    damage = make_error(ErrorCode::corruption, "it has outlasted {} repairs", repetition_count_);
  }
  if (!damage) {
    LOG_WARNING("the damage of the row store is not confined to key ranges: {}", damage.error().message);
    phase_ = Phase::unconfined;
    return;
  }
  damage_ = std::move(*damage);
  phase_ = Phase::probing;
  start_probing();
}

void DamageRepairer::start_probing() {
  const ShardViewPtr view = state_.view.get_value();
  if (phase_ == Phase::lacks_source && view->store && !view->store->get_damage()) return finish_repair();
  // No probe of another replica can rely on these rows from now on, so no two replicas erase them relying on each
  // other.
  state_.damaged_ranges.set_value(damage_.ranges);
  unprobed_ranges_.clear();
  for (const KeyRange& range : damage_.ranges) {
    AvailableRanges assigned;
    assigned.add_range(range, {}, /*merge_begin=*/"");
    if (const TopologyPtr& topology = view->layout.topology) {
      assigned.retain_ranges(get_assigned_ranges(*topology, directory_.get_identity().name));
    }
    std::ranges::move(assigned.get_ranges(), std::back_inserter(unprobed_ranges_));
  }
  probe_next_range();
}

void DamageRepairer::probe_next_range() {
  if (unprobed_ranges_.empty()) {
    phase_ = Phase::probed;
    return advance_repair();
  }
  probe_sources(peers_.list_sources(unprobed_ranges_.back().begin),
                format_error(ErrorCode::unavailable, "the shard has no other replica"));
}

void DamageRepairer::probe_sources(std::vector<std::string> sources, const Error& last_error) {
  const KeyRange& range = unprobed_ranges_.back();
  if (sources.empty()) {
    if (std::exchange(phase_, Phase::lacks_source) != Phase::lacks_source) {
      LOG_WARNING("no other replica can replace the damaged rows of {}: {}", quote_range(range), last_error.message);
    }
    // Another replica may need the readable rows for its repair. The jitter separates the probes of the two.
    state_.damaged_ranges.set_value({});
    return probe_timer_->start(kProbeRetryDelay / 2 + loop_.draw_jitter(kProbeRetryDelay));
  }
  const std::string name = sources.front();
  sources.erase(sources.begin());
  const auto handle_digests = [this, sources](Result<proto::CopyReply>& reply) {
    if (!reply) return probe_sources(sources, reply.error());
    unprobed_ranges_.back().begin = reply->end();
    if (reply->end() == unprobed_ranges_.back().end) unprobed_ranges_.pop_back();
    probe_next_range();
  };
  proto::CopyRequest request;
  request.set_kind(proto::CopyRequest::VERSION);
  request.set_begin(range.begin);
  request.set_end(range.end);
  // A store that damage has stopped accepts a source that is not behind it: other damage may have stopped that too.
  request.set_version(
      std::max(writer_ ? directory_.get_commit_point().version : 0, state_.applied_point.load_point().version));
  peers_.send_request(name, request, [=, this](Result<proto::CopyReply>& reply) mutable {
    if (!reply) return handle_digests(reply);
    request.set_kind(proto::CopyRequest::DIGESTS);
    request.set_version(reply->version());
    request.set_digest_seed(loop_.draw_random());
    request.set_needs_intact_files(true);
    peers_.send_request(name, request, handle_digests);
  });
}

void DamageRepairer::advance_repair() {
  if (phase_ == Phase::probed && writer_) erase_ranges();
  if (phase_ != Phase::flushing) return;
  const std::string metadata = state_.view.get_value()->store->get_durable_metadata();
  if (decode_position(metadata).value_or(ShardPosition{}).copy_sequence >= copy_sequence_) return remove_damage();
  handlers_.request_flush();
  timer_->start(kFlushPollInterval);
}

void DamageRepairer::erase_ranges() {
  // The store was erased meanwhile.
  if (!writer_->get_layout().topology) return finish_repair();
  copier_.set_paused(true);
  for (const KeyRange& range : damage_.ranges) {
    LOG_WARNING("replacing the damaged rows of {} with those of another replica", quote_range(range));
    if (const Result<void> result = writer_->erase_range(range); !result) {
      return handlers_.handle_write_error(result.error());
    }
  }
  copy_sequence_ = writer_->get_position().copy_sequence;
  phase_ = Phase::flushing;
}

void DamageRepairer::remove_damage() {
  phase_ = Phase::removing;
  worker_.post_work([damage = damage_](RowStore& store) { return store.remove_damage(damage); },
                    [this](const Result<void>& result) {
                      if (result) {
                        count_probe("damaged_range_removed");
                        proto::ScrubCounts counts = state_.scrub_counts.get_value();
                        counts.set_damaged_file_count(counts.damaged_file_count() + 1);
                        state_.scrub_counts.set_value(counts);
                      } else {
                        LOG_WARNING("cannot remove the damage of the row store: {}", result.error().message);
                      }
                      phase_ = Phase::reopening;
                      if (writer_) handlers_.reopen_store();
                    });
}

void DamageRepairer::finish_repair() {
  phase_ = Phase::idle;
  state_.damaged_ranges.set_value({});
  copier_.set_paused(false);
}

}  // namespace tillerkv
