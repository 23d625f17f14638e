#include "restore/system_rows.h"

#include "common/restore_state.h"
#include "leader/outcomes/client_record.h"
#include "leader/ownership/lease_table.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

bool is_dropped(std::string_view key) { return key.starts_with(kLeaseEventPrefix) || key == kStandbyCursorKey; }

}  // namespace

// A client row that cannot be decoded opens no session.
void SessionEndTracker::add_row(std::string_view key, std::string_view value) {
  if (!key.starts_with(kClientRecordPrefix)) return;
  const Result<ClientRecord> record = ClientRecord::decode_row(value);
  if (!record) return;
  std::uint64_t known_end = max_session_end_;
  while (known_end < record->get_session_end() &&
         !max_session_end_.compare_exchange_weak(known_end, record->get_session_end())) {
  }
}

RangeReader SessionEndTracker::observe_rows(RangeReader read_range) {
  return [this, read_range = std::move(read_range)](const KeyRange& range, const ArchiveReader::RowVisitor& visit_row) {
    return read_range(range, [&](std::string_view key, std::string_view value) {
      add_row(key, value);
      return visit_row(key, value);
    });
  };
}

std::uint64_t SessionEndTracker::draw_sequence_floor() const {
  const std::uint64_t remaining_count = kMaxSessionSequence - max_session_end_;
  return max_session_end_ + blocking::draw_integer(remaining_count / 1024, remaining_count / 64);
}

RangeReader convert_system_rows(RangeReader read_range, std::uint64_t skipped_count,
                                const std::optional<proto::StandbyCursor>& cursor) {
  // A backup from before the first lease has no head, and its cluster may have opened leases since.
  std::map<std::string, std::string, std::less<>> default_rows;
  default_rows.emplace(kLeaseHeadKey, convert_restored_lease_row(kLeaseHeadKey, "", skipped_count));
  if (cursor) default_rows.emplace(kStandbyCursorKey, cursor->SerializeAsString());

  return [read_range = std::move(read_range), skipped_count, default_rows = std::move(default_rows)](
             const KeyRange& range, const ArchiveReader::RowVisitor& visit_row) -> Result<void> {
    auto next_default = default_rows.lower_bound(range.begin);
    const auto visit_defaults_below = [&](std::string_view end) -> Result<void> {
      for (; next_default != default_rows.end() && next_default->first <= end; ++next_default) {
        if (next_default->first < end) RETURN_IF_ERROR(visit_row(next_default->first, next_default->second));
      }
      return {};
    };
    RETURN_IF_ERROR(read_range(range, [&](std::string_view key, std::string_view value) -> Result<void> {
      if (!key.starts_with(kSystemKeyBegin)) return visit_row(key, value);
      if (is_dropped(key)) return {};
      RETURN_IF_ERROR(visit_defaults_below(key));
      if (!key.starts_with(kLeaseTablePrefix)) return visit_row(key, value);
      return visit_row(key, convert_restored_lease_row(key, value, skipped_count));
    }));
    return visit_defaults_below(range.end);
  };
}

void append_converted_mutation(std::string& mutations, const Mutation& mutation, std::uint64_t skipped_count) {
  if (mutation.type == MutationType::set && mutation.key.starts_with(kLeaseTablePrefix)) {
    append_mutation(mutations, {mutation.type, mutation.key,
                                convert_restored_lease_row(mutation.key, mutation.operand, skipped_count)});
  } else if (!is_dropped(mutation.key)) {
    append_mutation(mutations, mutation);
  }
}

}  // namespace tillerkv
