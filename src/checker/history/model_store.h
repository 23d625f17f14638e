// The reference semantics of reads and writes: one ordered map.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "checker/history/history.h"
#include "checker/history/indexed_map.h"
#include "checker/history/removal_index.h"

namespace tillerkv::checker {

// Interprets `value` as a little-endian int64, padded or truncated to 8 bytes.
std::int64_t decode_counter(std::string_view value);
// Returns the key of `operation` in the commit at `version`, with its versionstamp.
std::string resolve_key(const Operation& operation, std::uint64_t version);
// Returns the keys [first, second) that `operation` reads, or writes in the commit at `version`. A scan that reached
// its limit covers the keys through its last row.
std::pair<std::string, std::string> get_key_range(const Operation& operation, std::uint64_t version);
std::string encode_counter(std::int64_t value);

// The first key at which a recorded read differs from the model.
struct Mismatch {
  const Operation* read = nullptr;
  std::string key;
  std::optional<std::string> expected;
  std::optional<std::string> observed;
  // Of the last committed write to `key`, if known.
  std::uint64_t write_version = 0;
  bool is_counter = false;
};

struct KeyPartition {
  std::string begin;
  std::optional<std::string> end;

  bool contains_key(std::string_view key) const { return key >= begin && (!end || key < *end); }
};

class ModelStore {
 public:
  using KeyPredicate = std::function<bool(const std::string&)>;

  // A key for which `is_uncertain` holds has no expected value, and is never a mismatch. Nor is one outside
  // `partition`.
  explicit ModelStore(
      KeyPredicate is_uncertain = [](const std::string&) { return false; }, KeyPartition partition = {})
      : is_uncertain_(std::move(is_uncertain)), partition_(std::move(partition)) {}

  void apply_writes(std::span<const Operation> operations, std::uint64_t version);

  // Executes `operations` with read-your-writes, and leaves the store unchanged. A row that was written after
  // `max_write_version` is a mismatch even if its value is the recorded one.
  std::optional<Mismatch> find_mismatch(std::span<const Operation> operations, std::uint64_t max_write_version);

 private:
  struct Cell {
    std::string value;
    std::uint64_t write_version = 0;
    bool is_counter = false;
  };
  using Cells = IndexedMap<Cell>;
  using UndoLog = std::vector<std::pair<std::string, std::optional<Cell>>>;

  // `undo_log` is null for a committed write.
  void apply_write(const Operation& write, std::uint64_t version, UndoLog* undo_log);
  std::optional<Mismatch> compare_point(const Operation& read, std::uint64_t max_write_version) const;
  std::optional<Mismatch> compare_range(const Operation& read, std::uint64_t max_write_version) const;
  // Finds a row that `read` saw as absent, but that was set and cleared again after `max_write_version`.
  std::optional<Mismatch> find_removed_row(const Operation& read, std::span<const Operation> earlier_operations,
                                           std::uint64_t max_write_version) const;
  std::optional<Mismatch> compare_cell(const Operation& read, const std::string& key, const Cell* cell,
                                       const std::string* observed, std::uint64_t max_write_version) const;

  KeyPredicate is_uncertain_;
  KeyPartition partition_;
  Cells cells_;
  RemovalIndex removals_;
};

}  // namespace tillerkv::checker
