#include "checker/workload/committed_record.h"

#include <xxhash.h>

namespace tillerkv::checker {

CommittedRecord describe_committed_record(const std::string& replica, const LogRecord& record) {
  const RecordHeader& header = record.get_header();
  CommittedRecord description{.replica = replica,
                              .epoch = header.epoch,
                              .index = header.index,
                              .hash = XXH3_64bits(record.get_bytes().data(), record.get_bytes().size()),
                              .last_version = header.last_version,
                              .commit_time_ms = header.commit_time_ms};
  const auto add_commit = [&](const CommitEntry& commit) {
    if (commit.annotation.empty()) return;
    description.annotated_commits.push_back(
        {commit.version, std::string(commit.client_id), std::string(commit.annotation)});
  };
  decode_entries(record.get_entries(), add_commit, [](const Mutation& /*mutation*/) {});
  return description;
}

}  // namespace tillerkv::checker
