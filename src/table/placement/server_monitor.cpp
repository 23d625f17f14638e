#include "table/placement/server_monitor.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

// About the duration of a move.
constexpr Duration kDiskWindow = 60s;

}  // namespace

ServerMonitor::ServerMonitor(EventLoop& loop, Identity identity, std::string name, Duration idle_timeout,
                             std::function<void(const ServerMonitor&)> handle_change)
    : loop_(loop),
      identity_(std::move(identity)),
      name_(std::move(name)),
      idle_timeout_(idle_timeout),
      handle_change_(std::move(handle_change)),
      detector_(loop, {.min_timeout = kMinStatusInterval, .max_timeout = idle_timeout},
                {.send_probe = [this](std::uint64_t id) { link_->send_message(create_ping(id)); },
                 .handle_change =
                     [this] {
                       if (is_suspected()) handle_change_(*this);
                     },
                 .is_receiving = [this] { return link_->take_transfer_progress(); },
                 .owes_reply = [this] { return is_status_expected_; }}),
      outage_start_(loop.get_time()) {}

void ServerMonitor::request_status() {
  proto::Message message;
  message.mutable_shard_status_request();
  link_->send_message(message);
}

void ServerMonitor::expect_status() {
  // The next unrequested status could arrive after the detector's timeout.
  const bool is_paced = compute_status_interval(identity_.context->get_size()) > kMinStatusInterval;
  if (status_ && !is_status_expected_ && is_paced) request_status();
  is_status_expected_ = status_.has_value();
  detector_.record_request();
}

std::uint64_t ServerMonitor::find_unbound_disk_id() const {
  const std::uint64_t disk_id = status_ ? get_newest_disk_id(link_->get_peer()) : 0;
  return disk_id == bound_disk_id_ ? 0 : disk_id;
}

void ServerMonitor::update_address(const proto::Server& server, const std::string& address) {
  bound_disk_id_ = server.disk_id();
  is_in_maintenance_ = server.maintenance_end_ms() != 0;
  if ((status_ && find_unbound_disk_id() == 0) || (link_ && link_->get_address() == address)) return;
  handle_close();
  Channel::Handlers handlers;
  handlers.handle_open = [this] {
    request_status();
    detector_.measure_round_trip();
  };
  handlers.handle_message = [this](proto::Message& message) -> Result<void> {
    if (message.has_ping()) {
      detector_.record_probe_reply(message.ping().id());
      return {};
    }
    if (!message.has_shard_status()) return reject_message(message);
    if (const std::string& peer_name = link_->get_peer().name(); peer_name != name_) {
      return make_error(ErrorCode::unavailable, "{} belongs to table server {}, expected {}", link_->get_address(),
                        quote_key(peer_name), quote_key(name_));
    }
    handle_status(*message.mutable_shard_status());
    return {};
  };
  handlers.handle_close = [this](const Error&) { handle_close(); };
  link_ = std::make_unique<Link>(loop_, identity_, address, Service::shard, idle_timeout_, std::move(handlers));
}

void ServerMonitor::request_flush(std::uint64_t index) {
  proto::Message message;
  message.mutable_shard_status_request()->set_flush_index(index);
  link_->send_message(message);
}

void ServerMonitor::handle_status(proto::ShardStatus& status) {
  is_status_expected_ = false;
  detector_.record_arrival();
  if (!status_) connection_time_ = loop_.get_time();
  if (!status_ || status.copied_bytes() != status_->copied_bytes() || status.is_copy_rate_limited()) {
    copy_progress_time_ = loop_.get_time();
  }
  if (status.has_shards()) {
    google::protobuf::RepeatedPtrField<proto::ShardReport> shards;
    shards.Swap(status.mutable_shards());
    std::sort(shards.pointer_begin(), shards.pointer_end(),
              [](const auto* left, const auto* right) { return left->begin() < right->begin(); });
    std::vector<std::string> begins;
    for (const proto::ShardReport& shard : shards) {
      if (shard.readable_from() == 0) begins.push_back(shard.begin());
    }
    if (std::exchange(incomplete_shard_begins_, begins) != begins) copy_progress_time_ = loop_.get_time();
    auto complete_status = std::make_shared<proto::ShardStatus>(status);
    complete_status->mutable_shards()->Swap(&shards);
    status_with_shards_ = std::move(complete_status);
  }
  flushed_index_ = status.flushed_index();
  if (loop_.get_time() >= disk_window_end_) {
    disk_window_end_ = loop_.get_time() + kDiskWindow;
    max_free_bytes_ = {0, max_free_bytes_[0]};
  }
  max_free_bytes_[0] = std::max(max_free_bytes_[0], status.free_disk_bytes());
  if (status.error().code() == 0) {
    outage_start_.reset();
  } else if (!outage_start_) {
    outage_start_ = loop_.get_time();
  }
  status_ = std::move(status);
  handle_change_(*this);
}

void ServerMonitor::handle_close() {
  is_status_expected_ = false;
  detector_.stop_monitoring();
  if (!status_) return;
  status_.reset();
  status_with_shards_.reset();
  if (!outage_start_) outage_start_ = loop_.get_time();
  handle_change_(*this);
}

bool ServerMonitor::is_disk_full() const {
  return status_ && decode_error(status_->error()).code == ErrorCode::out_of_space;
}

ServerView ServerMonitor::create_view() const {
  const std::uint64_t free_bytes = status_ ? status_->free_disk_bytes() : 0;
  const std::uint64_t unbound_disk_id = find_unbound_disk_id();
  // The rows on any other disk than the bound one, even on a copy of it, permit no trim, no end of a move and no
  // erasure elsewhere.
  const bool is_bound = unbound_disk_id == 0 || bound_disk_id_ == 0;
  return {.is_connected = status_.has_value(),
          .is_healthy = !outage_start_,
          .is_disk_full = is_disk_full(),
          .is_disk_filling = free_bytes != 0 && free_bytes < std::ranges::max(max_free_bytes_) / 2,
          .outage_duration = outage_start_ ? loop_.get_time() - *outage_start_ : Duration(),
          .copy_stall_duration = status_ ? loop_.get_time() - copy_progress_time_ : Duration(),
          .flushed_index = flushed_index_,
          .status = is_bound ? status_with_shards_ : nullptr,
          .address = status_ ? link_->get_address() : "",
          .connection_time = connection_time_,
          .unbound_disk_id = unbound_disk_id,
          .zone = status_ ? link_->get_peer().zone() : "",
          .is_log_only = status_ && link_->get_peer().is_log_only(),
          .is_in_maintenance = is_in_maintenance_};
}

}  // namespace tillerkv
