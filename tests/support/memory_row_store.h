// A plain RowStore in memory, for the simulator and as the reference in differential tests.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/rows.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// What a MemoryRowStore has made durable. It outlives the store, and a copy of it is a disk image.
struct MemoryRowState {
  // By key, then by version; nullopt is a tombstone.
  std::map<std::string, std::map<Version, std::optional<std::string>>, std::less<>> rows;
  std::string metadata;
  Version gc_watermark = 0;
  // Reads of these keys fail, and so do their atomic mutations other than `add`. The removal of the damage loses the
  // newest version of each, unless an unconditional clear has deleted the key since locate_damage.
  std::vector<KeyRange> damaged_ranges;
  std::vector<KeyRange> erased_ranges;  // Of those clears.
  std::optional<KeyRange> block_range;  // If set, locate_damage returns it. It covers damaged_ranges.
  bool is_damaged_file_gone = false;    // locate_damage then names no file, as after a compaction.
  Version intact_changes_version = 0;   // read_changes fails with `corruption` for a lower base_version.
  bool has_erased_rows = false;
  bool is_disk_nearly_full = false;
  std::optional<Error> space_error;
  std::optional<std::uint64_t> space_credit;  // Writes consume it. Absent: the disk has no limit.
  bool can_reopen_files = true;
  bool should_restore = false;
  bool should_fail_saved_read = false;                           // The next read_saved_records fails.
  std::map<std::uint64_t, std::string> saved_records;            // By last index.
  std::map<std::string, std::string, std::less<>> staged_files;  // Packed rows, by name.
  // The erased rows if has_erased_rows; otherwise a suspended rebuild, or null.
  std::shared_ptr<const MemoryRowState> other_state;
};

enum class RowStoreOperation { open, write, flush, raise_gc_watermark, read, list_staged_files, write_staged_file };

struct MemoryRowStoreOptions {
  // Called before each operation. An error is returned to the caller, and the operation has no effect.
  std::function<Result<void>(RowStoreOperation)> inject_error;
  std::function<PinUsage()> get_pin_usage;  // Optional.
  std::uint64_t capacity_bytes = 0;  // If not 0, the statistics describe a disk of this size. No write fails for it.
  // Small values make partial replies frequent.
  std::size_t reply_bytes = kReadReplyBytes;
  std::size_t change_bytes = 4096;
  std::size_t max_scanned_keys = 10'000;  // Per range, tombstones included; at least 1.
};

// The stores copy `durable_state` when they open, and update it in flush_writes only. It must outlive them.
// They abort the process when a write violates the preconditions of write_mutations.
RowStoreFactory make_memory_row_store_factory(MemoryRowState& durable_state, MemoryRowStoreOptions options = {});

}  // namespace tillerkv
