#include "table/placement/import_placement.h"

#include <xxhash.h>

#include <set>

#include "common/bytes.h"
#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/failure_domains.h"
#include "protocol/import_jobs.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMinStagingServerCount = 2;
// In units of connection_timeout. A shorter outage is awaited, because a server that misses a file later receives all
// files of the shard.
constexpr int kAbsenceTimeoutFactor = 3;

// Returns the replicas of `shard` after its moves and its refill, ascending.
std::vector<std::string> list_final_servers(const proto::Shard& shard) {
  std::vector<std::string> names;
  for (const auto* list : {&shard.replicas(), &shard.incoming(), &shard.refill_servers()}) {
    std::ranges::copy_if(*list, std::back_inserter(names),
                         [&](const std::string& name) { return !contains_name(shard.outgoing(), name); });
  }
  std::ranges::sort(names);
  return names;
}

// Only the parts of active jobs have spans.
bool is_in_any_span(const proto::Topology& topology, std::string_view key) {
  const auto contains_key = [&](const proto::ImportPart& part) { return part.begin() <= key && key < part.end(); };
  return std::ranges::any_of(
      topology.imports(), [&](const proto::ImportJob& job) { return std::ranges::any_of(job.parts(), contains_key); });
}

// Chooses the servers with the fewest bytes, in different failure domains, for shards of equal size.
class ServerSelector {
 public:
  ServerSelector(const ClusterView& view, std::uint64_t shard_bytes)
      : topology_(*view.topology), domains_(topology_), shard_bytes_(shard_bytes) {
    std::vector<std::uint64_t> sizes(topology_.servers_size());
    for (int index = 0; index < topology_.shards_size(); ++index) {
      if (!is_in_any_span(topology_, topology_.shards(index).begin())) continue;
      for (const std::string& name : list_final_servers(topology_.shards(index))) {
        if (!topology_.shards(index).is_lost() || find_server(topology_, name)) {
          sizes[domains_.get_server_index(name)] += shard_bytes;
        }
      }
    }
    std::set<int> all_domains;
    std::size_t server_count = 0;
    for (int index = 0; index < topology_.servers_size(); ++index) {
      const std::string& name = topology_.servers(index).name();
      const ServerView& server = view.get_server(name);
      if (!can_receive_shards(topology_.servers(index))) continue;
      ++server_count;
      all_domains.insert(domains_.get_domain(name));
      if (view.is_down(name) || server.is_in_maintenance) continue;
      working_names_.insert(name);
      working_domains_.insert(domains_.get_domain(name));
      if (server.status) {
        for (const proto::ShardReport& report : server.status->shards()) sizes[index] += report.size_bytes();
      }
      add_candidate({.size_bytes = sizes[index], .index = index, .domain = domains_.get_domain(name)});
    }
    replica_count_ = std::min<std::size_t>(server_count, kShardReplicaCount);
    domain_count_ = std::min(all_domains.size(), replica_count_);
    is_degraded_ = !has_enough_servers() && replica_count_ > kMinStagingServerCount;
    if (is_degraded_) {
      replica_count_ = kMinStagingServerCount;
      domain_count_ = std::clamp(working_domains_.size(), domain_count_ - 1, replica_count_);
    }
  }

  Result<void> check_servers() const {
    if (has_enough_servers()) return {};
    return make_error(ErrorCode::unavailable, "an import needs {} working table servers in {} failure domains",
                      replica_count_, domain_count_);
  }

  // Requires that check_servers succeeds.
  std::vector<std::string> select_servers(const proto::Shard& shard) {
    std::vector<Candidate> selected;
    while (selected.size() < replica_count_) {
      const auto candidate = std::ranges::find_if(candidates_, [&](const Candidate& other) {
        return selected.size() >= domain_count_ || std::ranges::count(selected, other.domain, &Candidate::domain) == 0;
      });
      selected.push_back(candidates_.extract(candidate).value());
    }
    std::vector<std::string> names;
    for (Candidate& candidate : selected) {
      names.push_back(topology_.servers(candidate.index).name());
      candidate.size_bytes += shard_bytes_;
      add_candidate(candidate);
    }
    // No move to a server that is down can complete, so the shard keeps the replica that it has there.
    if (is_degraded_ && shard.replicas_size() >= kShardReplicaCount) {
      names.push_back(std::ranges::min(shard.replicas(), {}, [&](const std::string& name) {
        const int domain = domains_.get_domain(name);
        return std::tuple(contains_name(names, name), std::ranges::count(selected, domain, &Candidate::domain),
                          working_names_.contains(name));
      }));
    }
    return names;
  }

