#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "tests/support/simulated_scheduler.h"
#include "wire.pb.h"

namespace tillerkv {

struct BatchPart;
class SimulatedHost;
class SimulatedLoop;

// A frame that has reached its destination. Each part of a frame of batches counts as a frame; see BatchPart.
struct SimulatedFrame {
  const std::string& source_address;
  const std::string& target_address;
  Service service;
  std::string_view payload;

  // Cheap: does not parse the body.
  proto::Message::BodyCase get_type() const;
  proto::Message decode_message() const;
};

// Turns a well-formed encoded_commit into the commit_request that was sent. SimulatedFrame reports it in that form.
void restore_commit_request(proto::Message& message);

enum class FrameAction {
  deliver,
  hold,      // It and all later frames of its direction wait, until retry_held_frames or set_filter.
  reset,     // Resets the connection, which loses the frame.
  drop,      // Later frames are delivered without it. TCP never does this, nor the next.
  postpone,  // Later frames pass it, and it waits as with `hold`.
};

struct NetworkOptions {
  DelayDistribution latency{.minimum = 50us, .maximum = 250us};
  // For each write.
  double reset_probability = 0;
  // For each frame that `may_duplicate` accepts: the receiver gets it twice. TCP never does this.
  double duplicate_probability = 0;
  std::function<bool(const SimulatedFrame&)> may_duplicate;
};

// Connections with TCP semantics between simulated hosts. It must outlive the hosts.
class SimulatedNetwork {
 public:
  using Filter = std::function<FrameAction(const SimulatedFrame&)>;

  explicit SimulatedNetwork(SimulatedScheduler& scheduler, NetworkOptions options = {});
  ~SimulatedNetwork();

  SimulatedScheduler& get_scheduler() const { return scheduler_; }
  NetworkOptions& get_options() { return options_; }

  // While blocked, data from `source_address` to `target_address` waits, and neither can connect to the other.
  void set_blocked(const std::string& source_address, const std::string& target_address, bool is_blocked);
  // Blocks or unblocks both directions.
  void set_partitioned(const std::string& first_address, const std::string& second_address, bool is_partitioned);
  // Blocks or unblocks all traffic of `address`, independently of the above.
  void set_isolated(const std::string& address, bool is_isolated);
  // Undoes the three calls above. None of them affects the connections of a host to itself.
  void heal_partitions();
  // The frames from `source_address` to `target_address` share one queue with this rate. 0 removes the limit.
  // An empty `target_address` matches all other machines that have no limit of their own.
  void set_bandwidth(const std::string& source_address, const std::string& target_address, double bytes_per_second);
  // Resets each connection between the two addresses with `probability`; an empty `second_address` matches all.
  // With `is_half_open`, only the first address is told, and the other learns of it when it next sends.
  void reset_connections(const std::string& first_address, const std::string& second_address = "",
                         double probability = 1, bool is_half_open = false);

  // `filter` decides each arriving frame. It runs outside every loop, and must not crash a host or replace itself:
  // it can schedule a task that does.
  void set_filter(Filter filter);
  void retry_held_frames();
  // `resolver` returns the address that a new connection from its first argument to its second reaches, like a proxy.
  using AddressResolver = std::function<std::string(const std::string&, const std::string&)>;
  void set_address_resolver(AddressResolver resolver) { resolver_ = std::move(resolver); }

  // The remaining methods are for the simulated host and loop.
  void attach_host(SimulatedHost& host);
  void detach_host(SimulatedHost& host, bool is_silent);
  std::unique_ptr<Connection> open_connection(SimulatedLoop& loop, const std::string& address, Service service);

 private:
  struct Machine;
  struct Segment;
  struct Socket;
  class SimulatedConnection;
  using SocketPtr = std::shared_ptr<Socket>;

  Machine& get_machine(const std::string& address);
  void write_output(const SocketPtr& socket);
  void send_segment(const SocketPtr& target, Segment segment, Duration latency);
  void close_socket(const SocketPtr& socket, bool should_notify_peer);
  void abort_socket(const SocketPtr& socket, bool should_notify_peer);
  void discard_suffix(Socket& target);
  void schedule_arrival(const SocketPtr& socket, Duration delay);
  void receive_segments(const SocketPtr& socket);
  bool receive_segment(const SocketPtr& socket, Segment& segment);
  bool receive_frame(const SocketPtr& socket, std::string& payload);
  bool receive_parts(const SocketPtr& socket, std::string& payload, std::vector<BatchPart>& parts);
  bool draw_duplication(const SimulatedFrame& frame);
  void apply_action(const SocketPtr& socket, FrameAction action, bool is_duplicated, std::string payload);
  void accept_socket(const SocketPtr& socket);
  void hold_socket(const SocketPtr& socket);
  void notify_reader(const SocketPtr& socket);
  static void read_input(Socket& socket);

  SimulatedScheduler& scheduler_;
  NetworkOptions options_;
  Filter filter_;
  AddressResolver resolver_;
  std::map<std::string, std::unique_ptr<Machine>> machines_;
  std::vector<SocketPtr> held_sockets_;
};

}  // namespace tillerkv
