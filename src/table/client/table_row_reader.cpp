#include "table/client/table_row_reader.h"

namespace tillerkv {
namespace {

proto::ReadRequest encode_query(RowQuery&& query) {
  proto::ReadRequest request;
  request.set_version(query.version);
  encode_point(query.known_point, *request.mutable_known_point());
  if (!query.keys.empty()) request.set_keys(std::move(query.keys));
  for (RowScan& scan : query.scans) {
    proto::RangeRequest& range = *request.add_ranges();
    range.set_begin(std::move(scan.begin));
    range.set_end(std::move(scan.end));
    range.set_limit(scan.limit);
    range.set_is_reverse(scan.is_reverse);
  }
  request.set_timeout_ms(std::max<std::int64_t>(1, to_milliseconds(query.timeout)));
  request.set_starts_transaction(query.starts_transaction);
  request.set_is_pin_probe(query.is_pin_probe);
  return request;
}

Result<RowSet> take_rows(proto::ReadReply& reply) {
  if (reply.has_error()) return std::unexpected(decode_error(reply.error()));
  RowSet rows{.version = reply.version(),
              .known_point = decode_point(reply.known_point()),
              .is_partial_restore = reply.is_partial_restore()};
  if (!reply.values().empty()) rows.values = std::move(*reply.mutable_values());
  rows.scans.reserve(reply.ranges_size());
  for (proto::RangeReply& range : *reply.mutable_ranges()) {
    ScannedRows& scan = rows.scans.emplace_back(std::move(*range.mutable_rows()), range.row_count());
    if (range.has_resume_key()) scan.resume_key = std::move(*range.mutable_resume_key());
  }
  return rows;
}

}  // namespace

void TableRowReader::read_rows(RowQuery query, Callback callback) {
  const std::uint64_t connection_id = query.connection_id;
  const bool allows_mixed_versions = query.allows_mixed_versions;
  open_router().read_rows(
      encode_query(std::move(query)),
      [callback = std::move(callback)](proto::ReadReply& reply) mutable {
        Result<RowSet> rows = take_rows(reply);
        callback(rows);
      },
      connection_id, allows_mixed_versions);
}

}  // namespace tillerkv
