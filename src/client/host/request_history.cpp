#include "client/host/request_history.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/keys.h"
#include "common/result.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

// It is long so that no binary actor ID contains it by chance.
constexpr std::string_view kSeparator{"\0calls/", 7};
// A history that a lower request_history has made too long shrinks by one with each request.
constexpr std::uint32_t kMaxRemovalCount = 2;

std::string make_result_key(const ActorRequest& request) { return request.history_prefix + 'r' + request.id; }

}  // namespace

Result<std::string> make_history_prefix(std::string actor_prefix) {
  if (!actor_prefix.contains(kSeparator)) return std::move(actor_prefix.append(kSeparator));
  return make_error(ErrorCode::invalid_argument, "the actor's request_prefix {} contains the reserved bytes {}",
                    quote_key(actor_prefix), quote_key(kSeparator));
}

Future<std::optional<RequestResult>> find_request_result(Transaction attempt, std::shared_ptr<ActorRequest> request) {
  const std::string summary_key = request->history_prefix + 'f';
  const std::string result_prefix = request->history_prefix + 'r';
  const std::string result_key = make_result_key(*request);
  ReadSet reads;
  reads.add_key(summary_key)
      .add_key(result_key)
      .add_range(result_prefix, get_prefix_end(result_prefix), kMaxRemovalCount);
  Result<ReadResult> rows = co_await attempt.read(std::move(reads));
  if (!rows) co_return std::unexpected(std::move(rows.error()));
  if (const std::optional<std::string>& stored = rows->values[1]; stored && is_safeguard_enabled("request_lookup")) {
    count_probe("request_result_found");
    co_return std::optional(stored->starts_with('v') ? RequestResult(stored->substr(1)) : std::nullopt);
  }

  const std::string summary = rows->values[0].value_or("");
  ByteReader reader(summary);
  std::uint64_t count = reader.read_varint() + 1;
  std::string floor(reader.get_remaining());
  if (request->id <= floor && is_safeguard_enabled("request_floor")) {
    count_probe("request_below_floor");
    co_return make_error(ErrorCode::outcome_discarded,
                         "request_id {} may have taken effect: the actor's history has discarded the IDs through {}",
                         quote_key(request->id), quote_key(floor));
  }
  std::vector<std::string> lowest_keys;
  for (KeyValue& row : rows->ranges[0]) lowest_keys.push_back(std::move(row.key));
  // The application may have cleared some rows.
  if (lowest_keys.size() < kMaxRemovalCount) count = lowest_keys.size() + 1;
  lowest_keys.insert(std::ranges::lower_bound(lowest_keys, result_key), result_key);
  request->is_kept = true;
  for (std::uint32_t index = 0; index < kMaxRemovalCount && count > request->max_count; ++index, --count) {
    floor = std::max(floor, lowest_keys[index].substr(result_prefix.size()));
    if (lowest_keys[index] == result_key) {
      request->is_kept = false;
    } else {
      std::ignore = attempt.clear(lowest_keys[index]);
    }
  }
  std::string new_summary;
  append_varint(new_summary, count);
  std::ignore = attempt.set(summary_key, new_summary + floor);
  co_return std::nullopt;
}

Result<void> store_request_result(const Transaction& attempt, const ActorRequest& request,
                                  const RequestResult& result) {
  return request.is_kept ? attempt.set(make_result_key(request), result ? 'v' + *result : "n") : Result<void>();
}

}  // namespace tillerkv::client
