#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>
#include <future>
#include <thread>

#include "runtime/address.h"
#include "runtime/descriptor.h"
#include "runtime/posix_host.h"
#include "runtime/preamble.h"
#include "wire.pb.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

proto::Error make_message(std::string text) {
  proto::Error message;
  message.set_message(std::move(text));
  return message;
}

// One end of a connection. It reports its frames and its close to the test's thread.
struct Endpoint : ConnectionHandler {
  explicit Endpoint(std::unique_ptr<Connection> new_connection) : connection(std::move(new_connection)) {
    connection->set_handler(*this);
  }
  void handle_frame(std::string_view payload) override {
    proto::Error message;
    EXPECT_TRUE(message.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
    texts.push_back(message.message());
    if (should_echo) connection->send_frame(message);
    if (texts.size() == close_after_count) connection.reset();
  }
  void handle_close(const Error& error) override { close_error.set_value(error); }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> texts;
  std::promise<Error> close_error;
  std::size_t close_after_count = 0;
  bool should_echo = false;
};

class HostTest : public testing::Test {
 protected:
  void start_host(Duration handshake_timeout = 60s) {
    host =
        PosixHost::create({.listen_address = "127.0.0.1:0", .handshake_timeout = handshake_timeout, .limits = limits})
            .value();
    loop = &host->create_loop("test");
    host->add_acceptor(Service::client, *loop, [this](std::unique_ptr<Connection> connection) {
      Endpoint& endpoint = accepted.emplace_back(std::move(connection));
      endpoint.should_echo = true;
      endpoint.close_after_count = server_close_after_count;
      if (accepted.size() == 1) first_accepted.set_value(&endpoint);
    });
    host->start();
  }
  void TearDown() override { host->stop(); }

  void run_on_loop(const std::function<void()>& function) {
    std::promise<void> completion;
    loop->post([&] {
      function();
      completion.set_value();
    });
    completion.get_future().wait();
  }

  void run_as_loop(const std::function<void()>& function) {
    while (!loop->try_acquire()) std::this_thread::yield();
    loop->run_posted_tasks();
    function();
    loop->release();
  }

  // Sends `texts` before the connection is established, and returns the error that closes it.
  Error exchange_frames(const std::string& address, Service service, const std::vector<std::string>& texts = {}) {
    run_on_loop([&] {
      client.emplace(loop->connect(address, service));
      for (const std::string& text : texts) client->connection->send_frame(make_message(text));
    });
    return client->close_error.get_future().get();
  }

  std::string get_address() const { return format_address({"127.0.0.1", host->get_listen_port()}); }

