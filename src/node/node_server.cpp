#include "node/node_server.h"

#include "node/client_service.h"
#include "node/peer_service.h"
#include "store/quorum_store.h"

namespace tillerkv {
namespace {

constexpr Duration kShutdownPollInterval = 2ms;

}  // namespace

// Connects the node's parts, which all run on one loop.
class NodeServer::Implementation : private Store::Listener {
 public:
  Implementation(Host& host, NodeOptions options)
      : options_(std::move(options)),
        loop_(host.create_loop("node")),
        identity_{options_.cluster_id, "", options_.address, loop_.draw_random() | 1},
        store_(create_quorum_store(loop_, identity_, options_.table_addresses, options_.store, *this)),
        forwarder_(loop_, known_point_),
        locator_(loop_, identity_, *store_, forwarder_, known_point_, [this] { peers_.announce_route(); }),
        candidacy_(
            loop_, host.create_loop("cleanup"), options_.address, *store_, options_.leader,
            {.handle_leadership_change = [this] { peers_.handle_leadership_change(); },
             .send_reply = [this](OriginId origin, proto::CommitReply& reply) { peers_.send_reply(origin, reply); }}),
        peers_(host, loop_, identity_, options_.leader, *store_, candidacy_, locator_, forwarder_, known_point_),
        clients_(host, loop_, identity_, *store_, forwarder_, known_point_,
                 [this](proto::NodeStatus& status) { describe_node(status); }),
        shutdown_timer_(loop_.create_timer([this] { finish_shutdown(); })) {}

  void shut_down(Task handle_done) {
    loop_.post([this, handle_done = std::move(handle_done)]() mutable {
      handle_shutdown_done_ = std::move(handle_done);
      peers_.shut_down();
      shutdown_timer_->start(kShutdownPollInterval);
    });
  }

 private:
  void handle_view_change() override {
    candidacy_.handle_view_change();
    locator_.handle_view_change();
  }
  void handle_lease_acquired(const RecordHeader& start) override { candidacy_.handle_lease_acquired(start); }
  void handle_lease_end() override { candidacy_.handle_lease_end(); }
  void handle_commit(const CommitPoint& point) override {
    known_point_.advance_to(point);
    candidacy_.handle_commit(point);
  }
  void handle_confirmation(std::uint64_t round) override {
    if (CommitPipeline* pipeline = candidacy_.get_pipeline()) pipeline->handle_confirmation(round);
  }
  void handle_log_gap(const RecordHeader& base) override { candidacy_.handle_log_gap(base); }
  void handle_log_records(std::span<const LogRecordPtr> records) override { candidacy_.handle_log_records(records); }

  // Clients resend their unanswered requests through another node, so only the handover must finish.
  void finish_shutdown() {
    if (candidacy_.get_pipeline()) return shutdown_timer_->start(kShutdownPollInterval);
    handle_shutdown_done_();
  }

  void describe_node(proto::NodeStatus& status) {
    known_point_.advance_to(store_->get_commit_point());
    encode_point(known_point_, *status.mutable_known_point());
    for (const std::string& address : store_->get_node_addresses()) status.add_node_addresses(address);
    store_->describe_store(status);
    locator_.describe_route(status);
    candidacy_.describe_candidacy(status);
    forwarder_.describe_forwarder(status);
  }

  NodeOptions options_;
  EventLoop& loop_;
  Identity identity_;
  CommitPoint known_point_;
  std::unique_ptr<Store> store_;
  CommitForwarder forwarder_;
  LeaderLocator locator_;
  Candidacy candidacy_;
  PeerService peers_;
  ClientService clients_;
  Task handle_shutdown_done_;
  std::unique_ptr<Timer> shutdown_timer_;
};

NodeServer::NodeServer(Host& host, NodeOptions options)
    : implementation_(std::make_unique<Implementation>(host, std::move(options))) {}

NodeServer::~NodeServer() = default;

void NodeServer::shut_down(Task handle_done) { implementation_->shut_down(std::move(handle_done)); }

}  // namespace tillerkv
