#include "table/log/log_scrubber.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A periodic pass reads this much in each tick.
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
// A restart forgets the damage that has not been repaired.
constexpr Duration kFirstPassDelay = 1min;
constexpr Duration kPassInterval = 24h;
constexpr Duration kRepairRetryDelay = 5s;
constexpr Duration kIdleTimeout = 3s;

}  // namespace

LogScrubber::LogScrubber(EventLoop& loop, const Identity& identity, const LogIndex& index, LogDisk& disk,
                         LogPublisher& publisher, const std::uint64_t& durable_commit_index, Handlers handlers)
    : loop_(loop),
      identity_(identity),
      index_(index),
      disk_(disk),
      publisher_(publisher),
      durable_commit_index_(durable_commit_index),
      handlers_(std::move(handlers)),
      next_pass_time_(loop.get_time() + kFirstPassDelay) {}

void LogScrubber::start_scrub(Callback callback) {
  next_pass_callbacks_.push_back(std::move(callback));
  verify_next_records();
}

void LogScrubber::handle_tick() {
  if (publisher_.get_unreadable_index() > index_.get_base().index) record_damage(publisher_.get_unreadable_index());
  if (!handlers_.find_member_topology()) damaged_indexes_.clear();
  verify_next_records();
  if (!repair_ && loop_.get_time() >= next_repair_time_) start_repair();
}

void LogScrubber::verify_next_records() {
  if (is_reading_) return;
  const bool is_pass_due = unverified_range_.last == 0 && loop_.get_time() >= next_pass_time_;
  // A requested pass replaces a periodic one.
  if (is_pass_due || (callbacks_.empty() && !next_pass_callbacks_.empty())) {
    callbacks_.swap(next_pass_callbacks_);
    counts_.Clear();
    counted_indexes_.clear();
    unverified_range_ = {kGenesisPoint.index, durable_commit_index_};
    if (durable_commit_index_ == 0 || !handlers_.find_member_topology()) return verify_files();
  }
  if (unverified_range_.last == 0) return;
  is_reading_ = true;
  disk_.verify_records(unverified_range_.first, kChunkBytes, std::bind_front(&LogScrubber::handle_verification, this));
}

void LogScrubber::handle_verification(const LogStorage::Verification& verification) {
  is_reading_ = false;
  counts_.set_verified_bytes(counts_.verified_bytes() + verification.verified_bytes);
  if (verification.is_damaged) count_damage(verification.last_index);
  unverified_range_.first = verification.last_index + 1;
  if (verification.last_index == 0 || verification.last_index >= unverified_range_.last) return verify_files();
  if (!callbacks_.empty() || !next_pass_callbacks_.empty()) verify_next_records();
}

void LogScrubber::verify_files() {
  is_reading_ = true;
  disk_.verify_files([this](const Result<LogStorage::FileVerification>& verification) {
    is_reading_ = false;
    if (verification) {
      const std::uint64_t count = verification->replaced_manifest_count;
      if (count > 0) LOG_ERROR("replaced {} damaged copies of the log manifest", count);
      counts_.set_damaged_segment_count(counts_.damaged_segment_count() + count);
      for (const std::uint64_t index : verification->damaged_indexes) count_damage(index);
    } else {
      LOG_WARNING("cannot verify the files of the log: {}", verification.error().message);
      counts_.set_error(verification.error().message);
    }
    finish_pass();
    if (!next_pass_callbacks_.empty()) verify_next_records();
  });
}

void LogScrubber::count_damage(std::uint64_t index) {
  const std::optional<IndexRange> segment = disk_.find_segment_records(index);
  if (!segment || !handlers_.find_member_topology() || !counted_indexes_.insert(segment->first).second) return;
  counts_.set_damaged_segment_count(counts_.damaged_segment_count() + 1);
  record_damage(index);
}

void LogScrubber::finish_pass() {
  unverified_range_ = {};
  next_pass_time_ = loop_.get_time() + (counts_.error().empty() ? kPassInterval : kFirstPassDelay);
  for (const Callback& callback : std::exchange(callbacks_, {})) callback(counts_);
}

void LogScrubber::record_damage(std::uint64_t index) {
  const std::optional<IndexRange> segment = disk_.find_segment_records(index);
  if (segment && handlers_.find_member_topology() && damaged_indexes_.insert(segment->first).second) {
    LOG_ERROR("the log segment with records {} to {} is damaged", segment->first, segment->last);
  }
}