 private:
  struct Candidate {
    std::uint64_t size_bytes = 0;
    // Varies the servers that share shards, so that a rebuild has many sources.
    std::uint64_t tie_breaker = 0;
    int index = 0;
    int domain = 0;

    auto operator<=>(const Candidate&) const = default;
  };

  bool has_enough_servers() const {
    return working_domains_.size() >= domain_count_ && candidates_.size() >= replica_count_;
  }

  void add_candidate(Candidate candidate) {
    candidate.tie_breaker = XXH3_64bits_withSeed(&candidate.index, sizeof(candidate.index), candidate.size_bytes);
    candidates_.insert(candidate);
  }

  const proto::Topology& topology_;
  FailureDomains domains_;
  std::uint64_t shard_bytes_;
  std::set<Candidate> candidates_;
  std::size_t replica_count_ = 0;
  std::size_t domain_count_ = 0;
  std::set<std::string> working_names_;
  std::set<int> working_domains_;
  bool is_degraded_ = false;  // Only two of the three replicas can be placed.
};

// Returns the ranges of `span` that no part of `job` spans, ascending.
std::vector<KeyRange> list_unused_ranges(const proto::ImportJob& job, KeyRange span) {
  std::vector<KeyRange> used_ranges;
  for (const proto::ImportPart& part : job.parts()) used_ranges.push_back({part.begin(), part.end()});
  std::ranges::sort(used_ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> ranges;
  for (const KeyRange& used : used_ranges) {
    ranges.push_back({span.begin, std::min(used.begin, span.end)});
    span.begin = std::max(span.begin, used.end);
  }
  ranges.push_back(std::move(span));
  std::erase_if(ranges, [](const KeyRange& range) { return range.begin >= range.end; });
  return ranges;
}

void assign_servers(const std::vector<std::string>& names, proto::Shard& shard) {
  if (shard.is_lost()) return shard.mutable_refill_servers()->Assign(names.begin(), names.end());
  shard.clear_incoming();
  shard.clear_outgoing();
  for (const std::string& name : names) {
    if (!contains_name(shard.replicas(), name)) shard.add_incoming(name);
  }
  for (const std::string& name : shard.replicas()) {
    if (!contains_name(names, name) && shard.outgoing_size() < shard.incoming_size()) shard.add_outgoing(name);
  }
}

Result<void> check_free_space(const ClusterView& view, std::uint64_t row_bytes) {
  std::uint64_t free_bytes = 0;
  for (const proto::Server& server : view.topology->servers()) {
    const auto& status = view.get_server(server.name()).status;
    if (server.is_log_only() && status && status->shards().empty()) continue;
    if (!status || status->free_disk_bytes() == 0) return {};
    free_bytes += status->free_disk_bytes();
  }
  const int replica_count = std::min(view.topology->servers_size(), kShardReplicaCount);
  if (row_bytes < free_bytes / replica_count) return {};
  return make_error(ErrorCode::too_large, "{} replicas of {} bytes exceed the table servers' free space of {} bytes",
                    replica_count, row_bytes, free_bytes);
}

bool lacks_refill_server(const ClusterView& view, const proto::Shard& shard) {
  const auto is_unusable = [&](auto& name) { return !find_server(*view.topology, name) || view.is_leaving(name); };
  return shard.is_lost() &&
         (shard.refill_servers().empty() || std::ranges::any_of(shard.refill_servers(), is_unusable));
}

}  // namespace

void split_shards(std::span<const std::string_view> keys, proto::Topology& next) {
  google::protobuf::RepeatedPtrField<proto::Shard> shards;
  auto key = keys.begin();
  for (int index = 0; index < next.shards_size(); ++index) {
    *shards.Add() = next.shards(index);
    for (; key != keys.end() && *key < get_shard_end(next, index); ++key) {
      if (*key > shards.rbegin()->begin()) (*shards.Add() = next.shards(index)).set_begin(std::string(*key));
    }
  }
  next.mutable_shards()->Swap(&shards);
}

