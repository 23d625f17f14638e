// Caches the ranges of the arcade actors, without sessions, from a running cluster. Each second it prints how many
// ranges are loaded and current, so that the cost of a fault can be read off. See journal/subscriptions.md.
//
//   range_cache_benchmark ACTOR_COUNT SECONDS NODE_ADDRESS...
//
// Each address gets one client, with an equal share of the actors.
#include <atomic>
#include <charconv>
#include <deque>
#include <iostream>
#include <thread>

#include "client/client_core.h"
#include "runtime/posix_host.h"

namespace tillerkv {
namespace {

using client::CachedRange;

constexpr Duration kSampleInterval = 20ms;
constexpr std::size_t kSampleStride = 257;

// One client. Its constructor and destructor run while its loop does not.
class CachingClient final : private CachedRange::Listener {
 public:
  CachingClient(EventLoop& loop, const std::string& address, std::size_t first_actor, std::size_t actor_stride,
                std::size_t actor_count)
      : loop_(loop),
        core_(client::ClientCore::create_core(loop, loop, nullptr, {address}, {})),
        timer_(loop.create_timer([this] { sample_versions(); })) {
    for (std::size_t actor = first_actor; actor < actor_count; actor += actor_stride) {
      CachedRange& range =
          core_->get_range_cache().add_range(get_prefix_range(fmt::format("actor/{:08x}/", actor)), 0, *this);
      if (actor / actor_stride % kSampleStride == 0) samples_.push_back({&range});
    }
    timer_->start(kSampleInterval);
  }
  ~CachingClient() { core_->close(); }

  std::atomic<std::size_t> reload_count = 0;
  std::atomic<std::size_t> used_bytes = 0;
  // From the start until every sampled range was loaded; 0 before.
  std::atomic<std::int64_t> load_ms = 0;
  // The longest time for which the version of a sampled range has stood still, since this was reset.
  std::atomic<std::int64_t> max_age_ms = 0;

 private:
  struct Sample {
    const CachedRange* range;
    Version version = 0;
    Instant change_time{};
  };

  void handle_range_change(CachedRange& range) override { reload_count += !range.is_usable(); }

  void sample_versions() {
    timer_->start(kSampleInterval);
    const Instant now = loop_.get_time();
    if (!start_time_) start_time_ = now - kSampleInterval;
    bool is_loaded = true;
    for (Sample& sample : samples_) {
      if (sample.range->is_usable() && sample.range->get_version() > sample.version) {
        sample = {sample.range, sample.range->get_version(), now};
      }
      is_loaded &= sample.version != 0;
      if (sample.version != 0)
        max_age_ms = std::max<std::int64_t>(max_age_ms, to_milliseconds(now - sample.change_time));
    }
    if (is_loaded && load_ms == 0) load_ms = to_milliseconds(now - *start_time_);
    used_bytes = core_->get_range_cache().get_used_bytes();
  }

  EventLoop& loop_;
  std::shared_ptr<client::ClientCore> core_;
  std::vector<Sample> samples_;
  std::optional<Instant> start_time_;
  std::unique_ptr<Timer> timer_;
};

// Returns 0 if `text` is not a number.
std::size_t parse_count(std::string_view text) {
  std::size_t count = 0;
  return std::from_chars(text.begin(), text.end(), count).ptr == text.end() ? count : 0;
}

int run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() < 3 || parse_count(arguments[0]) == 0 || parse_count(arguments[1]) == 0) {
    std::cerr << "usage: range_cache_benchmark ACTOR_COUNT SECONDS NODE_ADDRESS...\n";
    return 2;
  }
  const Result<std::unique_ptr<PosixHost>> host = PosixHost::create({});
  if (!host) {
    std::cerr << host.error().message << '\n';
    return 1;
  }
  std::deque<CachingClient> clients;
  for (const std::string& address : std::span(arguments).subspan(2)) {
    clients.emplace_back((*host)->create_loop("cache"), address, clients.size(), arguments.size() - 2,
                         parse_count(arguments[0]));
  }
  (*host)->start();
  for (std::size_t second = 1; second <= parse_count(arguments[1]); ++second) {
    std::this_thread::sleep_for(1s);
    std::size_t loaded_count = 0;
    std::size_t reload_count = 0;
    std::size_t used_bytes = 0;
    std::int64_t load_ms = 0;
    std::int64_t max_age_ms = 0;
    for (CachingClient& client : clients) {
      loaded_count += client.load_ms != 0;
      reload_count += client.reload_count;
      used_bytes += client.used_bytes;
      load_ms = std::max<std::int64_t>(load_ms, client.load_ms);
      max_age_ms = std::max(max_age_ms, client.max_age_ms.exchange(0));
    }
    std::cout << fmt::format("second={} loaded_clients={} load_ms={} max_age_ms={} reload_count={} used_mib={}\n",
                             second, loaded_count, load_ms, max_age_ms, reload_count, used_bytes >> 20)
              << std::flush;
  }
  (*host)->stop();
  return 0;
}

}  // namespace
}  // namespace tillerkv

int main(int argument_count, char** arguments) {
  return tillerkv::run_benchmark({arguments + 1, arguments + argument_count});
}
