#include "table/client/lease/tail_fetcher.h"

#include <ranges>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Each reply holds about 1 MiB and takes a round trip. The follower streams a longer tail sooner.
constexpr int kMaxRequestCount = 4;

// Two logs that hold a record with the same position hold the same record.
bool contains_record(const proto::LogStatus& status, const RecordHeader& header) {
  if (header.index > status.last_index()) return false;
  for (const proto::EpochSpan& span : std::views::reverse(status.epochs())) {
    if (span.first_index() <= header.index) return span.epoch() == header.epoch;
  }
  return false;
}

}  // namespace

TailFetcher::TailFetcher(EventLoop& loop, const ReplicaDiscovery& discovery, std::uint64_t first_index)
    : discovery_(discovery), first_index_(first_index), request_id_(loop.draw_random() >> 1) {}

void TailFetcher::prefetch_records() {
  const ReplicaDiscovery::Replica* source = nullptr;
  for (const auto& [address, replica] : discovery_.get_replicas()) {
    if (!replica.notice.is_vacant() || !discovery_.is_log_member(replica)) continue;
    if (!source || replica.notice.last_index() > source->notice.last_index()) source = &replica;
  }
  if (source && source->notice.last_index() >= first_index_) request_records(source->name);
}

void TailFetcher::request_records(const std::string& name) {
  source_name_ = name;
  ++request_count_;
  proto::Message message;
  message.mutable_fetch_request()->set_request_id(++request_id_);
  message.mutable_fetch_request()->set_first_index(get_next_index());
  discovery_.send_message(name, message);
}

void TailFetcher::adopt_log(const std::string& name, const proto::LogStatus& status) {
  if (adopted_) return;
  adopted_name_ = name;
  adopted_ = status;
  continue_adoption();
}

Result<void> TailFetcher::handle_reply(proto::FetchReply& reply) {
  if (reply.request_id() != request_id_ || std::exchange(source_name_, {}).empty()) return {};
  for (std::string& bytes : *reply.mutable_records()) {
    Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    if ((*record)->get_header().index != get_next_index()) break;
    records_.push_back(std::move(*record));
  }
  if (adopted_) continue_adoption();
  return {};
}

void TailFetcher::continue_adoption() {
  const auto foreign = std::ranges::find_if(
      records_, [this](const LogRecordPtr& record) { return !contains_record(*adopted_, record->get_header()); });
  if (foreign != records_.end()) count_probe("fetched_tail_not_adopted");
  records_.erase(foreign, records_.end());
  if (get_next_index() > adopted_->last_index() || source_name_ == adopted_name_) return;
  if (request_count_ < kMaxRequestCount) request_records(adopted_name_);
}

}  // namespace tillerkv
