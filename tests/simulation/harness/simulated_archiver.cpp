#include "tests/simulation/harness/simulated_archiver.h"

#include <random>

#include "checker/workload/recorder.h"
#include "client/feed/log_page.h"
#include "common/logging.h"
#include "common/test_hooks.h"
#include "import/job_client.h"
#include "protocol/rows.h"

namespace tillerkv::simulation {

Version SimulatedArchiver::get_last_version() const {
  return writer_->inspect_manifest(&ArchiveManifest::get_state).last_version();
}

Future<std::string> SimulatedArchiver::read_rows(KeyRange range, Version version) {
  for (std::string rows;;) {
    AWAIT_OR_RETURN(page, client_.read_page(version, range));
    rows += page.rows();
    if (!page.has_resume_key()) co_return rows;
    range.begin = page.resume_key();
  }
}

Future<void> SimulatedArchiver::copy_ranges(std::vector<KeyRange> ranges, std::optional<Version> version) {
  constexpr std::uint32_t kMaxFileRowCount = 100;
  for (KeyRange& range : ranges) {
    while (range.begin < range.end) {
      AWAIT_OR_RETURN(current_version, client_.confirm_version());
      proto::BackupFile file;
      file.set_version(version.value_or(current_version));
      AWAIT_OR_RETURN(page, client_.read_page(file.version(), range, kMaxFileRowCount));
      file.set_end(page.has_resume_key() ? page.resume_key() : range.end);
      for (ByteReader rows(page.rows()); page.row_count() == kMaxFileRowCount && !rows.is_at_end();
           rows.read_string()) {
        file.set_end(get_successor_key(rows.read_string()));
      }
      file.set_begin(std::exchange(range.begin, file.end()));
      CO_RETURN_IF_ERROR(writer_->add_row_file(file, page.rows()));
    }
  }
  co_return {};
}

Future<void> SimulatedArchiver::close_gap(proto::ArchiveGap gap) {
  const auto copy_missing_rows = [&](std::optional<Version> version) {
    const auto list_ranges = [&](const ArchiveManifest& manifest) {
      return list_missing_ranges(manifest, gap, version.value_or(UINT64_MAX));
    };
    return copy_ranges(writer_->inspect_manifest(list_ranges), version);
  };
  if (gap.is_import() && co_await copy_missing_rows(gap.copy_version())) {
    count_probe("archived_import");
    co_return writer_->publish_row_files();
  }
  CO_RETURN_IF_ERROR(co_await copy_missing_rows(std::nullopt));
  co_return writer_->publish_row_files(gap.copy_version());
}

Future<void> SimulatedArchiver::archive_log() {
  Result<client::LogPage> page = co_await client::read_log_page(client_, {.after_version = get_last_version()});
  if (!page && page.error().code == ErrorCode::transaction_too_old) {
    AWAIT_OR_RETURN(version, client_.confirm_version());
    co_return writer_->skip_log(version);
  }
  CO_RETURN_IF_ERROR(page);
  LogFileBuilder log;
  for (const LogRecordPtr& record : page->records) CO_RETURN_IF_ERROR(log.add_batch(convert_log_record(*record)));
  proto::ArchiveState times;
  times.set_last_time_ms(page->commit_time_ms);
  co_return writer_->append_log(std::move(log), page->version, times);
}

Future<void> SimulatedArchiver::run_step() {
  const bool is_last_step = is_stopping_;
  AWAIT_OR_RETURN(history, confirm_history(client_));
  const Version version = history.version;
  if (writer_) {
    HistoryGuard& guard = writer_->get_history_guard();
    CHECK(guard.accept_history(guard.get_point(), history).has_value());
  }
  if (!writer_ || loop_.draw_random() % 16 == 0) {
    writer_ = std::make_unique<ArchiveWriter>(*target_, policy_);
    CHECK(writer_->open_archive({.writer_id = 1}, [&] { return history; }) && writer_->remove_orphaned_files());
  }
  if (is_last_step || loop_.draw_random() % 4 == 0) {
    Result<std::string> rows = co_await read_rows(get_whole_key_space(), version);
    if (is_last_step) CO_RETURN_IF_ERROR(rows);
    if (rows) cluster_rows_[version] = std::move(*rows);
  }
  while (get_last_version() < version) CO_RETURN_IF_ERROR(co_await archive_log());
  const proto::ArchiveState state = writer_->inspect_manifest(&ArchiveManifest::get_state);
  for (const proto::ArchiveGap& gap : state.gaps()) {
    if (gap.end_version() == 0) CO_RETURN_IF_ERROR(co_await close_gap(gap));
  }
  const auto list_ranges = [&](const ArchiveManifest& manifest) { return list_stale_ranges(manifest, policy_); };
  CO_RETURN_IF_ERROR(co_await copy_ranges(writer_->inspect_manifest(list_ranges), std::nullopt));
  CHECK(writer_->publish_row_files() && writer_->merge_log());
  const std::vector<RestorableInterval> intervals = writer_->inspect_manifest(&ArchiveManifest::list_intervals);
  has_stopped_ = is_last_step && !intervals.empty() && intervals.back().min_version <= version &&
                 version <= intervals.back().max_version;
  co_return {};
}

void SimulatedArchiver::start_step() {
  if (!timer_) timer_ = loop_.create_timer([this] { start_step(); });
  run_step().then([this](const Result<void>& /*result*/) {
    stop_time_ = loop_.get_time().time_since_epoch().count();
    if (!has_stopped_) timer_->start(loop_.draw_jitter(50ms));
  });
}

Result<void> SimulatedArchiver::record_restores(checker::History& history) {
  auto reader = ArchiveReader::open_archive(target_);
  RETURN_IF_ERROR(reader);
  std::vector<Version> versions{cluster_rows_.rbegin()->first};
  std::mt19937_64 random(stop_time_);
  for (const auto& [min_version, max_version, min_time_ms, max_time_ms] : (*reader)->get_summary().intervals) {
    versions.insert(versions.end(), {min_version, max_version});
    for (const auto& [version, rows] : cluster_rows_) {
      if (min_version <= version && version <= max_version) versions.push_back(version);
    }
    for (int count = 0; count < 8; ++count)
      versions.push_back(min_version + random() % (max_version - min_version + 1));
  }
  for (const Version version : versions) {
    // The history lacks the writes of the queues, whose keys are the highest.
    checker::Operation read{.kind = checker::OperationKind::get_range,
                            .end = checker::WorkloadOptions().key_prefix + "~queue/"};
    std::string rows;
    RETURN_IF_ERROR(
        (*reader)->read_rows(get_whole_key_space(), version, [&](std::string_view key, std::string_view value) {
          append_row(rows, key, value);
          if (key < read.end) read.rows.emplace_back(key, value);
          return Result<void>();
        }));
    if (const auto expected = cluster_rows_.find(version);
        expected != cluster_rows_.end() && rows != expected->second) {
      return make_error(ErrorCode::corruption, "the archive differs from the cluster at version {}", version);
    }
    checker::Event event{.kind = checker::EventKind::leaderless_snapshot,
                         .outcome = checker::Outcome::succeeded,
                         .invocation = stop_time_,
                         .completion = stop_time_,
                         .snapshot_version = version,
                         .label = "restore"};
    event.operations.append_operation(read);
    history.events.push_back(std::move(event));
  }
  return {};
}

}  // namespace tillerkv::simulation
