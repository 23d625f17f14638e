#pragma once

#include "archive/format/log_file.h"
#include "protocol/import_jobs.h"
#include "protocol/log_record.h"

namespace tillerkv {

// One record of the cluster's log.
struct LogBatch {
  Version last_version = 0;
  std::uint64_t commit_time_ms = 0;
  std::string_view entries;  // For decode_entries.
  // The job that it publishes, or null. Its only mutation then clears the imported range.
  const proto::ImportJob* publication = nullptr;
};

inline LogBatch convert_log_record(const LogRecord& record) {
  const RecordHeader& header = record.get_header();
  return {header.last_version, header.commit_time_ms, record.get_entries(), record.find_publication()};
}

struct LoggedImport {
  proto::ArchiveGap gap;  // Unless the archive has the job's staged rows.
  std::uint64_t job_id = 0;
  RowTotals totals;
  std::uint64_t time_ms = 0;
};

struct EncodedLogFile {
  proto::BackupFile file;  // Without an epoch and a number.
  std::string content;
  std::vector<LoggedImport> imports;
};

// Collects consecutive batches in memory.
class LogFileBuilder {
 public:
  // Versions must ascend. After an error the builder is unusable.
  Result<void> add_batch(const LogBatch& batch);
  std::size_t get_byte_count() const { return arena_.size(); }
  // Requires that get_byte_count() is not 0. Does not set after_version.
  EncodedLogFile finish_file() &&;

 private:
  // The key, the end and the value are adjacent in arena_.
  struct Entry {
    std::size_t offset;
    std::uint32_t key_bytes;
    std::uint32_t end_bytes;
    std::uint32_t value_bytes;
  };

  template <typename ValueWriter>
  Entry store_entry(std::string_view key, std::string_view end, const ValueWriter& append_value);
  void add_mutation(const LogBatch& batch, const LoggedMutation& logged);

  std::string arena_;
  std::vector<Entry> mutations_;
  std::vector<Entry> commits_;
  std::vector<Entry> times_;
  EncodedLogFile result_;
};

// `files` are consecutive.
Result<EncodedLogFile> merge_log_files(Target& target, std::span<const BackupFilePtr> files);

}  // namespace tillerkv
