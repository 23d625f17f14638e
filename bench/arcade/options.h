#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/arcade/schema.h"
#include "common/time.h"
#include "tillerkv/database.h"

namespace tillerkv::bench {

// The options of `tillerkv bench`; its --help describes them.
struct BenchOptions {
  std::vector<std::string> addresses = {"127.0.0.1:7100", "127.0.0.1:7101", "127.0.0.1:7102"};
  std::string workload = "arcade";
  std::uint32_t actor_count = 2'000'000;
  std::uint32_t cold_bytes_per_actor = 0;
  std::string values = "random";
  bool is_load_only = false;
  bool loads_in_key_order = false;
  bool is_verify_only = false;
  bool has_partial_totals = false;  // Requires is_verify_only.
  bool skips_verification = false;

  double rate = 2'000;
  std::uint32_t concurrency = 0;  // 0: open loop.
  double duration_seconds = 60;
  std::uint32_t thread_count = 4;
  std::optional<std::uint64_t> seed;
  double zipf_exponent = 0.6;
  std::uint32_t max_in_flight = 100'000;
  double drain_timeout_seconds = 30;
  bool uses_sessions = false;
  bool caches_sessions = false;    // Requires uses_sessions.
  bool uses_owner_leases = false;  // Requires caches_sessions, and a thread_count of 1.
  bool uses_actor_hosts = false;   // Requires a thread_count of 1, and none of the above.
  double lease_ttl_seconds = 0.5;
  double churn_rate = 0;
  std::size_t pipeline_depth = SessionOptions().pipeline_depth;
  // Only actor 0 acts, and it always has an update_state action waiting. Requires a thread_count, part_count and
  // concurrency of 1.
  bool has_single_actor = false;
  std::uint32_t long_transaction_count = 0;
  double snapshot_rate = 0;
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 1;
  std::optional<double> start_unix_seconds;
  std::string awaited_run_name;  // Unless it is empty, the start time follows on standard input.

  std::string timeline_path;
  std::string fault_times_path;
  double fault_margin_ms = 0;
  double recovery_limit_ms = 10;
  std::vector<int> server_pids;

  DataSet get_data_set() const {
    return {actor_count, static_cast<std::uint32_t>((cold_bytes_per_actor + kArchiveRowBytes - 1) / kArchiveRowBytes),
            values == "json" ? ValueKind::json : ValueKind::random};
  }

  // The same in all parts of one run, and different between runs.
  std::string get_run_name() const {
    return awaited_run_name.empty() ? fmt::format("{}", start_unix_seconds.value_or(0)) : awaited_run_name;
  }

  // Each part is an engine that takes over the actors of failed ones.
  bool has_engines() const { return uses_owner_leases || uses_actor_hosts; }

  // The actors with lower IDs act.
  std::uint32_t get_active_actor_count() const { return has_single_actor ? 1 : actor_count; }

  // Returns the address list of a client that prefers node `first_index`. Clients with different `variant` values try
  // the other nodes in different orders.
  std::string join_addresses(std::size_t first_index, std::size_t variant) const {
    std::string list = addresses[first_index % addresses.size()];
    const std::size_t other_count = addresses.size() - 1;
    for (std::size_t index = 0; index < other_count; ++index) {
      list += "," + addresses[(first_index + 1 + (index + variant) % other_count) % addresses.size()];
    }
    return list;
  }
};

inline Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tillerkv::bench
