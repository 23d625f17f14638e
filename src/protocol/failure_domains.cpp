#include "protocol/failure_domains.h"

namespace tillerkv {

int DomainList::count_domains() const {
  int count = 0;
  for (const int& domain : domains_) count += &*std::ranges::find(domains_, domain) == &domain ? 1 : 0;
  return count;
}

FailureDomains::FailureDomains(const proto::Topology& topology) {
  std::unordered_map<std::string, int> domains;
  for (const proto::Server& server : topology.servers()) {
    const auto [entry, is_new] = domains.try_emplace(get_failure_domain(server), names_.size());
    if (is_new) names_.push_back(entry->first);
    server_indexes_.try_emplace(server.name(), server_domains_.size());
    server_domains_.push_back(entry->second);
  }
}

DomainList FailureDomains::list_final_domains(const proto::Shard& shard) const {
  DomainList domains = list_domains(shard.incoming());
  for (const std::string& name : shard.replicas()) {
    if (!contains_name(shard.outgoing(), name)) domains.add_domain(get_domain(name));
  }
  return domains;
}

}  // namespace tillerkv
