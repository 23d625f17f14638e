// The interfaces through which protocol logic reaches time, threads and the network.
// Production implements them with epoll, the simulator with a seeded scheduler.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/time.h"

namespace google::protobuf {
class MessageLite;
}

namespace tillerkv {

using Task = std::move_only_function<void()>;

// A longer frame closes the connection with ErrorCode::too_large, before its payload is buffered.
inline constexpr std::size_t kMaxFrameBytes = std::size_t{64} << 20;

// The component that a connection addresses. The numbers are part of the wire format.
// `admin` reaches the acceptor of `client`; without TLS, it counts against the connection limit of operators.
enum class Service : std::uint8_t {
  client = 1,
  peer = 2,
  log = 3,
  shard = 4,
  watch = 5,
  admin = 6,
  follower = 7,
  staging = 8,
  repair = 9,
  feed = 10,
  proxy = 11,
  proxied = 12
};

// What an outgoing connection waits for. The handshake timeout of the host bounds all of it.
enum class ConnectPhase { name_resolution, peer_reply, tls_handshake, complete };

// What the other end of a connection may do; each role includes those before it. Without TLS it is `server`.
enum class Role { read_only, read_write, admin, server };

// Runs one task on its loop. Destruction cancels it, and is allowed inside the task.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any pending expiry. With a zero `delay`, the task runs after the input that is ready now has been
  // handled and before buffered output is written, without a system call: this is how batches form.
  virtual void start(Duration delay) = 0;
  virtual void cancel() = 0;
  // False while the task runs.
  virtual bool is_pending() const = 0;
};

// Called on the connection's loop, never from inside a method of the Connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  // `payload` is valid until the call returns.
  virtual void handle_frame(std::string_view payload) = 0;
  // Precedes the handle_close for a frame above kMaxFrameBytes, so that the handler can send the reason. It must not
  // destroy the connection.
  virtual void handle_invalid_frame(const Error& /*error*/) {}
  // The last call. Also reports a failure to connect.
  virtual void handle_close(const Error& error) = 0;
};

// An ordered stream of frames: the receiver gets a prefix of what was sent. Destruction closes it, after one
// attempt to write buffered output; it is allowed inside a handler call, and no call follows.
class Connection {
 public:
  virtual ~Connection() = default;
  // Must be called before control returns to the loop.
  virtual void set_handler(ConnectionHandler& handler) = 0;
  // Buffers one frame, also before the connection is established. The frames of one loop iteration share one write.
  virtual void send_frame(const google::protobuf::MessageLite& message) = 0;
  // While set, send_frame starts no write, so that the frames of several iterations share one.
  virtual void hold_output(bool /*is_held*/) {}
  // Bytes that are buffered and not yet written.
  virtual std::size_t get_queued_bytes() const = 0;
  // Total bytes received, including those of an incomplete frame.
  virtual std::uint64_t get_received_bytes() const = 0;
  virtual Role get_peer_role() const = 0;
  virtual ConnectPhase get_connect_phase() const { return ConnectPhase::complete; }
  // Replaces kMaxFrameBytes for the frames that follow. It protects memory, so a simulated connection may ignore it.
  virtual void set_max_frame_bytes(std::size_t /*max_frame_bytes*/) {}
};

// One thread. Only `post` and `try_acquire` may be called from another thread, except before the host starts and after
// it stops.
class EventLoop {
 public:
  virtual ~EventLoop() = default;
  virtual Instant get_time() const = 0;
  // The wall clock, which may be wrong and may jump. It only labels commits.
  virtual std::uint64_t get_unix_time_ms() const = 0;
  // The CPU time that the loop's thread has used. Only that thread may call it. It costs a system call.
  virtual Duration get_cpu_time() const = 0;
  virtual std::uint64_t draw_random() = 0;
  // Tasks posted by one thread run in order.
  virtual void post(Task task) = 0;
  virtual std::unique_ptr<Timer> create_timer(Task task) = 0;
  // `address` is "host:port". Never blocks.
  virtual std::unique_ptr<Connection> connect(const std::string& address, Service service) = 0;

  // Succeeds only while the loop's thread is waiting for events. Until `release`, that thread does nothing, and the
  // calling thread may act as a task of the loop. It must first call run_posted_tasks, which keeps its tasks in order.
  virtual bool try_acquire() { return false; }
  virtual void run_posted_tasks() {}
  virtual void release() {}

  // Returns a uniformly distributed duration in [0, limit].
  Duration draw_jitter(Duration limit) { return Duration(draw_random() % (limit.count() + 1)); }
};

}  // namespace tillerkv
