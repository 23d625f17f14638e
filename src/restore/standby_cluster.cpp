#include "restore/standby_cluster.h"

#include "protocol/restore_state.h"
#include "restore/skipped_ranges.h"
#include "restore/system_rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

using Restore = proto::AdminRequest::Restore;

constexpr Duration kPollInterval = 500ms;

Result<StandbyPosition> read_position_once(const client::RawClient& client) {
  Result<proto::CommitReply> reply = blocking::wait_for(client.send_commit(create_restore_request(Restore::QUERY)));
  RETURN_IF_ERROR(reply);
  StandbyPosition position{.state = decode_restore_state(reply->restore_state()),
                           .read_version = reply->known_point().version()};
  if (!position.state.is_complete) return position;

  Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client, get_standby_job_name()));
  RETURN_IF_ERROR(imports);
  for (const proto::KeyRange& range : imports->lost_ranges())
    position.lost_ranges.push_back({range.begin(), range.end()});
  if (position.state.is_standby && position.has_lost_system_rows()) return position;

  const KeyRange row_range{std::string(kStandbyCursorKey), get_successor_key(kStandbyCursorKey)};
  Result<proto::RangeReply> page = blocking::wait_for(client.read_page(position.read_version, row_range));
  RETURN_IF_ERROR(page);
  if (ByteReader row(page->rows()); row.read_string().empty()) {
    position.cursor.set_version(position.state.backup_version);
    position.cursor.set_max_session_end(position.state.session_sequence_floor);
  } else if (!position.cursor.ParseFromString(std::string(row.read_string()))) {
    return make_error(ErrorCode::corruption, "the row {} is no StandbyCursor", quote_key(kStandbyCursorKey));
  }

  const proto::ImportJob& job = imports->job();
  if (const Version version = get_source_version(job, position.state.backup_id);
      job.state() == proto::ImportJob::PUBLISHED && version >= position.cursor.version()) {
    position.cursor.set_version(version);
    remove_skipped_ranges(get_job_range(job), position.cursor);
  }
  return position;
}

// Returns why the standby cluster is not known to hold the archive through `archived_version`, or nothing.
std::string describe_lag(const StandbyPosition& position, std::optional<Version> archived_version) {
  if (!position.lost_ranges.empty()) {
    return fmt::format("the standby cluster has lost the range {}", quote_range(position.lost_ranges.front()));
  }
  if (const auto& ranges = position.cursor.skipped_ranges(); !ranges.empty()) {
    return fmt::format("the standby cluster lacks the imported range {}",
                       quote_range({ranges[0].begin(), ranges[0].end()}));
  }
  const Version version = position.cursor.version();
  if (archived_version && version >= *archived_version) return "";
  return fmt::format("the standby cluster is at version {}, and {}", version,
                     archived_version ? fmt::format("the archive at {} or later", *archived_version)
                                      : "no follower has reported the end of the archive since this command began");
}

// Waits until the cursor reaches an end of the archive that a follower has read after `start_version` was committed.
Result<StandbyPosition> wait_for_follower(const client::RawClient& client, Version start_version,
                                          const TransferOptions& options) {
  const Instant deadline = blocking::get_time() + options.request_timeout;
  std::optional<Version> archived_version;
  while (true) {
    blocking::sleep_for(kPollInterval);
    Result<StandbyPosition> position = read_standby_position(client);
    RETURN_IF_ERROR(position);
    if (!archived_version && position->cursor.report_version() >= start_version) {
      archived_version = position->cursor.archived_version();
    }
    const std::string lag = describe_lag(*position, archived_version);
    if (!position->state.is_standby || lag.empty()) return position;
    if (blocking::get_time() >= deadline) {
      return make_error(ErrorCode::timeout,
                        "{}. It was not promoted: let `restore --follow` catch up, or add --force to give up what it "
                        "lacks",
                        lag);
    }
    options.report_progress("waiting for the follower, which --force skips: " + lag);
  }
}

