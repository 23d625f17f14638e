#include "node/node_server.h"

#include "common/logging.h"
#include "node/client_service.h"
#include "node/commit_proxy.h"
#include "node/leader_locator.h"
#include "node/lease_host.h"

namespace tillerkv {

// Connects the node's two halves: the one that serves clients, and the LeaseHost.
class NodeServer::Implementation {
 public:
  Implementation(Host& host, NodeOptions options, const StoreFactory& create_store)
      : options_(std::move(options)),
        loop_(host.create_loop("node")),
        lease_loop_(host.create_loop("lease")),
        identity_{.cluster_id = options_.cluster_id,
                  .address = options_.address,
                  .incarnation = loop_.draw_random() | 1,
                  .zone = options_.zone},
        store_(create_store(host, loop_, identity_, StoreUse::clients)),
        authenticator_(options_.commit_point_hash, *identity_.context),
        forwarder_(loop_, store_->get_row_reader(), known_point_, authenticator_),
        locator_(loop_, identity_, *store_, forwarder_, known_point_,
                 std::bind_front(&Implementation::publish_route, this)),
        clients_(host, loop_, identity_, *store_, forwarder_, known_point_, authenticator_,
                 std::bind_front(&Implementation::collect_status, this)),
        lease_store_(create_store(host, lease_loop_, identity_, StoreUse::lease)),
        lease_host_(
            host, lease_loop_, identity_, options_.leader, *lease_store_,
            [this](const proto::PeerReport& report) { loop_.post([this, report] { locator_.send_report(report); }); }),
        proxy_(host, identity_, options_.leader.proxy_frame_interval) {
    store_->get_lease().watch_view([this] { handle_view_change(); });
  }

  // Clients resend their unanswered requests through another node, so only the handover must finish.
  void shut_down(Task handle_done) {
    lease_loop_.post(
        [this, handle_done = std::move(handle_done)]() mutable { lease_host_.shut_down(std::move(handle_done)); });
  }

  // Thread-safe.
  void collect_status(StatusService::Callback handle_status) {
    lease_loop_.post([this, handle_status = std::move(handle_status)] {
      proto::NodeStatus status;
      lease_host_.describe_lease(status);
      loop_.post([this, handle_status, status = std::move(status),
                  store_status = lease_store_->get_administration().get_status()]() mutable {
        describe_store(store_status, status);
        describe_node(status);
        handle_status(std::move(status));
      });
    });
  }

 private:
  void handle_view_change() {
    locator_.handle_view_change();
    clients_.update_node_list();
  }

  void publish_route(const proto::Announcement& announcement) {
    lease_loop_.post([this, announcement] { lease_host_.set_relay_announcement(announcement); });
  }

  // `lease_status` is that of lease_store_. Of a counter that both stores have, the higher value counts.
  void describe_store(const StoreStatus& lease_status, proto::NodeStatus& status) const {
    CHECK(status.MergeFromString(lease_status.details));
    status.set_election_failure_reason(lease_status.election_failure_reason);
    if (!lease_status.throttle_reason.empty()) status.set_throttle_reason(lease_status.throttle_reason);
    auto& counters = *status.mutable_counters();
    counters.insert(lease_status.counters.begin(), lease_status.counters.end());
    const StoreStatus own_status = store_->get_administration().get_status();
    for (const auto& [name, value] : own_status.counters) counters[name] = std::max(counters[name], value);
    std::ranges::set_union(lease_status.unreached_servers, own_status.unreached_servers,
                           google::protobuf::RepeatedFieldBackInserter(status.mutable_unreached_tables()));
  }

  void describe_node(proto::NodeStatus& status) {
    status.set_zone(options_.zone);
    known_point_.advance_to(store_->get_log_reader().get_commit_point());
    known_point_.advance_to(decode_point(status.known_point()));
    encode_point(known_point_, *status.mutable_known_point());
    for (const std::string& address : store_->get_node_registry().get_node_addresses())
      status.add_node_addresses(address);
    locator_.describe_route(status);
    forwarder_.describe_forwarder(status);
    clients_.describe_service(status);
  }

  NodeOptions options_;
  EventLoop& loop_;
  EventLoop& lease_loop_;
  Identity identity_;
  CommitPoint known_point_;
  std::unique_ptr<Store> store_;
  PointAuthenticator authenticator_;
  CommitForwarder forwarder_;
  LeaderLocator locator_;
  ClientService clients_;
  std::unique_ptr<Store> lease_store_;
  LeaseHost lease_host_;
  CommitProxy proxy_;
};

NodeServer::NodeServer(Host& host, NodeOptions options, const StoreFactory& create_store)
    : implementation_(std::make_unique<Implementation>(host, std::move(options), create_store)) {}

NodeServer::~NodeServer() = default;

void NodeServer::shut_down(Task handle_done) { implementation_->shut_down(std::move(handle_done)); }

void NodeServer::collect_status(std::function<void(proto::NodeStatus)> handle_status) {
  implementation_->collect_status(std::move(handle_status));
}

}  // namespace tillerkv
