#include <arpa/inet.h>
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <future>
#include <map>
#include <thread>

#include "runtime/address.h"
#include "runtime/connector.h"

namespace tillerkv {
namespace {

// Answers for the names under ".test", which never reach a real name server.
class FakeNameServer {
 public:
  struct Record {
    std::vector<std::string> addresses{"127.0.0.1"};
    int error_code = 0;
    bool is_blocked = false;
  };

  void set_record(const std::string& host, Record record) {
    const std::lock_guard lock(mutex_);
    records_[host] = std::move(record);
    condition_.notify_all();
  }

  Record look_up_record(const std::string& host) {
    std::unique_lock lock(mutex_);
    ++lookup_counts_[host];
    condition_.wait(lock, [&] { return !records_[host].is_blocked; });
    return records_[host];
  }

  int get_lookup_count(const std::string& host) {
    const std::lock_guard lock(mutex_);
    return lookup_counts_[host];
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<std::string, Record> records_;
  std::map<std::string, int> lookup_counts_;
};

FakeNameServer& get_name_server() {
  // Never destroyed: a lookup may still be blocked at exit.
  static auto* const server = new FakeNameServer();
  return *server;
}

class NameResolutionTest : public testing::Test {
 protected:
  void SetUp() override {
    connector->add_accept_handler(Service::client, [](Stream) {});
    thread = std::thread([this] { connector->run(); });
  }
  void TearDown() override {
    connector->request_stop();
    thread.join();
  }

  struct Attempt {
    std::future<bool> is_connected;
    Task abandon_attempt;
  };

  Attempt start_attempt(const std::string& host) const {
    std::promise<bool> result;
    return {result.get_future(),
            connector->connect(
                format_address({host, connector->get_listen_port()}), Service::client, [](ConnectPhase) {},
                [result = std::move(result)](const Result<Stream>& stream) mutable {
                  result.set_value(stream.has_value());
                })};
  }

  bool connect_to_host(const std::string& host) const { return start_attempt(host).is_connected.get(); }

  // Requires each connection to succeed.
  void connect_until_lookup_count(const std::string& host, int expected_count) const {
    for (; name_server.get_lookup_count(host) < expected_count; std::this_thread::sleep_for(10ms)) {
      ASSERT_TRUE(connect_to_host(host));
    }
  }

  FakeNameServer& name_server = get_name_server();
  std::unique_ptr<Connector> connector =
      Connector::create({.listen_address = "127.0.0.1:0", .handshake_timeout = 30s}).value();
  std::thread thread;
};

TEST_F(NameResolutionTest, BlockedLookupDelaysNeitherOtherNamesNorDestruction) {
  name_server.set_record("blocked.test", {.is_blocked = true});
  const Attempt attempt = start_attempt("blocked.test");
  EXPECT_TRUE(connect_to_host("other.test"));
  EXPECT_EQ(attempt.is_connected.wait_for(0s), std::future_status::timeout);
}

TEST_F(NameResolutionTest, LookupOutlivesAbandonedAttempts) {
  name_server.set_record("slow.test", {.is_blocked = true});
  for (int index = 0; index < 10; ++index) {
    Attempt attempt = start_attempt("slow.test");
    attempt.abandon_attempt();
    EXPECT_FALSE(attempt.is_connected.get());
  }
  Attempt attempt = start_attempt("slow.test");
  ASSERT_TRUE(connect_to_host("127.0.0.1"));
  name_server.set_record("slow.test", {});
  EXPECT_TRUE(attempt.is_connected.get());
  EXPECT_EQ(name_server.get_lookup_count("slow.test"), 1);
}

TEST_F(NameResolutionTest, KnownNameSurvivesFailedAndBlockedLookups) {
  ASSERT_TRUE(connect_to_host("known.test"));
  name_server.set_record("known.test", {.error_code = EAI_AGAIN});
  connect_until_lookup_count("known.test", 3);
  name_server.set_record("known.test", {.is_blocked = true});
  connect_until_lookup_count("known.test", 4);
  EXPECT_TRUE(connect_to_host("known.test"));
}

TEST_F(NameResolutionTest, FollowsNameThatAppearsMovesAndDisappears) {
  name_server.set_record("moving.test", {.error_code = EAI_NONAME});
  EXPECT_FALSE(connect_to_host("moving.test"));
  const std::array<FakeNameServer::Record, 2> unusable_records{
      {{.addresses = {"127.0.0.2"}}, {.error_code = EAI_NONAME}}};
  for (const FakeNameServer::Record& record : unusable_records) {
    name_server.set_record("moving.test", {});
    while (!connect_to_host("moving.test")) std::this_thread::sleep_for(10ms);
    name_server.set_record("moving.test", record);
    while (connect_to_host("moving.test")) std::this_thread::sleep_for(10ms);
  }
  EXPECT_GE(name_server.get_lookup_count("moving.test"), 5);
}

TEST_F(NameResolutionTest, TriesNextAddressWhileFirstDropsPackets) {
  // A listener with a full backlog drops SYN packets, as a machine that is off does.
  const Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  const Descriptor backlog_entry(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{AF_INET, htons(connector->get_listen_port()), {htonl(INADDR_LOOPBACK + 1)}};
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  ASSERT_EQ(::bind(listener.get_number(), generic_address, sizeof(address)), 0);
  ASSERT_EQ(::listen(listener.get_number(), 0), 0);
  ASSERT_EQ(::connect(backlog_entry.get_number(), generic_address, sizeof(address)), 0);
  name_server.set_record("several.test", {.addresses = {"127.0.0.2", "127.0.0.1"}});
  EXPECT_TRUE(connect_to_host("several.test"));
}

TEST_F(NameResolutionTest, ForkWaitsForLookupUpToItsLimit) {
  name_server.set_record("fork.test", {.is_blocked = true});
  Attempt attempt = start_attempt("fork.test");
  while (name_server.get_lookup_count("fork.test") == 0) std::this_thread::sleep_for(1ms);
  const Instant start_time = std::chrono::steady_clock::now();
  const pid_t child_id = ::fork();
  if (child_id == 0) ::_exit(0);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
  ASSERT_EQ(::waitpid(child_id, nullptr, 0), child_id);
  name_server.set_record("fork.test", {});
  EXPECT_TRUE(connect_to_host("after-fork.test"));
}

}  // namespace
}  // namespace tillerkv

// Replaces the function of the C library in this test binary.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's names are reserved.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  const auto library_function = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || !std::string_view(host).ends_with(".test")) {
    return library_function(host, service, hints, result);
  }
  const auto record = tillerkv::get_name_server().look_up_record(host);
  if (record.error_code != 0) return record.error_code;
  for (const std::string& address : record.addresses) {
    if (const int code = library_function(address.c_str(), service, hints, result); code != 0) return code;
    result = &(*result)->ai_next;
  }
  return 0;
}
