#include "archive/writer/log_receiver.h"

#include "archive/timestamps.h"
#include "client/feed/log_page.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxBufferBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxSampleCount = 1024;

}  // namespace

LogReceiver::LogReceiver(client::RawClient client, ArchiveWriter& writer)
    : client_(std::move(client)), writer_(writer) {
  const proto::ArchiveState state = writer.inspect_manifest(&ArchiveManifest::get_state);
  last_version_ = state.last_version();
  last_time_ms_ = std::min(state.last_time_ms(), get_unix_time_ms());
}

bool LogReceiver::needs_flush() {
  const std::lock_guard lock(mutex_);
  return buffer_.get_byte_count() >= kMaxBufferBytes || skipped_version_ != 0 || !buffer_result_;
}

Result<bool> LogReceiver::receive_page() {
  if (needs_flush()) return false;
  std::unique_lock lock(mutex_);
  const client::LogQuery query{.after_version = last_version_};
  lock.unlock();
  Result<client::LogPage> page = client::read_log_page(client_, query).wait();
  if (!page && page.error().code == ErrorCode::transaction_too_old) {
    Result<Version> version = client_.confirm_version().wait();
    RETURN_IF_ERROR(version);
    lock.lock();
    skipped_version_ = *version;
    return false;
  }
  RETURN_IF_ERROR(page);
  lock.lock();
  for (const LogRecordPtr& record : page->records) {
    if (buffer_result_) buffer_result_ = buffer_.add_batch(convert_log_record(*record));
  }
  last_version_ = page->version;
  last_time_ms_ = std::max(last_time_ms_, page->commit_time_ms);
  return true;
}

Result<void> LogReceiver::sample_version() {
  const std::uint64_t time_ms = get_unix_time_ms();
  Result<Version> version = client_.confirm_version().wait();
  RETURN_IF_ERROR(version);
  const std::lock_guard lock(mutex_);
  if (samples_.size() < kMaxSampleCount) samples_.push_back({*version, time_ms});
  return {};
}

Result<std::optional<LogInterval>> LogReceiver::flush_buffer() {
  std::unique_lock lock(mutex_);
  if (!buffer_result_) return std::unexpected(buffer_result_.error());
  for (; !samples_.empty() && samples_.front().version <= last_version_; samples_.pop_front()) {
    last_time_ms_ = std::max(last_time_ms_, samples_.front().time_ms);
  }
  LogFileBuilder log = std::exchange(buffer_, {});
  const LogInterval skipped{last_version_, skipped_version_};
  const std::uint64_t last_time_ms = last_time_ms_;
  lock.unlock();
  RETURN_IF_ERROR(writer_.append_log(std::move(log), skipped.after_version, last_time_ms));
  if (skipped.last_version == 0) return std::nullopt;
  RETURN_IF_ERROR(writer_.skip_log(skipped.last_version));
  lock.lock();
  last_version_ = std::exchange(skipped_version_, 0);
  return skipped;
}

}  // namespace tillerkv
