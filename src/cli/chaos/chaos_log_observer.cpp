#include "cli/chaos/chaos_log_observer.h"

#include "checker/workload/committed_record.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kIdleTimeout = 3s;
constexpr std::uint64_t kTailBytes = std::uint64_t{16} << 20;
// After a reconnect these records are read again, to detect a replica that has changed its committed log.
constexpr std::uint64_t kOverlapRecordCount = 256;

}  // namespace

LogObserver::LogObserver(EventLoop& loop, const std::string& address, checker::History& history)
    : history_(history),
      link_(loop, {.incarnation = loop.draw_random()}, address, Service::log, kIdleTimeout,
            {.handle_open = [this] { request_records(); },
             .handle_message = std::bind_front(&LogObserver::handle_message, this),
             .handle_close = [](const Error&) {}}) {}

void LogObserver::request_records() {
  consumed_bytes_ = 0;
  proto::Message message;
  message.mutable_follow_request()->set_next_index(last_index_ - std::min(last_index_, kOverlapRecordCount));
  message.mutable_follow_request()->set_tail_bytes(kTailBytes);
  link_.send_message(message);
}

Result<void> LogObserver::handle_message(proto::Message& message) {
  if (!message.has_follow_batch()) return reject_message(message);
  for (std::string& bytes : *message.mutable_follow_batch()->mutable_records()) {
    consumed_bytes_ += bytes.size();
    const Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    const RecordHeader& header = (*record)->get_header();
    history_.records.push_back(checker::describe_committed_record(link_.get_peer().name(), **record));
    last_index_ = std::max(last_index_, header.index);
  }
  proto::Message progress;
  progress.mutable_follow_progress()->set_consumed_bytes(consumed_bytes_);
  link_.send_message(progress);
  return {};
}

}  // namespace tillerkv::cli
