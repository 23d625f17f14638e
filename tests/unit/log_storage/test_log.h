#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "table/log/storage/log_storage.h"

namespace tillerkv {

// Record bytes by index.
using RecordMap = std::map<std::uint64_t, std::string>;

inline LogRecordPtr create_record(std::uint64_t index, std::size_t payload_bytes = 100, std::uint64_t epoch = 1) {
  EntryWriter entries;
  entries.add_system_mutation({MutationType::set, "", std::string(payload_bytes, static_cast<char>(index + epoch))});
  return LogRecord::create({.epoch = epoch, .index = index}, entries.get_bytes(), nullptr);
}

// Applies the replacement rules of LogStorage.
inline void apply_record(RecordMap& records, const LogRecord& record) {
  const std::uint64_t index = record.get_header().index;
  if (!records.empty() && index > records.rbegin()->first + 1) records.clear();
  records.erase(records.lower_bound(index), records.end());
  records[index] = record.get_bytes();
}

struct OpenedLog {
  std::unique_ptr<LogStorage> storage;
  LogStorage::Recovery recovery;
  RecordMap records;
  std::size_t summarized_count = 0;

  std::uint64_t get_last_index() const { return records.empty() ? 0 : records.rbegin()->first; }
};

inline Result<OpenedLog> open_log(FileSystem& file_system, const LogStorageOptions& options) {
  OpenedLog log;
  auto storage = LogStorage::open(
      file_system, options,
      [&](const LogRecordPtr& record, std::optional<std::size_t> full_bytes) {
        apply_record(log.records, *record);
        log.summarized_count += full_bytes.has_value();
      },
      log.recovery);
  if (!storage) return std::unexpected(storage.error());
  log.storage = std::move(*storage);
  return log;
}

}  // namespace tillerkv
