#include "checker/history/model_store.h"

#include <algorithm>

namespace tillerkv::checker {

std::int64_t decode_counter(std::string_view value) {
  std::uint64_t counter = 0;
  for (std::size_t index = 0; index < value.size() && index < 8; ++index) {
    counter |= std::uint64_t{static_cast<unsigned char>(value[index])} << (8 * index);
  }
  return static_cast<std::int64_t>(counter);
}

std::string resolve_key(const Operation& operation, std::uint64_t version) {
  if (operation.kind != OperationKind::set_versionstamped_key) return operation.key;
  std::string versionstamp = encode_counter(static_cast<std::int64_t>(version));
  std::ranges::reverse(versionstamp);
  return std::string(operation.key).replace(operation.offset, versionstamp.size(), versionstamp);
}

std::pair<std::string, std::string> get_key_range(const Operation& operation, std::uint64_t version) {
  if (operation.kind != OperationKind::get_range && operation.kind != OperationKind::clear_range) {
    const std::string key = resolve_key(operation, version);
    return {key, key + '\0'};
  }
  if (operation.limit == 0 || operation.rows.size() < operation.limit) return {operation.key, operation.end};
  const std::string& last_key = operation.rows.back().first;
  return operation.is_reverse ? std::pair(last_key, operation.end) : std::pair(operation.key, last_key + '\0');
}

std::string encode_counter(std::int64_t value) {
  std::string bytes;
  for (int shift = 0; shift < 64; shift += 8) bytes += static_cast<char>(static_cast<std::uint64_t>(value) >> shift);
  return bytes;
}

void ModelStore::apply_writes(std::span<const Operation> operations, std::uint64_t version) {
  for (const Operation& operation : operations) {
    if (operation.is_write()) apply_write(operation, version, nullptr);
  }
}

void ModelStore::apply_write(const Operation& write, std::uint64_t version, UndoLog* undo_log) {
  if (write.kind == OperationKind::clear || write.kind == OperationKind::clear_range) {
    const std::string end = write.kind == OperationKind::clear ? write.key + '\0' : write.end;
    for (auto row = cells_.lower_bound(write.key); row != cells_.end() && row->first < end; row = cells_.erase(row)) {
      if (undo_log) {
        undo_log->emplace_back(row->first, row->second);
      } else {
        removals_.record_removal(row->first, version);
      }
    }
    return;
  }
  if (write.kind == OperationKind::set_versionstamped_key) {
    // A transaction's own reads do not see the row.
    if (undo_log || !partition_.contains_key(resolve_key(write, version))) return;
    cells_.try_emplace(resolve_key(write, version)).first->second = {.value = write.value.value_or(""),
                                                                     .write_version = version};
    return;
  }
  if (!partition_.contains_key(write.key)) return;
  const auto [row, is_new] = cells_.try_emplace(write.key);
  Cell& cell = row->second;
  if (undo_log) undo_log->emplace_back(write.key, is_new ? std::nullopt : std::optional(cell));
  if (write.kind == OperationKind::set) {
    cell = {.value = write.value.value_or(""), .write_version = version};
    return;
  }
  const std::int64_t old_counter = decode_counter(cell.value);
  auto counter = static_cast<std::int64_t>(static_cast<std::uint64_t>(old_counter) + write.delta);
  if (!is_new && write.kind == OperationKind::set_max) counter = std::max(old_counter, write.delta);
  if (!is_new && write.kind == OperationKind::set_min) counter = std::min(old_counter, write.delta);
  const std::string suffix = cell.value.size() > sizeof(counter) ? cell.value.substr(sizeof(counter)) : "";
  // The result of an uncommitted add still depends on the last committed write.
  cell = {.value = encode_counter(counter) + suffix,
          .write_version = undo_log ? cell.write_version : version,
          .is_counter = true};
}

std::optional<Mismatch> ModelStore::find_mismatch(std::span<const Operation> operations,
                                                  std::uint64_t max_write_version) {
  while (!operations.empty() && operations.back().is_write()) operations = operations.first(operations.size() - 1);
  UndoLog undo_log;
  std::optional<Mismatch> mismatch;
  for (const Operation& operation : operations) {
    if (operation.is_write()) {
      apply_write(operation, /*version=*/0, &undo_log);
      continue;
    }
    mismatch = operation.kind == OperationKind::get ? compare_point(operation, max_write_version)
                                                    : compare_range(operation, max_write_version);
    if (!mismatch) mismatch = find_removed_row(operation, {operations.data(), &operation}, max_write_version);
    if (mismatch) break;
  }
  for (auto entry = undo_log.rbegin(); entry != undo_log.rend(); ++entry) {
    if (entry->second) {
      cells_.try_emplace(entry->first).first->second = std::move(*entry->second);
    } else {
      cells_.erase(cells_.lower_bound(entry->first));
    }
  }
  return mismatch;
}

std::optional<Mismatch> ModelStore::find_removed_row(const Operation& read,
                                                     std::span<const Operation> earlier_operations,
                                                     std::uint64_t max_write_version) const {
  if (read.value) return std::nullopt;
  const auto [begin, end] = get_key_range(read, 0);
  const auto* removal = removals_.find_removal(begin, end, max_write_version, [&](const std::string& key) {
    return !is_uncertain_(key) && std::ranges::none_of(earlier_operations, [&](const Operation& operation) {
      if (operation.kind == OperationKind::clear_range) return operation.key <= key && key < operation.end;
      return (operation.kind == OperationKind::set || operation.kind == OperationKind::clear) && operation.key == key;
    });
  });
  if (!removal) return std::nullopt;
  return Mismatch{.read = &read, .key = removal->first, .write_version = removal->second};
}

std::optional<Mismatch> ModelStore::compare_cell(const Operation& read, const std::string& key, const Cell* cell,
                                                 const std::string* observed, std::uint64_t max_write_version) const {
  if (!cell && !observed) return std::nullopt;
  if (cell && observed && cell->value == *observed && cell->write_version <= max_write_version) return std::nullopt;
  if (!partition_.contains_key(key) || is_uncertain_(key)) return std::nullopt;
  Mismatch mismatch{.read = &read, .key = key};
  if (observed) mismatch.observed = *observed;
  if (cell) {
    mismatch.expected = cell->value;
    mismatch.write_version = cell->write_version;
    mismatch.is_counter = cell->is_counter;
  }
  return mismatch;
}

std::optional<Mismatch> ModelStore::compare_point(const Operation& read, std::uint64_t max_write_version) const {
  return compare_cell(read, read.key, cells_.find_value(read.key), read.value ? &*read.value : nullptr,
                      max_write_version);
}

std::optional<Mismatch> ModelStore::compare_range(const Operation& read, std::uint64_t max_write_version) const {
  const Cells::Entries& entries = cells_.get_entries();
  auto position = entries.lower_bound(read.is_reverse ? read.end : read.key);
  for (std::size_t index = 0;;) {
    const Cells::Entries::value_type* expected = nullptr;
    if (position != (read.is_reverse ? entries.begin() : entries.end()) && (read.limit == 0 || index < read.limit)) {
      expected = &*(read.is_reverse ? std::prev(position) : position);
      if (expected->first < read.key || expected->first >= read.end) expected = nullptr;
    }
    const auto* observed = index < read.rows.size() ? &read.rows[index] : nullptr;
    if (!expected && !observed) return std::nullopt;
    if (expected && observed && expected->first != observed->first) {
      // The row that comes first in scan order is missing on the other side.
      if ((expected->first < observed->first) != read.is_reverse) {
        observed = nullptr;
      } else {
        expected = nullptr;
      }
    }
    if (auto mismatch =
            compare_cell(read, expected ? expected->first : observed->first, expected ? &expected->second : nullptr,
                         observed ? &observed->second : nullptr, max_write_version)) {
      return mismatch;
    }
    if (expected) std::advance(position, read.is_reverse ? -1 : 1);
    if (observed) ++index;
  }
}

}  // namespace tillerkv::checker
