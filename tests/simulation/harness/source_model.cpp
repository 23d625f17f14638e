#include "tests/simulation/harness/source_model.h"

#include "common/logging.h"
#include "leader/outcomes/client_record.h"

namespace tillerkv::simulation {
namespace {

void erase_range(ModelRows& rows, std::string_view begin, std::string_view end) {
  if (begin < end) rows.erase(rows.lower_bound(begin), rows.lower_bound(end));
}

void apply_mutation(const Mutation& mutation, ModelRows& rows) {
  const std::string key(mutation.key);
  if (mutation.type == MutationType::set) rows[key] = mutation.operand;
  if (mutation.type == MutationType::clear) rows.erase(key);
  if (mutation.type == MutationType::clear_range) erase_range(rows, key, mutation.operand);
  if (!is_atomic(mutation.type)) return;
  const auto row = rows.find(key);
  rows[key] = apply_atomic(row == rows.end() ? std::nullopt : std::optional<std::string_view>(row->second),
                           mutation.type, mutation.operand);
}

// A restore converts or adds the other system rows.
ModelRows select_compared_rows(ModelRows rows, std::span<const KeyRange> lost_ranges) {
  std::erase_if(rows, [](const auto& row) {
    return row.first >= kSystemKeyBegin && !row.first.starts_with(kClientRecordPrefix);
  });
  for (const KeyRange& range : lost_ranges) erase_range(rows, range.begin, range.end);
  return rows;
}

}  // namespace

void SourceModel::add_input(ModelRows rows) {
  RowTotals totals;
  for (const auto& [key, value] : rows) totals.add_row(key, value);
  inputs_[totals] = std::move(rows);
}

bool SourceModel::has_all_records() const {
  const auto& records = monitor_.get_committed_records();
  return !records.empty() && records.rbegin()->first == records.size();
}

void SourceModel::apply_publication(const proto::ImportJob& job, ModelRows& rows) const {
  if (job.kind() == proto::ImportJob::EXACT_REFILL) return;
  CHECK(job.kind() == proto::ImportJob::FILE_IMPORT || job.kind() == proto::ImportJob::PREFIX_RESTORE);
  const bool is_restore = job.kind() == proto::ImportJob::PREFIX_RESTORE;
  if (is_restore && !restored_rows_.contains(job.source_version())) {
    restored_rows_[job.source_version()] = compute_rows(job.source_version());
  }
  const ModelRows& source = is_restore ? restored_rows_.at(job.source_version()) : inputs_.at(sum_part_totals(job));
  erase_range(rows, job.begin(), job.end());
  rows.insert(source.lower_bound(job.begin()), source.lower_bound(job.end()));
}

ModelRows SourceModel::compute_rows(Version version) const {
  ModelRows rows;
  for (const auto& [index, record] : monitor_.get_committed_records()) {
    if (const proto::ImportJob* job = record->find_publication()) {
      if (job->version() <= version) apply_publication(*job, rows);
      continue;
    }
    record->visit_entries([&](Version entry_version, std::string_view mutations) {
      if (entry_version > version) return;
      visit_mutations(mutations, [&](const Mutation& mutation) { apply_mutation(mutation, rows); });
    });
  }
  return rows;
}

Result<void> SourceModel::check_rows(std::string_view subject, const ModelRows& rows, Version version,
                                     std::span<const KeyRange> lost_ranges) const {
  const ModelRows expected = select_compared_rows(compute_rows(version), lost_ranges);
  const ModelRows actual = select_compared_rows(rows, {});
  if (actual == expected) return {};
  const auto [actual_row, expected_row] = std::ranges::mismatch(actual, expected);
  const auto describe_row = [](const ModelRows& all_rows, ModelRows::const_iterator row) {
    return row == all_rows.end() ? "no further row" : quote_key(row->first) + " = " + quote_key(row->second);
  };
  return make_error(ErrorCode::corruption, "I21 VIOLATED: {} at version {} has {} instead of {}", subject, version,
                    describe_row(actual, actual_row), describe_row(expected, expected_row));
}

Result<void> SourceModel::check_no_write_after_import(std::string_view subject, const KeyRange& range,
                                                      Version version) const {
  Version write_version = 0;
  for (const auto& [index, record] : monitor_.get_committed_records()) {
    const proto::ImportJob* job = record->find_publication();
    record->visit_entries([&](Version entry_version, std::string_view mutations) {
      if (entry_version > version || (job != nullptr && job->kind() == proto::ImportJob::EXACT_REFILL)) return;
      visit_mutations(mutations, [&](const Mutation& mutation) {
        const bool is_range = mutation.type == MutationType::clear_range;
        if (mutation.key >= range.end || (is_range ? mutation.operand <= range.begin : mutation.key < range.begin))
          return;
        write_version = job != nullptr ? 0 : entry_version;
      });
    });
  }
  if (write_version == 0) return {};
  return make_error(ErrorCode::corruption, "I21 VIOLATED: {} at version {} has commit {} without its write to {}",
                    subject, version, write_version, quote_range(range));
}

}  // namespace tillerkv::simulation
