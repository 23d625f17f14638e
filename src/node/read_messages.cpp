#include "node/read_messages.h"

#include "protocol/conversions.h"

namespace tillerkv {

RowQuery take_query(proto::ReadRequest& request) {
  RowQuery query{.version = request.version(),
                 .known_point = decode_point(request.known_point()),
                 .timeout = std::chrono::milliseconds(request.timeout_ms()),
                 .starts_transaction = request.starts_transaction(),
                 .is_pin_probe = request.is_pin_probe()};
  if (!request.keys().empty()) query.keys = std::move(*request.mutable_keys());
  query.scans.reserve(request.ranges_size());
  for (proto::RangeRequest& range : *request.mutable_ranges()) {
    query.scans.emplace_back(std::move(*range.mutable_begin()), std::move(*range.mutable_end()), range.limit(),
                             range.is_reverse());
  }
  return query;
}

void encode_rows(RowSet&& rows, proto::ReadReply& reply) {
  reply.set_version(rows.version);
  if (!rows.values.empty()) reply.set_values(std::move(rows.values));
  for (ScannedRows& scan : rows.scans) {
    proto::RangeReply& range = *reply.add_ranges();
    range.set_rows(std::move(scan.rows));
    range.set_row_count(scan.row_count);
    if (scan.resume_key) range.set_resume_key(std::move(*scan.resume_key));
  }
}

}  // namespace tillerkv
