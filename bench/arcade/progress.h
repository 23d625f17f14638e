// Through which time an engine has run its arrivals. The engines that take over its actors continue from there.
#pragma once

#include <optional>

#include "bench/arcade/schema.h"
#include "common/time.h"
#include "tillerkv/database.h"

namespace tillerkv::bench {

// The arrivals of a failed engine's actors are generated again from up to this long before the fault.
inline constexpr Duration kProgressInterval = 50ms;

struct Progress {
  Duration time{};                    // From the start of the traffic.
  std::optional<std::uint32_t> node;  // The engine's, while it runs traffic.
};

inline std::string make_progress_key(std::uint64_t lease_id) { return fmt::format("bench/progress/{}", lease_id); }

inline Future<Version> write_progress(const Database& client, std::uint64_t lease_id, const Progress& progress) {
  const Transaction transaction = client.begin();
  (void)transaction.set(make_progress_key(lease_id),
                        encode_integer(progress.time.count()) + (progress.node ? encode_integer(*progress.node) : ""));
  return transaction.commit();
}

inline Future<Progress> read_progress(Snapshot snapshot, std::uint64_t lease_id) {
  const Result<std::optional<std::string>> row = co_await snapshot.get(make_progress_key(lease_id));
  if (!row) co_return std::unexpected(row.error());
  const std::string value = row->value_or("");
  Progress progress{.time = Duration(decode_integer(value)), .node = {}};
  if (value.size() > sizeof(std::int64_t)) progress.node = decode_integer(value.substr(sizeof(std::int64_t)));
  co_return progress;
}

}  // namespace tillerkv::bench
