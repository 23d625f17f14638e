#pragma once

#include <deque>
#include <map>
#include <optional>

#include "client/raw_client.h"
#include "protocol/import_jobs.h"
#include "protocol/staging_connections.h"

// RETURN_IF_ERROR for a coroutine.
#define CO_RETURN_IF_ERROR(expression)                              \
  do {                                                              \
    if (auto&& checked_result = (expression); !checked_result) {    \
      co_return std::unexpected(std::move(checked_result.error())); \
    }                                                               \
  } while (false)

namespace tillerkv {

namespace client {
class ClientCore;
}

// Yields the first error, once all `futures` have completed.
Future<void> wait_for_all(std::vector<Future<void>> futures);

// Yields the cluster's lost ranges, and the newest job named `job_name` if there is one.
Future<proto::ImportReply> query_imports(client::RawClient client, std::string job_name = "");

// Yields the ascending parts of `range` that are not lost.
Future<std::vector<KeyRange>> list_readable_ranges(client::RawClient client, KeyRange range);

// The requests of one import job, to the leader and to the table servers. It must outlive its futures. Except where
// stated, call it on the client's loop, where every future completes.
class JobClient {
 public:
  // `job` has the name, the range and the part count. `timeout` bounds each wait without progress.
  JobClient(const Database& database, proto::ImportJob job, Duration timeout,
            std::optional<proto::CursorCondition> cursor_condition = std::nullopt);

  // These two are callable from any thread. After close_client, every request fails, and any thread may destroy this.
  template <typename T>
  Future<T> run_on_loop(std::function<Future<T>()> start) {
    const Promise<T> promise;
    post_task([promise, start = std::move(start)](const Result<void>& status) {
      if (!status) return promise.set_result(std::unexpected(status.error()));
      start().then([promise](Result<T> result) { promise.set_result(std::move(result)); });
    });
    return promise.get_future();
  }
  Future<void> close_client();

  const client::RawClient& get_raw_client() const { return client_; }
  // The newest reply of the leader.
  const std::shared_ptr<const proto::ImportReply>& get_state() const { return state_; }
  // Later steps concern this job, and no longer the newest one with its name.
  void adopt_job(std::uint64_t job_id) { job_id_ = job_id; }
  // Sets the job of `request`, and updates the state.
  Future<void> send_step(proto::ImportRequest::Step step, proto::ImportRequest request = {});
  // Updates the state, unless it is recent. Fails if the job is aborted.
  Future<void> refresh_state();
  Result<void> check_job() const;

  // Sets the job and the server of `message`. An error names the server, which is reported as slow if its disk fails.
  Future<proto::StagingReply> send_staging_request(std::string server_name, std::shared_ptr<proto::Message> message);
  Future<void> report_slow_server(std::string server_name);
  // Each server has a few slots, and the client has a limit on all. `server_names` are ascending.
  Future<void> acquire_slots(std::vector<std::string> server_names);
  void release_slots(const std::vector<std::string>& server_names);

  Instant get_time() const;
  // Returns the end of the retries after the first error, `cause`.
  Instant compute_deadline(const Error& cause) const;
  // Fails with `cause` if that is permanent, and with `timeout` after `deadline`.
  Future<void> wait_for_retry(Error cause, Instant deadline, Duration delay);

 private:
  struct Slots {
    int used_count = 0;
    std::deque<Promise<void>> waiters;
  };

  void post_task(const std::function<void(const Result<void>&)>& task);
  Future<void> acquire_slot(Slots& slots, int max_count);
  void release_slot(Slots& slots);

  client::RawClient client_;
  std::shared_ptr<client::ClientCore> core_;
  proto::ImportJob job_;
  Duration timeout_;
  std::optional<proto::CursorCondition> cursor_condition_;
  std::uint64_t job_id_ = 0;
  std::shared_ptr<const proto::ImportReply> state_ = std::make_shared<proto::ImportReply>();
  std::uint64_t state_index_ = 0;  // Of the commit point that came with it.
  Instant refresh_time_;
  std::optional<StagingConnections> connections_;
  std::map<std::string, Slots> server_slots_;
  Slots client_slots_;
  bool is_closed_ = false;
};

}  // namespace tillerkv
