#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "client/raw_client.h"
#include "import/failed_server_detector.h"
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

bool overlaps_lost_range(const proto::ImportReply& state, const KeyRange& range);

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
  const std::shared_ptr<const proto::ImportReply>& get_state() const { return leader_->reply; }
  // Later steps concern this job, and no longer the newest one with its name.
  void adopt_job(std::uint64_t job_id) { job_id_ = job_id; }
  // Sets the job of `request`, and updates the state.
  Future<void> send_step(proto::ImportRequest::Step step, proto::ImportRequest request = {});
  // Updates the state, unless it is recent.
  Future<void> refresh_state();
  // Like refresh_state for the adopted job, but in the background, so that no file waits for an election.
  void start_refresh();
  // Fails if the job is aborted, or if the leader has rejected a background step.
  Result<void> check_job() const;

  // Sets the job and the server of `message`. An error names the server, which is reported as slow if it keeps failing.
  Future<proto::StagingReply> send_staging_request(std::string server_name, std::shared_ptr<proto::Message> message);
  // Sends the report in the background. A client without a job name only reads, and sends none.
  void report_slow_server(const std::string& server_name);
  // Fails the pending and later staging requests and retries with the `error` of the first call, and yields it.
  Future<void> stop_staging(Error error);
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

  // The replies of background steps update it, and can outlast the client.
  struct LeaderState {
    std::shared_ptr<const proto::ImportReply> reply = std::make_shared<proto::ImportReply>();
    std::uint64_t index = 0;  // Of the commit point that came with `reply`.
    bool is_refreshing = false;
    std::optional<Error> refresh_error;
    std::set<std::string> reported_names;  // Of the reports of slow servers that have no reply yet.
  };

  // Returns whether the state is no longer recent, and then starts the next interval.
  bool start_refresh_interval();
  void post_task(const std::function<void(const Result<void>&)>& task);
  Future<void> acquire_slot(Slots& slots, int max_count);
  void release_slot(Slots& slots);

  client::RawClient client_;
  std::shared_ptr<client::ClientCore> core_;
  proto::ImportJob job_;
  Duration timeout_;
  std::optional<proto::CursorCondition> cursor_condition_;
  std::uint64_t job_id_ = 0;
  const std::shared_ptr<LeaderState> leader_ = std::make_shared<LeaderState>();
  Instant refresh_time_;
  std::optional<StagingConnections> connections_;
  FailedServerDetector failed_server_detector_;
  std::optional<Error> staging_error_;
  std::map<std::string, Slots> server_slots_;
  Slots client_slots_;
  bool is_closed_ = false;
};

}  // namespace tillerkv
