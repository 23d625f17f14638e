#include "archive/log_replay.h"

#include <queue>

#include "archive/format/log_file.h"
#include "archive/format/row_file.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A merge join of rows and mutations, which are both in key order.
class LogReplay {
 public:
  LogReplay(Target& target, MergingCursor& cursor, Version version, std::span<const Version> ignored_versions,
            const ArchiveReader::RowVisitor& visit_row)
      : target_(target),
        cursor_(cursor),
        version_(version),
        ignored_versions_(ignored_versions),
        visit_row_(visit_row) {}

  Result<void> replay_slices(std::span<const FileSlice> slices) {
    RETURN_IF_ERROR(advance_cursor());
    for (const FileSlice& slice : slices) {
      slice_ = &slice;
      RETURN_IF_ERROR(read_row_file(target_, *slice.file, slice.range,
                                    [&](std::string_view key, std::string_view value) -> Result<void> {
                                      RETURN_IF_ERROR(replay_keys_below(key));
                                      return replay_key(key, value);
                                    }));
      RETURN_IF_ERROR(replay_keys_below(slice.range.end));
    }
    return {};
  }

 private:
  Result<void> advance_cursor() {
    while (true) {
      next_.reset();
      Result<const SortedEntry*> entry = cursor_.read_entry();
      RETURN_IF_ERROR(entry);
      if (*entry == nullptr) return {};
      next_ = LoggedMutation::decode_entry(**entry);
      if (!next_) return make_error(ErrorCode::corruption, "a mutation of {} is malformed", quote_key((*entry)->key));
      const Version version = next_->position.version;
      if (version <= version_ && !std::ranges::binary_search(ignored_versions_, version)) return {};
    }
  }

  // Handles the keys that have mutations and no row.
  Result<void> replay_keys_below(std::string_view end) {
    while (next_ && next_->mutation.key < end) {
      key_ = next_->mutation.key;
      RETURN_IF_ERROR(replay_key(key_, std::nullopt));
    }
    return {};
  }

  Result<void> replay_key(std::string_view key, std::optional<std::string_view> value) {
    MutationPosition applied_position{is_safeguard_enabled("archive_slice_version") ? slice_->file->version() : 0,
                                      UINT64_MAX};
    while (!range_clears_.empty() && range_clears_.top().second <= key) range_clears_.pop();
    if (!range_clears_.empty() && range_clears_.top().first > applied_position) {
      applied_position = range_clears_.top().first;
      value.reset();
    }
    while (next_ && next_->mutation.key == key) {
      const Mutation& mutation = next_->mutation;
      if (mutation.type == MutationType::clear_range) range_clears_.emplace(next_->position, mutation.operand);
      if (next_->position > applied_position) value = apply_mutation(value, mutation);
      RETURN_IF_ERROR(advance_cursor());
    }
    return value ? visit_row_(key, *value) : Result<void>();
  }

  std::optional<std::string_view> apply_mutation(std::optional<std::string_view> value, const Mutation& mutation) {
    if (is_atomic(mutation.type)) return value_ = apply_atomic(value, mutation.type, mutation.operand);
    if (mutation.type == MutationType::set) return value_ = mutation.operand;
    return std::nullopt;
  }

  Target& target_;
  MergingCursor& cursor_;
  Version version_;
  std::span<const Version> ignored_versions_;
  const ArchiveReader::RowVisitor& visit_row_;
  const FileSlice* slice_ = nullptr;
  std::optional<LoggedMutation> next_;
  // The position and the end of each clear_range that begins at or below the current key. The newest is on top.
  std::priority_queue<std::pair<MutationPosition, std::string>> range_clears_;
  std::string key_;
  std::string value_;
};

}  // namespace

Result<void> replay_log(Target& target, std::span<const FileSlice> slices, std::span<const BackupFilePtr> log_files,
                        Version version, std::span<const Version> ignored_versions,
                        const ArchiveReader::RowVisitor& visit_row) {
  if (slices.empty()) return {};
  MergingCursor cursor(target, log_files, {slices.front().range.begin, slices.back().range.end});
  return LogReplay(target, cursor, version, ignored_versions, visit_row).replay_slices(slices);
}

}  // namespace tillerkv
