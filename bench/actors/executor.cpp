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

Future<std::int64_t> repeat_action(Session session, std::uint64_t row_count, Clock::time_point end_time) {
  const auto function = [&](Transaction& transaction) {
    return update_state(transaction, session.get_client_id(), row_count);
  };
  std::int64_t commit_count = 0;
  for (; Clock::now() < end_time; ++commit_count) {
    if (const Result<void> result = co_await session.run(function); !result) co_return std::unexpected(result.error());
  }
  co_return commit_count;
}

void run_actors(const std::vector<std::string>& arguments) {
  const Database database = get_or_exit(connect(arguments.at(1)));
  const Clock::time_point open_time = Clock::now();
  std::vector<Future<Session>> openings;
  for (int actor = 0; actor < std::stoi(arguments.at(2)); ++actor) {
    const std::string prefix = "actor/" + std::to_string(actor) + "/";
    SessionOptions options;
    if (arguments.at(5) == "1") options.cache_ranges.push_back({prefix, get_prefix_end(prefix)});
    openings.push_back(database.open_session(prefix, std::move(options)));
  }
  std::vector<Session> sessions;
  sessions.reserve(openings.size());
  for (Future<Session>& opening : openings) sessions.push_back(get_or_exit(opening.wait()));

  const Clock::time_point start_time = Clock::now();
  const auto end_time = start_time + std::chrono::duration_cast<Clock::duration>(Seconds(std::stod(arguments.at(6))));
  std::vector<Future<std::int64_t>> loops;
  for (int call = 0; call < std::stoi(arguments.at(4)); ++call) {
    for (const Session& session : sessions)
      loops.push_back(repeat_action(session, std::stoull(arguments[3]), end_time));
  }
  std::int64_t commit_count = 0;
  for (Future<std::int64_t>& loop : loops) commit_count += get_or_exit(loop.wait());
  std::cout << commit_count << ' ' << Seconds(start_time - open_time).count() << ' '
            << Seconds(Clock::now() - start_time).count() << '\n';
}

}  // namespace
}  // namespace tillerkv

int main(int argument_count, char** arguments) { tillerkv::run_actors({arguments, arguments + argument_count}); }
