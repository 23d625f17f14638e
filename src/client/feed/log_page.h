// The committed log as a client reads it: whole records, with system rows. ChangeFeed and the archive build on it.
#pragma once

#include <limits>
#include <vector>

#include "client/raw_client.h"
#include "protocol/log_record.h"
#include "tillerkv/change_feed.h"

namespace tillerkv::client {

struct Response;

struct LogQuery {
  // A range that extends beyond kSystemKeyBegin needs the role that reading system rows needs.
  KeyRange range = {"", std::string(kKeySpaceEnd)};
  Version after_version = 0;
  // The page ends with the record that holds this version.
  Version until_version = std::numeric_limits<Version>::max();
};

struct LogPage {
  // The committed records that touch the range and whose last_version is in (after_version, version], ascending.
  // - Each is one whole batch, so the first may hold commits at or below after_version. Its system mutations take
  //   effect at its last_version. Its header has the commit time, and decode_entries yields client IDs and annotations.
  // - Mutations outside the range are omitted, and a clear_range that overlaps it stays whole.
  // - Of the topology, a record keeps only the job that find_publication returns. Do not call apply_topology.
  // - get_bytes is checksummed, and LogRecord::parse restores it.
  std::vector<LogRecordPtr> records;
  // The next after_version. If it exceeds the query's, it is the last version of a batch.
  Version version = 0;
  // Of the newest record that the page covers, also if that is omitted. No later commit has a lower one. 0: unknown.
  std::uint64_t commit_time_ms = 0;
};

// Yields the next page, of about 1 MiB or one record, as soon as it has a record. Otherwise it yields an empty one
// after about 100 ms, whose version may be after_version. It keeps no state, needs no leader, and retries within the
// timeout of `client`. Fails with transaction_too_old if the log no longer holds the records after after_version.
Future<LogPage> read_log_page(const RawClient& client, const LogQuery& query);
// Its two halves, for a caller that submits the request itself.
proto::Message encode_log_query(const LogQuery& query);
Result<LogPage> decode_log_page(Response& response);

// Appends the part of `mutation` inside `range`, if there is one.
void append_clipped_mutation(const Mutation& mutation, const KeyRange& range, bool is_import,
                             std::vector<ChangeMutation>& mutations);
// Appends the commits of `record` that `query` selects, clipped to its range. Omits system mutations.
void append_changes(const LogRecord& record, const LogQuery& query, std::vector<Change>& changes);

}  // namespace tillerkv::client
