#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "leader/outcomes/scoped_reader.h"
#include "leader/pipeline/pending_request.h"
#include "leader/pipeline/resolver.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Reads the system rows of clients that the cache misses. A client's requests wait here until its rows are taken,
// so those rows cannot change in the meantime; other clients' requests proceed.
class ClientLoader {
 public:
  struct LoadedClient {
    std::string client_id;
    std::string row;  // Or its tombstone.
    Version write_version = 0;
    // Present if the overflow rows are read: for the first request, and for some of the following ones.
    std::optional<Resolver::LoadedOutcomes> outcomes;
    std::vector<PendingRequest> requests;
  };

  // `commit_point` is the leader's. `handle_loaded` announces that take_loaded_client has a result.
  ClientLoader(EventLoop& loop, RowReader& rows, Resolver& resolver, const CommitPoint& commit_point,
               std::function<void()> handle_loaded);

  // Takes `pending` and returns true if its client is being loaded.
  bool try_hold_request(PendingRequest& pending);
  void load_client(PendingRequest pending, const Resolver::MissingRows& missing);
  std::optional<LoadedClient> take_loaded_client();
  bool is_loading() const { return !clients_.empty(); }
  // A key whose read has timed out, until its client is loaded; empty if there is none.
  const std::string& get_unreadable_key() const { return unreadable_key_; }
  // Call when the commit point has advanced.
  void schedule_reads();

 private:
  void start_reads();
  void read_client_rows(std::vector<std::string> client_ids);
  void read_tombstones(std::vector<std::string> client_ids);
  void read_overflow_rows(const LoadedClient& client);
  // Reads the first row of each range, by sequence.
  void read_overflow_ranges(const std::string& client_id, std::map<std::uint64_t, KeyRange> ranges);
  void send_read(RowQuery query, RowReader::Callback callback);
  void schedule_retry(const std::string& client_id, const Result<RowSet>& rows, const std::string& key);
  void finish_client(const std::string& client_id);

  EventLoop& loop_;
  ScopedReader reader_;
  Resolver& resolver_;
  const CommitPoint& commit_point_;
  CommitPoint unchanged_point_;  // No client row that the cache misses has changed after it.
  Instant next_read_time_{};
  std::function<void()> handle_loaded_;
  absl::node_hash_map<std::string, LoadedClient> clients_;
  std::vector<std::string> unread_ids_;
  std::deque<std::string> loaded_ids_;
  std::unique_ptr<Timer> read_timer_;
  std::unique_ptr<Timer> retry_timer_;
  std::vector<std::string> failed_ids_;
  std::string unreadable_key_;
  std::string unreadable_client_id_;
};

}  // namespace tillerkv
