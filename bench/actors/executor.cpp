// The executor for C++; see __main__.py.
#include <tillerkv/tillerkv.h>

#include <cstring>
#include <iostream>
#include <random>

namespace tillerkv {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr int kReadCount = 4;
constexpr int kWriteCount = 2;

template <typename T>
T get_or_exit(Result<T> result) {
  if (result) return std::move(*result);
  std::cerr << result.error().message << '\n';
  std::quick_exit(1);
}

Future<void> update_state(Transaction transaction, const std::string& prefix, std::uint64_t row_count) {
  thread_local std::mt19937_64 generator(std::random_device{}());
  const std::uint64_t first_row = generator() % row_count;
  std::vector<std::string> keys(kReadCount, prefix);
  for (int offset = 0; offset < kReadCount; ++offset) keys[offset] += std::to_string((first_row + offset) % row_count);
  auto values = co_await transaction.get_many(keys);
  if (!values) co_return std::unexpected(values.error());
  for (int index = 0; index < kWriteCount; ++index) {
    std::string& value = (*values)[index].value();
    std::int64_t counter = 0;
    std::memcpy(&counter, value.data(), sizeof(counter));
    ++counter;
    std::memcpy(value.data(), &counter, sizeof(counter));
    if (Result<void> written = transaction.set(keys[index], value); !written) co_return written;
  }
  co_return {};
}

// It has either a session or a host.
struct Actor {
  std::string id;
  std::string prefix;
  std::optional<Session> session;
  std::optional<ActorHost> host;
};

Future<std::int64_t> repeat_action(const Actor& actor, std::uint64_t row_count, Clock::time_point end_time) {
  const auto function = [&](Transaction& transaction) { return update_state(transaction, actor.prefix, row_count); };
  std::int64_t commit_count = 0;
  for (; Clock::now() < end_time; ++commit_count) {
    const Result<void> result =
        co_await (actor.host ? actor.host->run(actor.id, function) : actor.session->run(function));
    if (!result) co_return std::unexpected(result.error());
  }
  co_return commit_count;
}

std::vector<Actor> open_actors(const Database& database, int actor_count, const std::string& mode) {
  std::optional<ActorHost> host;
  if (mode == "hosted") {
    host =
        get_or_exit(database.open_actor_host("actors", {.name = "executor", .cache_prefixes = {"actor/{}/"}}).wait());
  }
  std::vector<Actor> actors;
  std::vector<Future<Session>> openings;
  for (int index = 0; index < actor_count; ++index) {
    const std::string prefix = "actor/" + std::to_string(index) + "/";
    actors.push_back({std::to_string(index), prefix, std::nullopt, host});
    SessionOptions options;
    if (mode == "cached") options.cache_ranges.push_back({prefix, get_prefix_end(prefix)});
    if (!host) openings.push_back(database.open_session(prefix, std::move(options)));
  }
  for (std::size_t index = 0; index < openings.size(); ++index)
    actors[index].session = get_or_exit(openings[index].wait());
  return actors;
}

void run_actors(const std::vector<std::string>& arguments) {
  const Database database = get_or_exit(connect(arguments.at(1)));
  const Clock::time_point open_time = Clock::now();
  const std::vector<Actor> actors = open_actors(database, std::stoi(arguments.at(2)), arguments.at(5));

  const Clock::time_point start_time = Clock::now();
  const auto end_time = start_time + std::chrono::duration_cast<Clock::duration>(Seconds(std::stod(arguments.at(6))));
  std::vector<Future<std::int64_t>> loops;
  for (int call = 0; call < std::stoi(arguments.at(4)); ++call) {
    for (const Actor& actor : actors) loops.push_back(repeat_action(actor, std::stoull(arguments[3]), end_time));
  }
  std::int64_t commit_count = 0;
  for (Future<std::int64_t>& loop : loops) commit_count += get_or_exit(loop.wait());
  std::cout << commit_count << ' ' << Seconds(start_time - open_time).count() << ' '
            << Seconds(Clock::now() - start_time).count() << '\n';
}

}  // namespace
}  // namespace tillerkv

int main(int argument_count, char** arguments) { tillerkv::run_actors({arguments, arguments + argument_count}); }
