#include "archive/format/log_file_builder.h"

#include "protocol/log_entries.h"

namespace tillerkv {
namespace {

// The history of a key range reads a block of commits for each of its commits, and at least one block of mutations from
// each file. These sizes keep that below 1% of the log.
constexpr std::size_t kCommitBlockBytes = 2048;
std::size_t choose_mutation_block_bytes(std::size_t payload_bytes) {
  return std::clamp<std::size_t>(payload_bytes / 1024, 2048, 8192);
}

}  // namespace

template <typename ValueWriter>
LogFileBuilder::Entry LogFileBuilder::store_entry(std::string_view key, std::string_view end,
                                                  const ValueWriter& append_value) {
  const std::size_t offset = arena_.size();
  const std::size_t value_offset = arena_.append(key).append(end).size();
  append_value(arena_);
  return {offset, static_cast<std::uint32_t>(key.size()), static_cast<std::uint32_t>(end.size()),
          static_cast<std::uint32_t>(arena_.size() - value_offset)};
}

void LogFileBuilder::add_mutation(const LogBatch& batch, const LoggedMutation& logged) {
  const auto& [type, key, operand] = logged.mutation;
  const bool is_range = type == MutationType::clear_range;
  if (is_range && operand <= key) return;
  mutations_.push_back(
      store_entry(key, is_range ? operand : "", [&](std::string& output) { logged.append_value(output); }));
  if (batch.publication == nullptr || !is_range) return;
  const proto::ImportJob& job = *batch.publication;
  result_.imports.push_back({.job_id = job.id(), .totals = sum_part_totals(job), .time_ms = batch.commit_time_ms});
  proto::ArchiveGap& gap = result_.imports.back().gap;
  gap.set_is_exact_refill(get_job_kind(job) == proto::ImportJob::EXACT_REFILL);
  gap.set_is_import(true);
  gap.set_first_version(batch.last_version);
  gap.set_copy_version(batch.last_version);
  gap.set_previous_time_ms(std::max<std::uint64_t>(batch.commit_time_ms, 1) - 1);
  gap.mutable_range()->set_begin(std::string(key));
  gap.mutable_range()->set_end(std::string(operand));
}

Result<void> LogFileBuilder::add_batch(const LogBatch& batch) {
  if (batch.entries.empty()) return {};
  Version first_version = 0;
  MutationPosition position;
  const auto start_commit = [&](const CommitEntry& entry) {
    if (first_version == 0) first_version = entry.version;
    position = {entry.version, 0};
    const LoggedCommit commit{entry.version,
                              first_version,
                              batch.commit_time_ms,
                              batch.publication != nullptr,
                              entry.version == batch.last_version,
                              entry.client_id,
                              entry.annotation,
                              entry.writes.keys};
    commits_.push_back(store_entry(make_section_key(kCommitSectionPrefix, entry.version), "",
                                   [&](std::string& output) { commit.append_value(output); }));
  };
  const auto add_next_mutation = [&](const Mutation& mutation) {
    add_mutation(batch, {position, mutation});
    ++position.index;
  };
  WriteListDecoder decoder;
  std::string system_mutations;
  bool are_commits_valid = true;
  const bool are_entries_valid = decode_entries(
      batch.entries,
      [&](const CommitEntry& entry) {
        are_commits_valid &=
            std::max(position.version, result_.file.version()) < entry.version && entry.version <= batch.last_version;
        start_commit(entry);
        are_commits_valid &= decoder.visit_writes(entry.writes, add_next_mutation);
      },
      [&](const Mutation& mutation) { append_mutation(system_mutations, mutation); });
  if (!are_entries_valid || !are_commits_valid) {
    return make_error(ErrorCode::protocol_error, "the batch of version {} is malformed", batch.last_version);
  }
  if (position.version != batch.last_version) start_commit({.version = batch.last_version});
  visit_mutations(system_mutations, add_next_mutation);

  proto::BackupFile& file = result_.file;
  if (times_.empty()) file.set_first_time_ms(batch.commit_time_ms);
  if (times_.empty() || batch.commit_time_ms > file.time_ms()) {
    times_.push_back(store_entry(make_section_key(kTimeSectionPrefix, batch.commit_time_ms), "",
                                 [&](std::string& output) { append_varint(output, first_version); }));
    file.set_time_ms(batch.commit_time_ms);
  }
  file.set_version(batch.last_version);
  return {};
}

EncodedLogFile LogFileBuilder::finish_file() && {
  const auto get_key = [&](const Entry& entry) { return std::string_view(&arena_[entry.offset], entry.key_bytes); };
  std::ranges::stable_sort(mutations_, {}, get_key);
  SortedFileBuilder builder(choose_mutation_block_bytes(arena_.size()));
  for (const std::vector<Entry>* section : {&mutations_, &commits_, &times_}) {
    for (const Entry& entry : *section) {
      const char* end = &arena_[entry.offset + entry.key_bytes];
      builder.add_entry({get_key(entry), {end, entry.end_bytes}, {end + entry.end_bytes, entry.value_bytes}});
    }
    builder.set_block_bytes(kCommitBlockBytes);
  }
  result_.file.set_row_count(commits_.size());
  result_.file.set_payload_bytes(arena_.size());
  result_.content = builder.finish_file(result_.file);
  return std::move(result_);
}

Result<EncodedLogFile> merge_log_files(Target& target, std::span<const BackupFilePtr> files) {
  EncodedLogFile result;
  proto::BackupFile& merged = result.file;
  merged.set_after_version(files.front()->after_version());
  merged.set_first_time_ms(files.front()->first_time_ms());
  merged.set_version(files.back()->version());
  merged.set_time_ms(files.back()->time_ms());
  merged.set_merge_level(files.front()->merge_level() + 1);
  for (const BackupFilePtr& file : files) {
    merged.set_row_count(merged.row_count() + file->row_count());
    merged.set_payload_bytes(merged.payload_bytes() + file->payload_bytes());
  }
  SortedFileBuilder builder(choose_mutation_block_bytes(merged.payload_bytes()));
  for (MergingCursor cursor(target, files, {"", std::string(kLogFileKeyEnd)});;) {
    Result<const SortedEntry*> entry = cursor.read_entry();
    RETURN_IF_ERROR(entry);
    if (*entry == nullptr) break;
    if ((*entry)->key.starts_with(kKeySpaceEnd)) builder.set_block_bytes(kCommitBlockBytes);
    builder.add_entry(**entry);
  }
  result.content = builder.finish_file(merged);
  return result;
}

}  // namespace tillerkv