  void connect_socket(const Descriptor& socket) const {
    const sockaddr_in address{AF_INET, htons(host->get_listen_port()), {htonl(INADDR_LOOPBACK)}};
    ASSERT_EQ(::connect(socket.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  }

  static Preamble exchange_preambles(const Descriptor& socket, Preamble preamble) {
    EXPECT_EQ(::send(socket.get_number(), &preamble, sizeof(preamble), 0), sizeof(preamble));
    EXPECT_EQ(::recv(socket.get_number(), &preamble, sizeof(preamble), MSG_WAITALL), sizeof(preamble));
    return preamble;
  }

  static bool wait_for_end_of_stream(const Descriptor& socket) {
    char byte = 0;
    return ::recv(socket.get_number(), &byte, 1, 0) == 0;
  }

  ConnectionLimits limits;
  std::unique_ptr<PosixHost> host;
  EventLoop* loop = nullptr;
  std::size_t server_close_after_count = 0;
  std::deque<Endpoint> accepted;
  std::promise<Endpoint*> first_accepted;
  std::optional<Endpoint> client;
  std::vector<std::unique_ptr<Timer>> timers;
  Descriptor raw_socket{::socket(AF_INET, SOCK_STREAM, 0)};
};

TEST_F(HostTest, WritesBufferedFramesWhenHandlerDestroysConnection) {
  server_close_after_count = 3;
  start_host();
  const Error error = exchange_frames(get_address(), Service::client, {"a", "", "c", "unread"});
  EXPECT_EQ(error.code, ErrorCode::unavailable);
  EXPECT_THAT(client->texts, ElementsAre("a", "", "c"));
}

TEST_F(HostTest, DeliversFramesLargerThanSocketBuffersInOrder) {
  start_host();
  std::vector<std::string> texts;
  texts.reserve(24);
  for (int index = 0; index < 24; ++index) texts.emplace_back((std::size_t{1} << index) + index, 'a' + index);
  run_on_loop([&] {
    client.emplace(loop->connect(format_address({"localhost", host->get_listen_port()}), Service::client));
    client->close_after_count = texts.size();
    for (const std::string& text : texts) client->connection->send_frame(make_message(text));
  });
  first_accepted.get_future().get()->close_error.get_future().wait();
  EXPECT_TRUE(client->texts == texts);
}

TEST_F(HostTest, ReportsServiceThatIsNotOffered) {
  start_host();
  EXPECT_EQ(exchange_frames(get_address(), Service::log).code, ErrorCode::protocol_error);
}

TEST_F(HostTest, DisplacesOldestHandshakeAtLimit) {
  limits.max_handshake_count = 1;
  start_host(1h);
  connect_socket(raw_socket);
  const Descriptor newer_socket(::socket(AF_INET, SOCK_STREAM, 0));
  connect_socket(newer_socket);
  EXPECT_TRUE(wait_for_end_of_stream(raw_socket));
  EXPECT_EQ(exchange_preambles(newer_socket, {.service = Service::client}).service, Service::client);
}

TEST_F(HostTest, RefusesPlaintextClientAtLimit) {
  limits.max_client_count = 1;
  start_host();
  connect_socket(raw_socket);
  EXPECT_EQ(exchange_preambles(raw_socket, {.service = Service::client}).service, Service::client);
  EXPECT_EQ(exchange_frames(get_address(), Service::client).code, ErrorCode::overloaded);
}

TEST_F(HostTest, ReportsMalformedAddress) {
  start_host();
  EXPECT_EQ(exchange_frames("127.0.0.1", Service::client).code, ErrorCode::invalid_argument);
}

TEST_F(HostTest, ReportsPortInUse) {
  start_host();
  EXPECT_THAT(PosixHost::create({.listen_address = get_address()}).error().message, HasSubstr("already in use"));
}

TEST_F(HostTest, AnswersOtherProtocolVersionWithItsOwnAndCloses) {
  start_host();
  connect_socket(raw_socket);
  const Preamble preamble{.protocol_version = 77, .service = Service::client};
  EXPECT_EQ(exchange_preambles(raw_socket, preamble).protocol_version, kProtocolVersion);
  EXPECT_TRUE(wait_for_end_of_stream(raw_socket));
  EXPECT_THAT(validate_preamble(preamble, Transport::plaintext).error().message,
              HasSubstr("version 77, and this process uses version 3"));
}

TEST_F(HostTest, ClosesConnectionWithoutPreambleAfterHandshakeTimeout) {
  start_host(10ms);
  connect_socket(raw_socket);
  EXPECT_TRUE(wait_for_end_of_stream(raw_socket));
}

TEST_F(HostTest, RejectsOversizedFrameFromItsLength) {
  start_host();
  connect_socket(raw_socket);
  exchange_preambles(raw_socket, {.service = Service::client});
  const std::uint32_t length = kMaxFrameBytes + 1;
  ASSERT_EQ(::send(raw_socket.get_number(), &length, sizeof(length), 0), sizeof(length));
  EXPECT_EQ(first_accepted.get_future().get()->close_error.get_future().get().code, ErrorCode::too_large);
}

TEST_F(HostTest, AcceptsConnectionAfterDescriptorsWereExhausted) {
  start_host();
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  // The sanitizers need descriptors to check a type for the first time.
  EXPECT_EQ(exchange_frames(get_address(), Service::log).code, ErrorCode::protocol_error);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  connect_socket(raw_socket);
  std::this_thread::sleep_for(50ms);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(exchange_preambles(raw_socket, {.service = Service::client}).service, Service::client);
}

TEST_F(HostTest, RunsTimersInDeadlineOrderWithoutCancelledOnes) {
  start_host();
  std::vector<int> order;
  std::promise<void> completion;
  run_on_loop([&] {
    for (int index = 0; index < 4; ++index) {
      timers.push_back(loop->create_timer([&, index] {
        timers[index].reset();
        order.push_back(index);
        if (index == 0) completion.set_value();
      }));
      timers.back()->start(1h);
    }
    timers[3]->start(0ms);
    timers[2]->start(1ms);
    timers[1]->start(2ms);
    timers[0]->start(3ms);
    timers[1]->cancel();
  });
  completion.get_future().wait();
  EXPECT_THAT(order, ElementsAre(3, 2, 0));
}

TEST_F(HostTest, TimerThatRestartsItselfDoesNotStarveConnections) {
  server_close_after_count = 1;
  start_host();
  run_on_loop([&] {
    timers.push_back(loop->create_timer([this] { timers[0]->start(0ms); }));
    timers[0]->start(0ms);
  });
  exchange_frames(get_address(), Service::client, {"a"});
  EXPECT_THAT(client->texts, ElementsAre("a"));
}

TEST_F(HostTest, CannotBeAcquiredWhileItRunsTask) {
  start_host();
  run_on_loop([&] { EXPECT_FALSE(std::async(std::launch::async, [&] { return loop->try_acquire(); }).get()); });
}

TEST_F(HostTest, AcquiringThreadRunsAfterItsPostedTasks) {
  start_host();
  int step_count = 0;
  for (int index = 0; index < 1000; ++index) {
    loop->post([&, index] { EXPECT_EQ(step_count++, 2 * index); });
    run_as_loop([&] { EXPECT_EQ(step_count++, 2 * index + 1); });
  }
}

TEST_F(HostTest, RunsTimerAndWritesFramesOfAcquiringThread) {
  server_close_after_count = 1;
  start_host();
  for (const Duration delay : {Duration::zero(), Duration(1ms)}) {
    std::promise<void> expiry;
    run_as_loop([&] { timers.emplace_back(loop->create_timer([&] { expiry.set_value(); }))->start(delay); });
    expiry.get_future().wait();
  }
  run_as_loop([&] { client.emplace(loop->connect(get_address(), Service::client)); });
  first_accepted.get_future().wait();
  for (bool is_connected = false; !is_connected;) {
    run_as_loop([&] { is_connected = client->connection->get_connect_phase() == ConnectPhase::complete; });
  }
  run_as_loop([&] { client->connection->send_frame(make_message("a")); });
  client->close_error.get_future().wait();
  EXPECT_THAT(client->texts, ElementsAre("a"));
}

TEST_F(HostTest, DropsEventOfConnectionThatAcquiringThreadDestroyed) {
  start_host();
  run_on_loop([&] { client.emplace(loop->connect(get_address(), Service::client)); });
  Endpoint* server = first_accepted.get_future().get();
  for (bool is_connected = false; !is_connected;) {
    run_as_loop([&] { is_connected = client->connection->get_connect_phase() == ConnectPhase::complete; });
  }
  run_as_loop([&] {
    server->connection.reset();
    // The loop's wait returns the end of the client's stream meanwhile.
    std::this_thread::sleep_for(20ms);
    client->connection.reset();
  });
  run_on_loop([] {});
  EXPECT_EQ(client->close_error.get_future().wait_for(0s), std::future_status::timeout);
}

TEST_F(HostTest, DestroysPendingTasksThatOwnConnections) {
  start_host();
  host->stop();
  const auto token = std::make_shared<int>();
  loop->post([token, connection = loop->connect(get_address(), Service::client)] {});
  host->stop();
  EXPECT_EQ(token.use_count(), 1);
}

TEST(AddressTest, ParsesOnlyHostAndPort) {
  for (const char* text : {"127.0.0.1:7100", "[::1]:65535", "db-1.example:1"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:5", "a b:1"}) {
    EXPECT_FALSE(parse_address(text).has_value()) << text;
  }
}

}  // namespace
}  // namespace tillerkv
