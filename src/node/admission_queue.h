#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client.pb.h"
#include "common/time.h"
#include "protocol/channel_server.h"
#include "protocol/connection_budget.h"

namespace tillerkv {

// A request is stale once it has waited for its timeout divided by this. It is admitted if the backlog takes as long.
inline constexpr int kAdmissionTimeoutDivisor = 4;

// The first reads of transactions that wait, before they take a snapshot, for the commit backlog to shrink.
// They start in arrival order, except that stale ones yield to all others. Under overload a plain FIFO queue would
// start only the transactions that are about to expire. See journal/retry-storm.md.
class AdmissionQueue {
 public:
  struct Read {
    ChannelId channel_id;
    proto::ReadRequest request;
    Instant deadline;
  };
  // Whether a transaction may start, if the backlog before it may take this long.
  using Predicate = absl::FunctionRef<bool(Duration)>;

  static Duration get_max_delay(const proto::ReadRequest& request) {
    return Duration(std::chrono::milliseconds(request.timeout_ms())) / kAdmissionTimeoutDivisor;
  }

  std::size_t get_read_count() const { return reads_.size(); }
  std::size_t get_byte_count() const { return budget_.get_total().bytes; }
  bool has_fresh_read() const { return reads_.size() > stale_reads_.size(); }
  // Returns how long the read that starts next has waited; Duration::max() if only stale reads wait.
  Duration get_queue_delay(Instant now) const;

  // Returns the reads that exceed the ConnectionBudget: this one, or those that it has displaced.
  std::vector<Read> push_read(ChannelId channel_id, proto::ReadRequest request, Instant now);
  // Call until it returns nothing, before pop_admitted_read.
  std::optional<Read> pop_expired_read(Instant now);
  // Returns the next read if `can_start` accepts it, with its timeout_ms reduced by the time that it has waited.
  std::optional<Read> pop_admitted_read(Instant now, Predicate can_start);

 private:
  auto find_first_fresh_read() const { return reads_.upper_bound(last_stale_id_); }
  Read take_read(std::uint64_t id);

  std::map<std::uint64_t, Read> reads_;  // By ID, in arrival order.
  std::uint64_t last_id_ = 0;
  std::uint64_t last_stale_id_ = 0;
  std::set<std::pair<Instant, std::uint64_t>> stale_reads_;  // Deadlines and IDs.
  ConnectionBudget budget_{{.count = 65'536, .bytes = std::size_t{64} << 20}};
};

}  // namespace tillerkv