Result<void> place_part(const ClusterView& view, const proto::ImportJob& job, const proto::ImportRequest& request,
                        proto::Topology& next) {
  std::vector<std::string_view> sample = {request.part().begin()};
  for (ByteReader reader(request.sample_keys()); !reader.is_at_end();) sample.push_back(reader.read_string());
  const std::uint64_t server_count = std::ranges::count_if(next.servers(), can_receive_shards);
  const std::uint64_t job_shard_count =
      std::max<std::uint64_t>(server_count * view.options.shards_per_server / kShardReplicaCount, 1);
  // The later parts may have the same span as the first, which must therefore use every server.
  const std::uint64_t part_shard_count = job.parts().empty() ? job_shard_count : job_shard_count / job.part_count() + 1;
  const std::uint64_t shard_bytes =
      std::max({request.sampled_bytes() / part_shard_count, view.options.min_split_bytes, std::uint64_t{1}});
  ServerSelector selector(view, shard_bytes);
  for (const KeyRange& range : list_unused_ranges(job, {request.part().begin(), request.part().end()})) {
    const std::span keys(std::ranges::lower_bound(sample, range.begin), std::ranges::lower_bound(sample, range.end));
    const std::uint64_t range_bytes = (request.sampled_bytes() / sample.size() + 1) * keys.size();
    RETURN_IF_ERROR(check_free_space(view, range_bytes));
    const std::size_t shard_count = std::min(range_bytes / shard_bytes, keys.size());
    if (shard_count == 0 || server_count <= kShardReplicaCount || request.sample_keys().empty()) continue;
    RETURN_IF_ERROR(selector.check_servers());
    std::vector<std::string_view> bounds = {range.begin};
    for (std::size_t index = 1; index < shard_count; ++index) bounds.push_back(keys[index * keys.size() / shard_count]);
    bounds.push_back(range.end);
    split_shards(bounds, next);
    for (auto [index, end_index] = find_shard_indexes(next, range); index < end_index; ++index) {
      assign_servers(selector.select_servers(next.shards(index)), *next.mutable_shards(index));
    }
    count_probe("import_range_placed");
    LOG_INFO("placing about {} imported bytes in {} as {} shards", range_bytes, quote_range(range), shard_count);
  }
  return {};
}

bool needs_refill_servers(const ClusterView& view, const KeyRange& range) {
  const auto [first_index, end_index] = find_shard_indexes(*view.topology, range);
  return std::any_of(view.topology->shards().begin() + first_index, view.topology->shards().begin() + end_index,
                     [&](const proto::Shard& shard) { return lacks_refill_server(view, shard); });
}

Result<void> assign_refill_servers(const ClusterView& view, const KeyRange& range, proto::Topology& next) {
  if (!needs_refill_servers(view, range)) return {};
  ServerSelector selector(view, view.options.max_shard_bytes);
  RETURN_IF_ERROR(selector.check_servers());
  for (auto [index, end_index] = find_shard_indexes(next, range); index < end_index; ++index) {
    proto::Shard& shard = *next.mutable_shards(index);
    if (lacks_refill_server(view, shard)) assign_servers(selector.select_servers(shard), shard);
  }
  return {};
}

std::vector<std::string> list_staging_servers(const ClusterView& view, const proto::Shard& shard) {
  std::vector<std::string> names = list_final_servers(shard);
  const auto absent_name = std::ranges::find_if(names, [&](const std::string& name) {
    return !view.can_serve_reads(name) &&
           view.get_server(name).outage_duration >= kAbsenceTimeoutFactor * view.options.connection_timeout;
  });
  if (absent_name != names.end() && names.size() > kMinStagingServerCount) names.erase(absent_name);
  for (const proto::ImportJob& job : view.topology->imports()) {
    if (!is_job_active(job) || shard.begin() < job.begin() || shard.begin() >= job.end()) continue;
    for (const std::string& name : job.slow_servers()) {
      if (names.size() > kMinStagingServerCount) std::erase(names, name);
    }
  }
  return names;
}

}  // namespace tillerkv
