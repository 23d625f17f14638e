#pragma once

#include <atomic>

#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Divides the available space of a row store, which is the free space plus the reserve. It goes to one compaction step
// first, then to the unflushed writes, then to a margin. The rest is the credit for further commits. The reserve keeps
// other files on the disk from taking the first two parts. See journal/disk-budget.md.
// Only the thread that flushes may call the methods that are not marked thread-safe.
class DiskBudget {
 public:
  // On a full disk the last buffer grows by this much, for the commits that other replicas have space for.
  static constexpr std::uint64_t kExtraBufferBytes = std::uint64_t{128} << 20;
  static constexpr std::uint64_t kBufferCount = 3;

  struct Usage {
    std::uint64_t store_bytes = 0;
    std::uint64_t expiring_bytes = 0;  // The part that only the history of the retention period holds.
    std::uint64_t step_bytes = 0;      // Compactor::sum_step_bytes.
    std::uint64_t written_step_bytes = 0;
  };

  DiskBudget(RowsDirectory& directory, std::uint64_t write_buffer_bytes)
      : directory_(directory), write_buffer_bytes_(write_buffer_bytes) {
    directory_.get_reserve_bytes();
  }

  // These six are thread-safe.
  void measure_space();
  void add_unflushed_bytes(std::uint64_t bytes);
  std::uint64_t get_credit() const;
  // Returns out_of_space from when the credit is 0 until it exceeds a quarter of the margin.
  std::optional<Error> get_error() const;
  bool is_exhausted() const { return is_exhausted_; }
  // The bytes at which a buffer is flushed early, so that a compaction step can take its file.
  std::uint64_t get_max_buffer_bytes() const;

  void remove_unflushed_bytes(std::uint64_t bytes);
  void set_usage(const Usage& usage);
  // Whether a flush of `buffer_bytes` leaves space for the running steps, and for a later one.
  bool can_flush(std::uint64_t buffer_bytes) const;
  // The space in which compaction steps may start. They leave that of the unflushed writes, unless no flush can use it.
  std::uint64_t get_compaction_space(bool is_flush_blocked) const;
  // Frees as much of the reserve as is necessary to write `bytes`. A loan is taken back from any free space.
  void claim_space(std::uint64_t bytes, bool is_loan);
  // Resizes the reserve, unless running steps of `step_bytes` need that space.
  void maintain_reserve(std::uint64_t step_bytes);

 private:
  std::uint64_t get_step_space() const;
  std::uint64_t get_unused_step_space() const;
  std::uint64_t get_margin() const;

  RowsDirectory& directory_;
  const std::uint64_t write_buffer_bytes_;
  std::atomic<std::uint64_t> available_bytes_ = std::numeric_limits<std::int64_t>::max();
  std::atomic<std::uint64_t> store_bytes_ = 0;
  // They become free by themselves, and so count as space for a later step.
  std::atomic<std::uint64_t> temporary_bytes_ = 0;
  std::atomic<std::uint64_t> unwritten_step_bytes_ = 0;
  std::atomic<std::uint64_t> unflushed_bytes_ = 0;
  std::atomic<bool> is_exhausted_ = false;
  bool has_history_ = false;
  // The part of the reserve for unflushed writes.
  std::optional<std::uint64_t> buffer_reserve_bytes_;
};

}  // namespace tillerkv
