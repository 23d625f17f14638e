#include "table/client/quorum_log_reader.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {

void QuorumLogReader::follow_log(Listener& listener, std::uint64_t next_index, std::size_t tail_bytes) {
  // A standby connects to the shard replicas before its takeover needs them.
  rows_.open_router();
  listener_ = &listener;
  tail_.reset();
  next_index_ = next_index;
  follower_ = std::make_unique<LogFollower>(
      loop_, discovery_,
      LogFollower::Options{.next_index = next_index, .tail_bytes = tail_bytes, .omits_user_values = true},
      LogFollower::Handlers{.handle_gap = std::bind_front(&QuorumLogReader::handle_gap, this),
                            .handle_records = std::bind_front(&QuorumLogReader::handle_records, this)});
  handle_change_();
}

void QuorumLogReader::stop_following() {
  follower_.reset();
  tail_.reset();
  handle_change_();
}

void QuorumLogReader::add_commit_hint(const CommitPoint& point) {
  if (follower_) follower_->add_commit_hint(point);
}

void QuorumLogReader::handle_gap(const proto::LogBase& base) {
  tail_.reset();
  next_index_ = base.point().index() + 1;
  listener_->handle_log_gap(get_base_header(base));
}

void QuorumLogReader::handle_records(std::span<const LogRecordPtr> records) {
  CHECK_EQ(records.front()->get_header().index, next_index_);
  next_index_ = records.back()->get_header().index + 1;
  discovery_.merge_point(records.back()->get_header().get_point());
  listener_->handle_log_records(records, /*is_committed=*/true);
}

void QuorumLogReader::start_tail_fetch(bool should_prefetch) {
  if (!follower_ || next_index_ == 0) return;
  tail_.emplace(loop_, discovery_, next_index_);
  if (should_prefetch) tail_->prefetch_records();
}

Result<void> QuorumLogReader::handle_fetch_reply(proto::FetchReply& reply) {
  return tail_ ? tail_->handle_reply(reply) : Result<void>();
}

void QuorumLogReader::adopt_tail(const ElectionResult& election) {
  // The `epoch_start` of a recovery has a topology, which deliver_tail omits.
  if (election.is_recovery()) tail_.reset();
  if (tail_) tail_->adopt_log(election.adopted_name, election.voters.at(election.adopted_name));
}

std::span<const LogRecordPtr> QuorumLogReader::get_adopted_tail() const {
  return tail_ && tail_->is_complete() ? tail_->get_records() : std::span<const LogRecordPtr>();
}

void QuorumLogReader::deliver_tail(RecordHeader epoch_start) {
  if (!tail_ || !tail_->is_complete() || next_index_ > epoch_start.index) return;
  count_probe("adopted_tail_replayed");
  std::vector<LogRecordPtr> records = tail_->get_records();
  std::erase_if(records, [this](const LogRecordPtr& record) { return record->get_header().index < next_index_; });
  records.push_back(LogRecord::create(epoch_start, "", nullptr));
  stop_following();
  listener_->handle_log_records(records, /*is_committed=*/false);
}

}  // namespace tillerkv
