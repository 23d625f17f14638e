#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/connection/request_dispatcher.h"
#include "client/subscription/range_queue.h"

namespace tillerkv::client {

class ClientCore;

// Reads the rows of ranges through the ordinary read path: many ranges in one request, and few requests at a time.
class RangeLoader {
 public:
  class Listener {
   public:
    // Rows were appended to `range`. If `is_complete`, it now has all those of `version`.
    virtual void handle_loaded_rows(RangeState& range, Version version, bool is_complete) = 0;
    // `is_refused`: the servers could not serve the read, so its duration says nothing about the link.
    virtual void handle_load_failure(RangeState& range, bool is_refused) = 0;
    // Follows the other calls for one reply.
    virtual void handle_load_reply() = 0;

   protected:
    ~Listener() = default;
  };

  RangeLoader(ClientCore& core, const RangeTable& ranges, Listener& listener);

  // `range` has no rows. It is read at a version no lower than its base_version.
  void enqueue_range(const RangeState& range) { queue_.push_range(range); }
  bool has_work() const;
  void start_reads();

 private:
  struct Scan {
    AttemptId attempt_id;
    std::string next_key;
    std::uint32_t row_limit = 0;  // Of the next page. 0: none.
  };

  struct Read {
    std::vector<Scan> scans;
    std::uint64_t request_id = 0;
  };

  // The dispatcher would send them again to each new node.
  void cancel_abandoned_reads();
  // `version` is 0 for the first read of these scans.
  void send_read(std::vector<Scan> scans, Version version);
  void handle_response(std::vector<Scan>& scans, const Response& response);

  ClientCore& core_;
  const RangeTable& ranges_;
  Listener& listener_;
  RangeQueue queue_;
  std::map<std::uint64_t, Read> reads_;  // In flight, by number.
  std::uint64_t last_read_number_ = 0;
};

}  // namespace tillerkv::client
