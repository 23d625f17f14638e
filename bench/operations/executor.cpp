// Executes one job of job.py through the C++ client. It reads the job, prints "ready", waits for a line, and prints the
// result.
#include <tillerkv/tillerkv.h>
#include <zlib.h>

#include <iostream>
#include <nlohmann/json.hpp>

namespace tillerkv::operations {

using Clock = std::chrono::steady_clock;

struct Step {
  std::string operation;
  std::vector<std::string> arguments;
  std::uint32_t number = 0;
  bool is_reverse = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Step, operation, arguments, number, is_reverse)

struct Job {
  std::vector<std::vector<Step>> transactions;
  std::string mode;
  std::size_t concurrency = 1;
  double duration = 0;
  Version version = 0;
  std::string client_id;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Job, transactions, mode, concurrency, duration, version, client_id)

// What a transaction read. Its checksum is computed outside the timed interval.
struct Answer {
  std::uint32_t compute_checksum() const {
    uLong checksum = 0;
    const auto add_bytes = [&](const std::string& bytes) {
      checksum = crc32_z(checksum, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
    };
    for (const auto& value : values) add_bytes(value.value_or(""));
    for (const KeyValue& row : rows) add_bytes(row.key + row.value);
    return checksum;
  }

  std::vector<std::optional<std::string>> values;
  std::vector<KeyValue> rows;
};

template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

Future<Answer> execute_read(const Reader& reader, const Step& step) {
  Answer answer;
  if (step.operation == "get") {
    answer.values.push_back(require_value(co_await reader.get(step.arguments[0])));
  } else if (step.operation == "get_many") {
    answer.values = require_value(co_await reader.get_many(step.arguments));
  } else if (step.operation == "iterate") {
    for (const RangeIterator pages = reader.iterate_range(step.arguments[0], step.arguments[1]);
         pages.has_next_page();) {
      std::ranges::move(require_value(co_await pages.read_page()), std::back_inserter(answer.rows));
    }
  } else {
    answer.rows =
        require_value(co_await reader.get_range(step.arguments[0], step.arguments[1], step.number, step.is_reverse));
  }
  co_return answer;
}

class Executor {
 public:
  Executor(Database database, Job job) : database_(std::move(database)), job_(std::move(job)) {
    snapshot_ = require_value(
        database_.snapshot({.version = job_.version == 0 ? std::nullopt : std::optional(job_.version)}).wait());
    if (job_.mode == "session") session_ = require_value(database_.open_session(job_.client_id).wait());
    if (job_.mode == "cached") {
      session_ = require_value(database_.open_session(job_.client_id, {.cache_ranges = {{"", "\xff"}}}).wait());
    }
  }

  Future<nlohmann::json> execute_job() {
    // Continues on the client's thread.
    co_await database_.sleep_for(std::chrono::milliseconds(1));
    start_time_ = Clock::now();
    std::vector<Future<bool>> workers;
    workers.reserve(job_.concurrency);
    for (std::size_t index = 0; index < job_.concurrency; ++index) workers.push_back(run_worker());
    for (Future<bool>& worker : workers) require_value(co_await worker);
    co_return nlohmann::json{
        {"latencies", latencies_}, {"checksums", checksums_}, {"elapsed", measure_seconds(start_time_)}};
  }

 private:
  static double measure_seconds(Clock::time_point start_time) {
    return std::chrono::duration<double>(Clock::now() - start_time).count();
  }

  Future<bool> run_worker() {
    while (job_.duration > 0 ? measure_seconds(start_time_) < job_.duration
                             : latencies_.size() < job_.transactions.size()) {
      const std::size_t index = latencies_.size();
      latencies_.emplace_back();
      checksums_.emplace_back();
      const Clock::time_point start_time = Clock::now();
      const Answer answer = require_value(co_await execute_transaction(index));
      latencies_[index] = measure_seconds(start_time);
      checksums_[index] = answer.compute_checksum();
    }
    co_return true;
  }

  Future<Answer> execute_transaction(std::size_t index) {
    const std::vector<Step>& steps = job_.transactions[index % job_.transactions.size()];
    const auto function = [&](Transaction& transaction) { return execute_steps(transaction, steps); };
    if (job_.mode == "read" && snapshot_) co_return co_await execute_read(*snapshot_, steps[0]);
    if (job_.mode == "snapshot")
      co_return co_await execute_read(require_value(co_await database_.snapshot()), steps[0]);
    if (job_.mode == "run") co_return co_await database_.run(function);
    if (session_) co_return co_await session_->run(function);
    Transaction transaction = database_.begin({.allow_stale = true});
    Result<Answer> answer = co_await function(transaction);
    require_value(co_await transaction.commit({.client_id = job_.client_id, .sequence = index + 1}));
    co_return answer;
  }

  Future<Answer> execute_steps(Transaction& transaction, const std::vector<Step>& steps) {
    Answer answer;
    for (const Step& step : steps) {
      const std::vector<std::string>& arguments = step.arguments;
      if (step.operation == "set") {
        require_value(transaction.set(arguments[0], arguments[1]));
      } else if (step.operation == "clear") {
        require_value(transaction.clear(arguments[0]));
      } else if (step.operation == "clear_range") {
        require_value(transaction.clear_range(arguments[0], arguments[1]));
      } else if (step.operation == "add") {
        require_value(transaction.add(arguments[0], 1));
      } else if (step.operation == "increment") {
        const std::string value = require_value(co_await transaction.get(arguments[0])).value_or("0");
        if (step.number > 0) co_await database_.sleep_for(std::chrono::milliseconds(step.number));
        require_value(transaction.set(arguments[0], std::to_string(std::stoull(value) + 1)));
      } else {
        answer = require_value(co_await execute_read(transaction, step));
      }
    }
    co_return answer;
  }

  const Database database_;
  const Job job_;
  std::optional<Snapshot> snapshot_;
  std::optional<Session> session_;
  Clock::time_point start_time_;
  std::vector<double> latencies_;
  std::vector<std::uint32_t> checksums_;
};

}  // namespace tillerkv::operations

int main(int argument_count, char** arguments) try {
  using namespace tillerkv::operations;
  if (argument_count != 2) throw std::invalid_argument("usage: operations_executor ADDRESSES");
  std::ios::sync_with_stdio(false);
  std::string line;
  std::getline(std::cin, line);
  Executor executor(require_value(tillerkv::connect(arguments[1])), nlohmann::json::parse(line).get<Job>());
  std::cout << "ready\n" << std::flush;
  std::getline(std::cin, line);
  std::cout << require_value(executor.execute_job().wait()) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
