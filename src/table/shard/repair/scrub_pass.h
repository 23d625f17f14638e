#pragma once

#include "table/shard/repair/peer_client.h"
#include "table/shard/repair/row_page.h"
#include "table/shard/repair/store_worker.h"

namespace tillerkv {

// Verifies the checksums of this server's files, and then compares its rows with those of the other replicas, page by
// page. It repairs only this server, because every server scrubs itself. Runs on the apply loop.
class ScrubPass : public std::enable_shared_from_this<ScrubPass> {
 public:
  struct Context {
    EventLoop& loop;
    ShardState& state;
    PeerClient& peers;
    StoreWorker& worker;
    std::string server_name;
    // Two other replicas agree on other rows.
    std::function<void(const KeyRange&)> replace_range;
  };
  using Callback = std::function<void(const proto::ScrubReport&)>;

  // Spreads the work over `duration`. Calls `callback` once, after the repairs that the pass has started.
  ScrubPass(Context context, std::vector<KeyRange> ranges, Duration duration, Callback callback);

 private:
  void start_step();
  // Returns false if the step must be repeated later.
  bool wait_for_repairs();
  void handle_files(Result<std::vector<RowFile>>& files);
  void handle_verification(Result<void>& result);
  void read_next_page();
  void handle_page(std::uint64_t revocation_count, Result<std::unique_ptr<PageDigests>>& page);
  void request_digest(std::size_t peer_index);
  void handle_digest(std::size_t peer_index, Result<proto::CopyReply>& reply);
  void handle_unconfirmed_page();
  // Repeats the step that failed, once the store works.
  void repeat_step(const Error& error);
  // Continues at `end`.
  void finish_page(const std::string& end);
  void add_counts(const proto::ScrubCounts& counts);
  void schedule_step();

  Context context_;
  std::vector<KeyRange> ranges_;  // What remains. The last one is compared first.
  const Duration duration_;
  Callback callback_;
  const Instant start_time_ = context_.loop.get_time();
  std::optional<std::vector<RowFile>> files_;  // That remain.
  std::uint64_t total_file_bytes_ = 0;
  proto::ScrubReport report_;

  Version version_ = 0;
  std::uint64_t digest_seed_ = 0;
  std::unique_ptr<PageDigests> page_;
  std::vector<std::string> peer_names_;
  std::vector<std::uint64_t> peer_digests_;

  std::optional<Instant> repair_deadline_;  // Set while the pass waits for the store or a repair.
  int failure_count_ = 0;                   // Of the current step.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
