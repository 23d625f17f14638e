#pragma once

#include <map>
#include <memory>
#include <optional>

#include "leader/ownership/contact_clock.h"
#include "leader/pipeline/peer_codec.h"
#include "leader/role/candidacy.h"
#include "leader/role/key_probe.h"
#include "leader/role/leader_fitness.h"
#include "protocol/channel_hub.h"

namespace tillerkv {

// Serves the nodes, this one included: as the leader it takes their requests, grants credits, broadcasts the committed
// version and names the standbys; otherwise it announces whether it can relay.
class PeerService {
 public:
  // Delivers this node's report to the leader.
  using ReportSender = std::function<void(const proto::PeerReport&)>;

  PeerService(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
              Candidacy& candidacy, ReportSender send_report);

  void handle_leadership_change();
  // Sets what the node announces while it does not lead: the leader that it reaches directly.
  void set_relay_announcement(proto::Announcement announcement);
  void send_reply(OriginId origin, PendingReply& reply);
  // Hands the lease to the first standby, or tells the leader not to rely on this node.
  void shut_down();
  void describe_succession(proto::NodeStatus& status) const;

 private:
  struct Peer {
    std::string address;
    Instant open_time;
    std::optional<proto::PeerReport> report;
    std::uint64_t sent_index = 0;                  // Of the newest commit point that the peer was sent.
    std::optional<std::string> sent_announcement;  // Serialized, without its point.
    proto::CreditDemand demand;
    // In ticks.
    std::uint64_t demand_age = 0;
    std::uint64_t request_age = 0;
    std::uint64_t input_age = 0;
  };
  struct Handover {
    std::uint64_t epoch;
    std::string successor;
  };

  void handle_open(ChannelId id, const proto::Hello& hello);
  void handle_input(ChannelId id, PeerCodec::Input& input);
  void handle_close(ChannelId id);
  void handle_tick();
  Succession::Reports collect_reports() const;
  Succession::Reports::const_iterator find_successor(const Succession::Reports& reports) const;
  Version compute_required_floor(Duration retention) const;
  void update_succession();
  void hand_over_lease(std::string successor);
  void announce_release(const Handover& handover);
  void check_load();
  void check_reach();
  void check_client_rows();
  void check_writable_quorum();
  void check_table_servers();
  // Returns an eligible node whose report satisfies `is_capable`, preferably a standby.
  std::optional<std::string> find_capable_node(const std::function<bool(const proto::PeerReport&)>& is_capable) const;
  proto::Announcement describe_leadership() const;
  // Returns one announcement for each of peers_, in their order.
  std::vector<proto::Announcement> grant_credits(const proto::Announcement& announcement) const;
  void update_announcement();
  void broadcast_version();
  proto::PeerReport create_report() const;

  EventLoop& loop_;
  std::string address_;
  const LeaderOptions& options_;
  Store& store_;
  Candidacy& candidacy_;
  ReportSender send_report_;
  ChannelHub<PeerCodec> channels_;
  std::map<ChannelId, Peer> peers_;
  proto::Announcement relay_announcement_;
  std::uint64_t broadcast_index_ = 0;
  bool has_new_active_peer_ = false;
  std::optional<Succession> succession_;
  std::optional<Handover> handover_;  // Until the lease has ended.
  // For how many ticks another node has had the writable quorum that this leader lacks.
  Version last_tick_version_ = 0;  // Committed, at the previous tick of a lease.
  std::uint64_t unwritable_tick_count_ = 0;
  KeyProbe key_probe_{store_.get_row_reader()};
  CommitHistory history_;
  ContactClock contact_clock_;
  LeaderFitness fitness_{history_};
  Instant tick_time_;         // When the next tick is due.
  Duration tick_lateness_{};  // Smoothed.
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> broadcast_timer_;
};

}  // namespace tillerkv
