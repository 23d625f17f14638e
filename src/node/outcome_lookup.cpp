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
  proto::ReadRequest read;
  read.set_version(version);
  read.set_timeout_ms(to_milliseconds(kReadTimeout));
  encode_point(known_point_, *read.mutable_known_point());
  append_string(*read.mutable_keys(), std::string(kClientRecordPrefix) + request.client_id());
  proto::RangeRequest& scan = *read.add_ranges();
  scan.set_begin(overflow_range.begin);
  scan.set_end(overflow_range.end);
  scan.set_limit(1);
  reader_.read_rows(std::move(read), [this, &request, end = overflow_range.end,
                                      callback = std::move(callback)](proto::ReadReply& rows) mutable {
    if (rows.has_error() || rows.values().empty() || rows.ranges().empty()) return callback(nullptr);
    known_point_.advance_to(decode_point(rows.known_point()));
    ByteReader values(rows.values());
    const Result<ClientRecord> record = ClientRecord::decode_row(read_optional_value(values).value_or(""));
    if (!record) return callback(nullptr);
    const OutcomeSet& outcomes = record->get_outcomes(request.sequence());
    const proto::RangeReply& overflow = rows.ranges(0);
    if (outcomes.needs_overflow_row(request.sequence()) && overflow.row_count() == 0 && overflow.has_resume_key()) {
      return read_rows(request, {overflow.resume_key(), end}, rows.version(), std::move(callback));
    }
    ByteReader overflow_row(overflow.rows());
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