void LogScrubber::start_repair() {
  std::erase_if(damaged_indexes_, [this](std::uint64_t index) { return !disk_.find_segment_records(index); });
  if (damaged_indexes_.empty()) return;
  // In rotation, so that a segment without an intact copy delays no other.
  const auto next = damaged_indexes_.upper_bound(last_repair_index_);
  last_repair_index_ = next == damaged_indexes_.end() ? *damaged_indexes_.begin() : *next;
  repair_ = Repair{};
  disk_.close_segment(last_repair_index_, [this](const Result<void>& result) {
    if (!result) return finish_repair(result);
    const std::optional<IndexRange> segment = disk_.find_rewrite_range(last_repair_index_);
    if (!segment) return finish_repair({});
    if (segment->last > durable_commit_index_) {
      return finish_repair(make_error(ErrorCode::unavailable, "record {} is not committed", segment->last));
    }
    repair_->segment = *segment;
    repair_->next_index = segment->first;
    load_next_records();
  });
}

void LogScrubber::load_next_records() {
  if (repair_->next_index <= index_.get_base().index) {
    repair_->next_index = index_.get_base().index + 1;
    repair_->records.clear();
  }
  if (repair_->next_index > repair_->segment.last) {
    return disk_.rewrite_segment(repair_->segment, std::move(repair_->records),
                                 std::bind_front(&LogScrubber::finish_repair, this));
  }
  publisher_.load_records(repair_->next_index, repair_->segment.last, [this](std::span<const LogRecordPtr> records) {
    if (!records.empty()) return add_records(records);
    repair_->source_addresses.clear();
    if (const TopologyPtr topology = handlers_.find_member_topology()) {
      for (const std::string& name : topology->log_members()) {
        if (name != identity_.name) repair_->source_addresses.push_back(find_server(*topology, name)->address());
      }
    }
    repair_->is_trimmed_everywhere = !repair_->source_addresses.empty();
    fetch_from_next_source();
  });
}

void LogScrubber::add_records(std::span<const LogRecordPtr> records) {
  repair_->records.insert(repair_->records.end(), records.begin(), records.end());
  repair_->next_index += records.size();
  load_next_records();
}

void LogScrubber::fetch_from_next_source() {
  if (repair_->source_addresses.empty()) {
    if (repair_->is_trimmed_everywhere) handlers_.handle_trimmed_record(repair_->next_index);
    if (repair_->next_index <= index_.get_base().index) return load_next_records();
    return finish_repair(
        make_error(ErrorCode::unavailable, "no other log member has returned record {}", repair_->next_index));
  }
  repair_->channel = std::make_unique<Channel>(
      loop_, loop_.connect(repair_->source_addresses.back(), Service::log), identity_, kIdleTimeout, Role::server,
      Channel::Handlers{.handle_message = std::bind_front(&LogScrubber::handle_fetch_reply, this),
                        .handle_close = [this](const Error&) {
                          repair_->is_trimmed_everywhere = false;
                          fetch_from_next_source();
                        }});
  repair_->source_addresses.pop_back();
  proto::Message message;
  message.mutable_fetch_request()->set_first_index(repair_->next_index);
  repair_->channel->send_message(message);
}

Result<void> LogScrubber::handle_fetch_reply(proto::Message& message) {
  if (!message.has_fetch_reply()) return reject_message(message);
  std::vector<LogRecordPtr> records;
  for (std::string& bytes : *message.mutable_fetch_reply()->mutable_records()) {
    Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    // Two logs that hold a record with the same position hold the same record.
    const RecordHeader& header = (*record)->get_header();
    if (header.index != repair_->next_index + records.size() || header.index > repair_->segment.last ||
        !index_.contains_position(header.epoch, header.index)) {
      break;
    }
    records.push_back(std::move(*record));
  }
  repair_->is_trimmed_everywhere &= message.fetch_reply().has_base();
  repair_->channel.reset();
  records.empty() ? fetch_from_next_source() : add_records(records);
  return {};
}

void LogScrubber::finish_repair(const Result<void>& result) {
  const IndexRange segment = repair_->segment;
  repair_.reset();
  if (!result) {
    LOG_WARNING("cannot repair the log segment with record {} yet: {}", last_repair_index_, result.error().message);
    next_repair_time_ = loop_.get_time() + kRepairRetryDelay;
    return;
  }
  count_probe("log_segment_repaired");
  LOG_INFO("repaired the log segment with record {}", last_repair_index_);
  damaged_indexes_.erase(last_repair_index_);
  publisher_.clear_unreadable_index(segment);
}

}  // namespace tillerkv
