#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "protocol/topology.h"

namespace tillerkv {

// The failure domain indexes of a few servers, with repetitions.
class DomainList {
 public:
  void add_domain(int domain) { domains_.push_back(domain); }
  // Removes one occurrence, which must exist.
  void remove_domain(int domain) { domains_.erase(std::ranges::find(domains_, domain)); }
  int count_servers() const { return static_cast<int>(domains_.size()); }
  int count_servers(int domain) const { return static_cast<int>(std::ranges::count(domains_, domain)); }
  int count_domains() const;

 private:
  absl::InlinedVector<int, 6> domains_;
};

// Numbers the failure domains of a topology from 0, in the order of their first servers. See get_failure_domain.
class FailureDomains {
 public:
  // The servers of `topology` must outlive this object.
  explicit FailureDomains(const proto::Topology& topology);

  const std::vector<std::string>& get_names() const { return names_; }
  // These require servers of the topology.
  int get_server_index(std::string_view server_name) const { return server_indexes_.at(server_name); }
  int get_domain(std::string_view server_name) const { return server_domains_[get_server_index(server_name)]; }
  template <typename Names>
  DomainList list_domains(const Names& server_names) const {
    DomainList domains;
    for (const auto& name : server_names) domains.add_domain(get_domain(name));
    return domains;
  }
  // Returns the domains of the replicas that `shard` has once its moves are complete.
  DomainList list_final_domains(const proto::Shard& shard) const;

 private:
  std::vector<std::string> names_;
  std::vector<int> server_domains_;
  std::unordered_map<std::string_view, int> server_indexes_;
};

}  // namespace tillerkv
