#include "backup/standby_cluster.h"

#include <thread>

#include "archive/timestamps.h"
#include "backup/system_rows.h"
#include "protocol/restore_state.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

// A follower that has not moved the cursor for this long has reached the end of the archive, or is not running.
constexpr Duration kIdleCursorTimeout = 2s;
constexpr Duration kCatchUpTimeout = 20s;
constexpr Duration kPollInterval = 100ms;

// Returns the position once the cursor is idle, or has passed the time of the call.
Result<StandbyPosition> wait_for_follower(const client::RawClient& client, const TransferOptions& options) {
  const std::uint64_t start_time_ms = get_unix_time_ms();
  const Instant start_time = std::chrono::steady_clock::now();
  Instant progress_time = start_time;
  for (Version version = 0;; std::this_thread::sleep_for(kPollInterval)) {
    Result<StandbyPosition> position = read_standby_position(client);
    if (!position || !position->state.is_standby || position->cursor.time_ms() >= start_time_ms) return position;
    const Instant now = std::chrono::steady_clock::now();
    if (std::exchange(version, position->cursor.version()) != position->cursor.version()) progress_time = now;
    if (now - progress_time >= kIdleCursorTimeout) return position;
    if (now - start_time >= kCatchUpTimeout) {
      options.report_progress("the follower is still replaying; the archive's later commits are not promoted");
      return position;
    }
  }
}

}  // namespace

std::string get_standby_job_name() { return derive_job_name("standby", {}); }

Result<StandbyPosition> read_standby_position(const client::RawClient& client) {
  Result<proto::CommitReply> reply = client.send_commit(create_restore_request(Restore::QUERY)).wait();
  RETURN_IF_ERROR(reply);
  StandbyPosition position{.state = decode_restore_state(reply->restore_state()),
                           .read_version = reply->known_point().version()};
  if (!position.state.is_complete) return position;

  const KeyRange row_range{std::string(kStandbyCursorKey), get_successor_key(kStandbyCursorKey)};
  Result<proto::RangeReply> page = client.read_page(position.read_version, row_range).wait();
  RETURN_IF_ERROR(page);
  if (ByteReader row(page->rows()); row.read_string().empty()) {
    position.cursor.set_version(position.state.backup_version);
    position.cursor.set_max_session_end(position.state.session_sequence_floor);
  } else if (!position.cursor.ParseFromString(std::string(row.read_string()))) {
    return make_error(ErrorCode::corruption, "the row {} is no StandbyCursor", quote_key(kStandbyCursorKey));
  }

  Result<proto::ImportReply> imports = query_imports(client, get_standby_job_name()).wait();
  RETURN_IF_ERROR(imports);
  if (const proto::ImportJob& job = imports->job(); job.state() == proto::ImportJob::PUBLISHED) {
    position.cursor.set_version(std::max(position.cursor.version(), job.parts(0).fingerprint()));
  }
  return position;
}

Result<proto::StandbyCursor> promote_standby(const Database& database, const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  Result<StandbyPosition> position = wait_for_follower(client, options);
  RETURN_IF_ERROR(position);
  if (!position->state.is_complete) {
    return make_error(ErrorCode::invalid_argument, "the cluster is not a standby cluster{}",
                      position->state.is_in_progress() ? ": " + position->state.make_refusal().message : "");
  }
  proto::CommitRequest request = create_restore_request(Restore::PROMOTE);
  request.mutable_admin()->mutable_restore()->set_session_sequence_floor(
      SessionEndTracker(position->cursor.max_session_end()).draw_sequence_floor());
  RETURN_IF_ERROR(client.send_commit(std::move(request)).wait());
  // No version is 0, so this frees the range of any import that the follower has begun.
  RETURN_IF_ERROR(
      abort_outdated_job(database, {.job_name = get_standby_job_name(), .fingerprint = 0}, options.request_timeout));
  position = read_standby_position(client);
  RETURN_IF_ERROR(position);
  return position->cursor;
}

}  // namespace tillerkv