// Asks a follower that waits at a gap to replay the commits after it. Without progress for the timeout, no follower
// is running, and the promotion gives them up.
Result<StandbyPosition> cross_gap(const client::RawClient& client, StandbyPosition position,
                                  const TransferOptions& options) {
  const Version archived_version = position.cursor.archived_version();
  Instant deadline = blocking::get_time() + options.request_timeout;
  while (position.state.is_standby && position.cursor.is_at_gap() && blocking::get_time() < deadline) {
    const Version version = position.cursor.version();
    options.report_progress(fmt::format("waiting for the follower to replay the commits after version {}", version));
    proto::CommitRequest request = create_restore_request(Restore::REPLAY);
    *request.mutable_admin()->mutable_cursor_condition() = create_condition(position);
    (*request.mutable_admin()->mutable_restore()->mutable_cursor() = position.cursor).set_is_crossing_requested(true);
    // It fails if the cursor has moved, and the follower may overwrite it, so each round repeats it.
    std::ignore = blocking::wait_for(client.send_commit(std::move(request)));
    blocking::sleep_for(kPollInterval);
    Result<StandbyPosition> next = read_standby_position(client);
    RETURN_IF_ERROR(next);
    position = std::move(*next);
    if (version < archived_version && position.cursor.version() > version) {
      deadline = blocking::get_time() + options.request_timeout;
    }
  }
  return position;
}

}  // namespace

proto::CursorCondition create_condition(const StandbyPosition& position) {
  proto::CursorCondition condition;
  condition.set_cursor_version(position.cursor.version());
  condition.set_read_version(position.read_version);
  return condition;
}

std::string get_standby_job_name() { return derive_job_name(proto::ImportJob::STANDBY_LOAD); }

Result<StandbyPosition> read_standby_position(const client::RawClient& client) {
  const Instant deadline = blocking::get_time() + client.get_timeout();
  while (true) {
    Result<StandbyPosition> position = read_position_once(client);
    // A follower's refill of the system rows ends all earlier versions of the cursor.
    const bool has_version_ended = !position && position.error().code == ErrorCode::transaction_too_old;
    if (!has_version_ended || blocking::get_time() >= deadline) return position;
    blocking::sleep_for(kPollInterval);
  }
}

Result<StandbyPosition> promote_standby(const Database& database, bool is_forced, const TransferOptions& options) {
  const client::RawClient client(database, options.request_timeout);
  Result<StandbyPosition> position = read_standby_position(client);
  RETURN_IF_ERROR(position);
  if (!position->state.is_complete) {
    return make_error(ErrorCode::invalid_argument, "the cluster is not a standby cluster{}",
                      position->state.is_in_progress()
                          ? ": its first load is incomplete; run `restore --follow` until it has ended"
                          : "");
  }
  if (position->state.is_standby) {
    position =
        is_forced ? cross_gap(client, *position, options) : wait_for_follower(client, position->read_version, options);
  }
  RETURN_IF_ERROR(position);
  if (position->state.is_standby && position->has_lost_system_rows()) {
    return make_error(ErrorCode::range_lost,
                      "the standby cluster has lost its outcomes and sessions. It was not promoted: let "
                      "`restore --follow` load them again");
  }
  proto::CommitRequest request = create_restore_request(Restore::PROMOTE);
  // Its presence tells the leader that this command knows of skipped ranges.
  request.mutable_admin()->mutable_restore()->mutable_cursor();
  request.mutable_admin()->mutable_restore()->set_session_sequence_floor(
      SessionEndTracker(position->cursor.max_session_end()).draw_sequence_floor());
  RETURN_IF_ERROR(blocking::wait_for(client.send_commit(std::move(request))));
  RETURN_IF_ERROR(abort_outdated_job(database, {.job_name = get_standby_job_name()}, options.request_timeout));
  return read_standby_position(client);
}

}  // namespace tillerkv
