#include "table/client/quorum_store.h"

#include "protocol/cluster_version.h"
#include "table/client/subscription_router.h"
#include "table/client/table_administration.h"
#include "table/client/watch_router.h"
#include "table/placement/full_log_trimmer.h"

namespace tillerkv {
namespace {

// Owns the implementations of the interfaces, which share one set of links to the log replicas.
class QuorumStore : public Store, private NodeRegistry {
 public:
  QuorumStore(const std::vector<std::string>& seed_addresses, const StoreOptions& options, Host& host, EventLoop& loop,
              const Identity& identity, StoreUse use)
      : loop_(loop),
        options_(options),
        discovery_(
            loop, identity, /*is_node=*/true, seed_addresses,
            {.handle_change = [this] { handle_discovery_change(); },
             .handle_link_reset = [this](const std::string& name) { lease_.handle_link_reset(name); },
             .handle_message = [this](const std::string& name,
                                      proto::Message& message) { return lease_.handle_message(name, message); }}),
        threads_(use == StoreUse::lease ? std::make_unique<HolderThreads>(host) : nullptr),
        lease_(loop, threads_.get(), discovery_, log_reader_, options_) {}

  Lease& get_lease() override { return lease_; }
  LogReader& get_log_reader() override { return log_reader_; }
  RowReader& get_row_reader() override { return rows_; }
  NodeRegistry& get_node_registry() override { return *this; }
  WatchSource& get_watch_source() override { return watches_; }
  Administration& get_administration() override { return administration_; }
  void observe_known_point(const CommitPoint& point) override { discovery_.observe_point(point); }
  std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::Listener& listener) override {
    return std::make_unique<SubscriptionRouter>(loop_, discovery_, listener);
  }

 private:
  std::vector<std::string> get_node_addresses() const override { return discovery_.get_node_addresses(); }
  ClusterVersion get_cluster_version() const override {
    const auto& topology = discovery_.get_topology();
    return topology ? tillerkv::get_cluster_version(*topology) : kMinClusterVersion;
  }
  std::vector<std::string> get_tunnel_addresses() const override {
    return discovery_.get_identity().context->get_log_addresses();
  }

  void handle_discovery_change() {
    lease_.update_view();
    update_trimmer();
  }

  void update_trimmer() {
    const auto has_disk_error = [](const auto& entry) {
      return entry.second.has_notice && entry.second.notice.has_disk_error();
    };
    const bool is_managing = lease_.get_log() && lease_.get_log()->get_manager();
    if (is_managing || !lease_.get_view().is_reachable || lease_.has_writable_quorum() ||
        std::ranges::none_of(discovery_.get_replicas(), has_disk_error)) {
      trimmer_.reset();
    } else if (!trimmer_) {
      trimmer_.emplace(loop_, discovery_, options_.management);
    }
  }

  EventLoop& loop_;
  StoreOptions options_;
  ReplicaDiscovery discovery_;
  TableRowReader rows_{loop_, discovery_};
  WatchRouter watches_{loop_, discovery_};
  QuorumLogReader log_reader_{loop_, discovery_, rows_, [this] { lease_.update_probe(); }};
  std::unique_ptr<HolderThreads> threads_;
  QuorumLease lease_;
  TableAdministration administration_{discovery_, lease_, rows_};
  std::optional<FullLogTrimmer> trimmer_;
};

}  // namespace

std::unique_ptr<Store> create_quorum_store(const std::vector<std::string>& seed_addresses, const StoreOptions& options,
                                           Host& host, EventLoop& loop, const Identity& identity, StoreUse use) {
  return std::make_unique<QuorumStore>(seed_addresses, options, host, loop, identity, use);
}

}  // namespace tillerkv
