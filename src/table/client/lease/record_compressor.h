#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "protocol/borrowed_strings.h"
#include "protocol/log_record.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Compresses the large records of one writer's log for the links to the log replicas, on another thread. A record that
// it has not compressed is sent as it is. See journal/log-compression.md.
class RecordCompressor {
 public:
  // `handle_progress` is called on `loop` when a record is no longer pending.
  RecordCompressor(EventLoop& loop, EventLoop& worker_loop, std::size_t min_record_bytes,
                   std::function<void()> handle_progress)
      : loop_(loop),
        worker_loop_(worker_loop),
        min_record_bytes_(min_record_bytes),
        handle_progress_(std::move(handle_progress)) {}

  // Starts to compress `record` if that is likely to pay. Requires cluster version 5.
  void submit_record(const LogRecordPtr& record);
  // Whether a record has been compressed within the last second.
  bool is_effective() const { return success_time_ && loop_.get_time() - *success_time_ < 1s; }
  // Whether the sender should wait for record `index`.
  bool is_pending(std::uint64_t index) const;
  // Adds the record's compressed block to `records`, which belongs to `request`, or else `bytes`, which are its own.
  // The block stays valid until control returns to the loop.
  void add_to_request(std::uint64_t index, const std::string& bytes, BorrowedStrings& records,
                      proto::AppendRequest& request) const;

 private:
  void handle_block(std::uint64_t index, std::size_t record_bytes, std::string block);

  EventLoop& loop_;
  EventLoop& worker_loop_;
  std::size_t min_record_bytes_;
  std::function<void()> handle_progress_;
  std::map<std::uint64_t, std::string> blocks_;  // By index. Empty while the record is pending.
  std::deque<std::uint64_t> completed_indexes_;  // The oldest block first.
  std::size_t pending_bytes_ = 0;
  std::size_t block_bytes_ = 0;
  Instant resume_time_ = loop_.get_time();  // After an incompressible record.
  std::optional<Instant> success_time_;
  std::shared_ptr<RecordCompressor*> self_ = std::make_shared<RecordCompressor*>(this);
};

}  // namespace tillerkv
