#include "table/rows/disk_budget.h"

#include <algorithm>

namespace tillerkv {
namespace {

// Covers the manifest, a checkpoint and the copy of a tail.
constexpr std::uint64_t kMetadataBytes = std::uint64_t{256} << 10;
// The free space is measured after this many written bytes, which is also the smallest early flush.
constexpr std::uint64_t kMeasurementBytes = std::uint64_t{1} << 20;
// The space for a step is this many write buffers, within these two fractions of the store.
constexpr std::uint64_t kStepBufferCount = 4;
constexpr std::uint64_t kMinStepDivisor = 32;
constexpr std::uint64_t kMaxStepDivisor = 8;
// Only deletions take this last space. It holds the two early flushes that may precede them.
constexpr std::uint64_t kMinStepBytes = 4 * kMeasurementBytes;
// The margin takes the commits that were sent before their nodes learned of the refusal, and a log on the same disk.
constexpr std::uint64_t kMaxMarginBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMarginDivisor = 16;
constexpr std::uint64_t kBufferSpaceDivisor = 8;
// The reserve is resized once a second, so it anticipates a growth of the unflushed bytes by this factor.
constexpr std::uint64_t kUnflushedReserveFactor = 2;

std::uint64_t subtract_saturated(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

void DiskBudget::measure_space() {
  if (const auto bytes = directory_.measure_available_bytes()) available_bytes_ = *bytes;
  is_exhausted_ = get_credit() <= (is_exhausted_ ? get_margin() / 4 : 0);
}

void DiskBudget::add_unflushed_bytes(std::uint64_t bytes) {
  const std::uint64_t old_bytes = unflushed_bytes_.fetch_add(bytes);
  if ((old_bytes + bytes) / kMeasurementBytes != old_bytes / kMeasurementBytes) measure_space();
}

std::uint64_t DiskBudget::get_credit() const {
  return subtract_saturated(available_bytes_, get_unused_step_space() + unwritten_step_bytes_ + unflushed_bytes_ +
                                                  kMetadataBytes + get_margin());
}

std::optional<Error> DiskBudget::get_error() const {
  if (!is_exhausted_) return std::nullopt;
  return format_error(ErrorCode::out_of_space,
                      "the disk of {} is nearly full: its last {} bytes are needed for flushes and compactions",
                      directory_.get_database_path().parent_path().string(), available_bytes_.load());
}

std::uint64_t DiskBudget::get_max_buffer_bytes() const {
  return std::max(available_bytes_ / kBufferSpaceDivisor, kMeasurementBytes);
}

void DiskBudget::remove_unflushed_bytes(std::uint64_t bytes) {
  unflushed_bytes_ -= bytes;
  // The reserve does not shrink with each flush, because the next buffer needs it again.
  const std::uint64_t max_bytes = kUnflushedReserveFactor * std::min(write_buffer_bytes_, get_max_buffer_bytes());
  buffer_reserve_bytes_ = std::min(buffer_reserve_bytes_.value_or(0), max_bytes);
  measure_space();
}

void DiskBudget::set_usage(const Usage& usage) {
  store_bytes_ = usage.store_bytes;
  has_history_ = usage.expiring_bytes > 0;
  temporary_bytes_ = usage.expiring_bytes + usage.step_bytes;
  unwritten_step_bytes_ = subtract_saturated(usage.step_bytes, usage.written_step_bytes);
  measure_space();
}

bool DiskBudget::can_flush(std::uint64_t buffer_bytes) const {
  const std::uint64_t kept_bytes = std::min(get_unused_step_space(), directory_.get_reserve_bytes());
  return buffer_bytes + kMetadataBytes + unwritten_step_bytes_ + kept_bytes <= available_bytes_;
}

std::uint64_t DiskBudget::get_compaction_space(bool is_flush_blocked) const {
  const std::uint64_t bytes = available_bytes_;
  // Without a history, a step returns its space when it ends.
  if (!has_history_ && (is_flush_blocked || unflushed_bytes_ == 0)) return bytes;
  // A step that took the credit would cause a refusal of commits.
  const std::uint64_t kept_bytes = unflushed_bytes_ + kMinStepBytes + 2 * get_margin();
  return std::max(subtract_saturated(bytes, kept_bytes),
                  std::min(bytes, subtract_saturated(get_step_space(), temporary_bytes_)));
}

void DiskBudget::claim_space(std::uint64_t bytes, bool is_loan) {
  const std::uint64_t missing_bytes = subtract_saturated(bytes + kMetadataBytes, directory_.measure_free_bytes());
  if (missing_bytes == 0) return;
  if (is_loan) return directory_.lend_reserve(missing_bytes);
  directory_.resize_reserve(subtract_saturated(directory_.get_reserve_bytes(), missing_bytes));
}

void DiskBudget::maintain_reserve(std::uint64_t step_bytes) {
  // After a restart, the reserve stays for the buffers that the owner writes again.
  const std::uint64_t old_bytes = subtract_saturated(directory_.get_reserve_bytes(), get_step_space());
  buffer_reserve_bytes_ =
      std::max(buffer_reserve_bytes_.value_or(old_bytes), kUnflushedReserveFactor * unflushed_bytes_);
  const std::uint64_t bytes =
      std::min(get_step_space() + *buffer_reserve_bytes_, kBufferCount * write_buffer_bytes_ + kExtraBufferBytes);
  if (step_bytes == 0 || bytes + step_bytes + kMetadataBytes <= available_bytes_) directory_.resize_reserve(bytes);
}

std::uint64_t DiskBudget::get_step_space() const {
  const std::uint64_t bytes = store_bytes_;
  return std::clamp(kStepBufferCount * write_buffer_bytes_, bytes / kMinStepDivisor, bytes / kMaxStepDivisor);
}

std::uint64_t DiskBudget::get_unused_step_space() const {
  return std::max(subtract_saturated(get_step_space(), temporary_bytes_), kMinStepBytes);
}

std::uint64_t DiskBudget::get_margin() const {
  return std::min(kMaxMarginBytes, (store_bytes_ + available_bytes_) / kMarginDivisor);
}

}  // namespace tillerkv
