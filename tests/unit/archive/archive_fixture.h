// A model of a cluster, and a writer that archives it.
#pragma once

#include <gmock/gmock.h>

#include "archive/writer/archive_writer.h"
#include "protocol/rows.h"
#include "tests/support/memory_target.h"

namespace tillerkv {

using ModelRows = std::map<std::string, std::string>;

inline std::string pack_mutation(MutationType type, std::string_view key, std::string_view operand = "") {
  std::string packed;
  append_mutation(packed, {type, key, operand});
  return packed;
}

template <typename T>
std::string describe_result(const Result<T>& result) {
  return result ? "ok" : fmt::format("{}: {}", get_error_name(result.error().code), result.error().message);
}

struct ArchiveFixture {
  struct Commit {
    std::string mutations;
    std::uint64_t time_ms = 0;
    Version batch_first_version = 0;
    Version batch_last_version = 0;
    std::optional<ModelRows> imported_rows;
    proto::ImportJob job;  // Of an import.
  };

  // Each element holds the packed mutations of a commit.
  void commit_batch(const std::vector<std::string>& batch, const std::string& client_row = "") {
    EntryWriter entries;
    const Version first_version = version + 1;
    for (const std::string& mutations : batch) {
      commits[++version] = {mutations, time_ms, first_version, first_version + batch.size() - 1};
      entries.add_commit({version, "client", std::to_string(version)}, mutations);
    }
    if (!client_row.empty()) {
      entries.add_system_mutation({MutationType::set, "\xff/c/client", client_row});
      commits[version].mutations += pack_mutation(MutationType::set, "\xff/c/client", client_row);
    }
    records[version] = entries.get_bytes();
  }

  void set_row(std::string_view key, std::string_view value) {
    commit_batch({pack_mutation(MutationType::set, key, value)});
  }

  void import_rows(const KeyRange& range, ModelRows rows, std::uint64_t job_id = 0,
                   proto::ImportJob::Kind kind = proto::ImportJob::FILE_IMPORT) {
    commit_batch({pack_mutation(MutationType::clear_range, range.begin, range.end)});
    RowTotals totals;
    for (const auto& [key, value] : rows) totals.add_row(key, value);
    proto::ImportJob& job = commits[version].job;
    job.set_id(job_id);
    job.set_kind(kind);
    *job.add_parts()->mutable_totals() = encode_totals(totals);
    commits[version].imported_rows = std::move(rows);
  }

  ModelRows compute_rows(const KeyRange& range, Version read_version) const {
    ModelRows rows;
    for (const auto& [commit_version, commit] : commits) {
      if (commit_version > read_version) break;
      visit_mutations(commit.mutations, [&](const Mutation& mutation) {
        const std::string key(mutation.key);
        const std::string operand(mutation.operand);
        if (mutation.type == MutationType::set) rows[key] = operand;
        if (mutation.type == MutationType::clear) rows.erase(key);
        if (mutation.type == MutationType::clear_range) rows.erase(rows.lower_bound(key), rows.lower_bound(operand));
        if (is_atomic(mutation.type))
          rows[key] = rows.contains(key) ? apply_atomic(rows[key], mutation.type, operand) : operand;
      });
      if (commit.imported_rows) rows.insert(commit.imported_rows->begin(), commit.imported_rows->end());
    }
    return {rows.lower_bound(range.begin), rows.lower_bound(range.end)};
  }

  ClusterHistory get_history(const std::string& cluster_id = "game") const {
    return {cluster_id, /*instance_id=*/7, version, history_description};
  }

  Result<void> open_writer(const std::string& cluster_id = "game") {
    writer = std::make_unique<ArchiveWriter>(*target, policy);
    return writer->open_archive({.writer_id = ++writer_count}, [&] { return get_history(cluster_id); });
  }

  Result<void> resume_writer() {
    writer = std::make_unique<ArchiveWriter>(*target, policy);
    return writer->open_archive({.writer_id = writer_count, .is_resuming = true}, [this] { return get_history(); });
  }

  Result<void> flush_log() {
    LogFileBuilder log;
    const Version archived_version = writer->inspect_manifest(&ArchiveManifest::get_state).last_version();
    for (auto record = records.upper_bound(archived_version); record != records.end(); ++record) {
      const Commit& commit = commits[record->first];
      const proto::ImportJob* publication = commit.imported_rows ? &commit.job : nullptr;
      RETURN_IF_ERROR(log.add_batch({record->first, commit.time_ms, record->second, publication}));
    }
    HistoryGuard& guard = writer->get_history_guard();
    RETURN_IF_ERROR(guard.accept_history(guard.get_point(), get_history()));
    proto::ArchiveState times;
    times.set_last_time_ms(time_ms);
    times.set_expiry_time_ms(time_ms);
    return writer->append_log(std::move(log), version, times);
  }

  Result<void> copy_range(const KeyRange& range, Version read_version) const {
    proto::BackupFile file;
    file.set_begin(range.begin);
    file.set_end(range.end);
    file.set_version(read_version);
    file.set_time_ms(time_ms);
    std::string rows;
    for (const auto& [key, value] : compute_rows(range, read_version)) append_row(rows, key, value);
    RETURN_IF_ERROR(writer->add_row_file(file, rows));
    return writer->publish_row_files();
  }

  Result<void> start_archive() {
    RETURN_IF_ERROR(open_writer());
    return copy_range(get_whole_key_space(), version);
  }

  std::unique_ptr<ArchiveReader> open_reader() const { return ArchiveReader::open_archive(target).value(); }

  std::shared_ptr<MemoryTarget> target = std::make_shared<MemoryTarget>();
  ArchivePolicy policy;
  std::unique_ptr<ArchiveWriter> writer;
  std::uint64_t writer_count = 0;
  proto::HistoryDescription history_description;
  Version version = 1;
  std::uint64_t time_ms = 1'000'000;
  std::map<Version, Commit> commits;
  std::map<Version, std::string> records;
};

inline Result<ModelRows> restore_rows(const ArchiveReader& reader, Version version,
                                      const KeyRange& range = get_whole_key_space()) {
  ModelRows rows;
  RETURN_IF_ERROR(reader.read_rows(range, version, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
    rows.emplace(key, value);
    return Result<void>();
  }));
  return rows;
}

}  // namespace tillerkv
