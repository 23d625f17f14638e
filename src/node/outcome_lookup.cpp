#include "node/outcome_lookup.h"

#include "common/test_hooks.h"
#include "leader/outcomes/client_record.h"
#include "leader/outcomes/outcome_reply.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

// Below the margin that a client leaves between a node's timeout and its own.
constexpr Duration kReadTimeout = 200ms;

}  // namespace

void OutcomeLookup::find_outcome(const proto::CommitRequest& request, Callback callback) {
  read_rows(request, OutcomeSet::get_overflow_range(request.client_id(), request.sequence()), 0, std::move(callback));
}

void OutcomeLookup::read_rows(const proto::CommitRequest& request, const KeyRange& overflow_range, Version version,
                              Callback callback) {
  RowQuery query{.scans = {{overflow_range.begin, overflow_range.end, /*limit=*/1}},
                 .version = version,
                 .known_point = known_point_,
                 .timeout = kReadTimeout};
  append_string(query.keys, std::string(kClientRecordPrefix) + request.client_id());
  reader_.read_rows(std::move(query), [this, &request, end = overflow_range.end,
                                       callback = std::move(callback)](Result<RowSet>& rows) mutable {
    if (!rows || rows->values.empty() || rows->scans.empty()) return callback(nullptr);
    known_point_.advance_to(rows->known_point);
    ByteReader values(rows->values);
    const Result<ClientRecord> record = ClientRecord::decode_row(read_optional_value(values).value_or(""));
    if (!record) return callback(nullptr);
    const OutcomeSet& outcomes = record->get_outcomes(request.sequence());
    const ScannedRows& overflow = rows->scans.front();
    if (outcomes.needs_overflow_row(request.sequence()) && overflow.row_count == 0 && overflow.resume_key) {
      return read_rows(request, {*overflow.resume_key, end}, rows->version, std::move(callback));
    }
    ByteReader overflow_row(overflow.rows);
    overflow_row.read_string();
    const auto outcome = outcomes.find_outcome(request.sequence(), overflow_row.read_string());
    if (!outcome || !*outcome) return callback(nullptr);
    count_probe("outcome_read_by_node");
    proto::CommitReply reply;
    describe_outcome(view_request(request), **outcome, reply);
    callback(&reply);
  });
}

}  // namespace tillerkv
