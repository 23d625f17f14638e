#include "archive/writer/log_receiver.h"

#include "archive/timestamps.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxBufferBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxSampleCount = 1024;

void append_sample(std::deque<ClockSample>& samples, const ClockSample& sample) {
  if (samples.size() == kMaxSampleCount) samples.pop_back();
  samples.push_back(sample);
}

}  // namespace

LogReceiver::LogReceiver(Database database, const TransferOptions& options, ArchiveWriter& writer)
    : database_(std::move(database)),
      options_(options),
      client_(database_, options.request_timeout),
      writer_(writer),
      last_version_(writer.inspect_manifest(&ArchiveManifest::get_state).last_version()),
      times_(writer.inspect_manifest(&ArchiveManifest::get_state)) {}

bool LogReceiver::needs_flush() {
  const std::lock_guard lock(mutex_);
  return buffer_.get_byte_count() >= kMaxBufferBytes || skipped_version_ != 0 || !buffer_result_;
}

Result<bool> LogReceiver::check_page_history(const client::LogPage& page, std::uint64_t connection_count) {
  HistoryGuard& guard = writer_.get_history_guard();
  const RecordHeader last = page.records.empty() ? RecordHeader() : page.records.back()->get_header();
  const auto has_same_connection = [&] { return database_.get_statistics().connection_count == connection_count; };
  if (has_same_connection() && connection_count == confirmed_connection_count_ &&
      guard.accept_record(last.epoch, last.last_version) && guard.get_point().version >= page.version) {
    return true;
  }
  RETURN_IF_ERROR(sample_version());
  return has_same_connection() && guard.accept_record(last.epoch, page.version);
}

Result<bool> LogReceiver::receive_page() {
  if (needs_flush()) return false;
  std::unique_lock lock(mutex_);
  const client::LogQuery query{.after_version = last_version_};
  lock.unlock();
  const std::uint64_t connection_count = database_.get_statistics().connection_count;
  Result<client::LogPage> page = blocking::wait_for(client::read_log_page(client_, query));
  if (!page && page.error().code == ErrorCode::transaction_too_old) {
    Result<ClusterHistory> history = writer_.get_history_guard().confirm_history(client_);
    RETURN_IF_ERROR(history);
    lock.lock();
    skipped_version_ = history->version;
    return false;
  }
  RETURN_IF_ERROR(page);
  const Result<bool> is_confirmed = check_page_history(*page, connection_count);
  RETURN_IF_ERROR(is_confirmed);
  if (!*is_confirmed) return true;
  const Instant now = blocking::get_time();
  lock.lock();
  for (const LogRecordPtr& record : page->records) {
    if (buffer_result_) buffer_result_ = buffer_.add_batch(convert_log_record(*record));
    times_.add_record(record->get_header(), now);
  }
  last_version_ = page->version;
  return true;
}

Result<void> LogReceiver::sample_version() {
  const std::lock_guard sample_lock(sample_mutex_);
  const std::uint64_t connection_count = database_.get_statistics().connection_count;
  const Instant start_time = blocking::get_time();
  Result<ClusterHistory> history = writer_.get_history_guard().confirm_history(client_);
  RETURN_IF_ERROR(history);
  std::unique_lock lock(mutex_);
  const ClockSample sample{.version = history->version,
                           .clock_time_ms = history->get_clock_time_ms(),
                           .commit_time_ms = history->description.commit_time_ms(),
                           .writer_time_ms = blocking::get_unix_time_ms(),
                           .start_time = start_time,
                           .end_time = blocking::get_time()};
  const bool has_clock_failed = times_.check_sample(sample);
  append_sample(samples_, sample);
  lock.unlock();
  confirmed_connection_count_ = connection_count;
  if (has_clock_failed) {
    options_.report_progress(fmt::format(
        "a clock has stepped or is wrong, so --time refuses the affected times: the cluster has {}, its last commit "
        "{}, "
        "and this machine {}",
        format_time(sample.clock_time_ms), format_time(sample.commit_time_ms), format_time(sample.writer_time_ms)));
  }
  return {};
}

Result<std::optional<LogInterval>> LogReceiver::flush_buffer() {
  std::unique_lock lock(mutex_);
  if (!buffer_result_) return std::unexpected(buffer_result_.error());
  for (; !samples_.empty() && samples_.front().version <= last_version_; samples_.pop_front()) {
    times_.complete_sample(samples_.front());
    append_sample(flushed_samples_, samples_.front());
  }
  LogFileBuilder log = std::exchange(buffer_, {});
  const LogInterval skipped{last_version_, skipped_version_};
  const proto::ArchiveState times = times_.advance_state();
  lock.unlock();
  RETURN_IF_ERROR(writer_.append_log(std::move(log), skipped.after_version, times));
  if (skipped.last_version == 0) return std::nullopt;
  RETURN_IF_ERROR(writer_.skip_log(skipped.last_version));
  lock.lock();
  last_version_ = std::exchange(skipped_version_, 0);
  return skipped;
}

std::optional<Instant> LogReceiver::take_completion_time(Version version) {
  std::optional<Instant> time;
  for (; !flushed_samples_.empty() && flushed_samples_.front().version <= version; flushed_samples_.pop_front()) {
    time = flushed_samples_.front().start_time;
  }
  return time;
}

}  // namespace tillerkv
