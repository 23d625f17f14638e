#pragma once

#include "checker/history/history.h"
#include "protocol/link.h"

namespace tillerkv::cli {

// Adds the records that one log replica reports as committed to a history, across the replica's restarts.
class LogObserver {
 public:
  LogObserver(EventLoop& loop, const std::string& address, checker::History& history);

 private:
  void request_records();
  Result<void> handle_message(proto::Message& message);

  checker::History& history_;
  Link link_;
  std::uint64_t last_index_ = 0;
  std::uint64_t consumed_bytes_ = 0;
};

}  // namespace tillerkv::cli
