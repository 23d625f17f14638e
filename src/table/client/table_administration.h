#pragma once

#include "store/administration.h"
#include "table/client/quorum_lease.h"
#include "table/client/table_row_reader.h"

namespace tillerkv {

// A command is an encoded proto::AdminRequest, and the details of a status are an encoded proto::NodeStatus.
// The restore state is a part of the topology.
class TableAdministration : public Administration {
 public:
  TableAdministration(const ReplicaDiscovery& discovery, const QuorumLease& lease, const TableRowReader& rows)
      : discovery_(discovery), lease_(lease), rows_(rows) {}

  RestoreState get_restore_state() const override;
  Result<void> append_restore_state(const RestoreState& state) override;
  BlockedRangesPtr get_blocked_ranges() override;
  Result<void> execute_command(std::string_view command) override;
  Result<void> execute_import_step(const proto::ImportRequest& request, const PublicationSealer& seal_publication,
                                   proto::ImportReply& reply) override;
  std::string encode_publications(Version& recorded_version) const override;
  std::string encode_staged_jobs(std::set<std::uint64_t>& recorded_job_ids) const override;
  void describe_history(proto::HistoryDescription& description) const override;
  StoreStatus get_status() const override;

 private:
  Result<void> execute_request(const proto::AdminRequest& request);
  void describe_servers(StoreStatus& status, proto::NodeStatus& details) const;
  void describe_identity(StoreStatus& status, proto::NodeStatus& details) const;

  const ReplicaDiscovery& discovery_;
  const QuorumLease& lease_;
  const TableRowReader& rows_;
  TopologyPtr blocked_ranges_topology_;
  BlockedRangesPtr blocked_ranges_;
};

}  // namespace tillerkv
