#include "checker/workload/actor.h"

#include <algorithm>
#include <array>
#include <map>

namespace tillerkv::checker {
namespace {

constexpr std::array<std::size_t, 6> kPipelineDepths = {1, 2, 4, 16, 16, 64};
constexpr std::uint64_t kMaxBurstCount = 6;

class Actor {
 public:
  Actor(Recorder& recorder, Game game, const WorkloadOptions& options, std::string client_id)
      : recorder_(recorder), game_(std::move(game)), options_(options), client_id_(std::move(client_id)) {}

  Future<void> execute_bursts() {
    AWAIT_OR_RETURN(source, open_session());
    for (std::uint64_t count = 1 + recorder_.draw_below(kMaxBurstCount); count > 0 && !recorder_.is_expired();
         --count) {
      co_await start_burst(source);
      const std::uint64_t choice = recorder_.draw_below(8);
      if (choice == 0) {
        co_await replace_session(source);
      } else if (choice == 1) {
        co_await recorder_.sleep_up_to(options_.max_open_duration);
      } else if (choice < 6) {
        co_await finish_calls();
      }
    }
    co_await finish_calls();
    if (recorder_.draw_one_in(2)) std::ignore = co_await source.session->close(options_.timeout);
    co_return {};
  }

 private:
  Future<Source> open_session() {
    SessionOptions options{.cache_ranges = game_.draw_cache_ranges()};
    options.pipeline_depth = kPipelineDepths[recorder_.draw_below(kPipelineDepths.size())];
    AWAIT_OR_RETURN(source, recorder_.open_session(client_id_, options));
    cache_ranges_[source.session_id] = options.cache_ranges;
    co_return source;
  }

  // Reads the cache as soon as `call` has returned, when its commit has often not reached the cached ranges.
  Future<std::uint64_t> read_snapshot_after(Future<std::uint64_t> call, Source source) {
    const Result<std::uint64_t> unknown_sequence = co_await call;
    co_await recorder_.read_cached_snapshot(source, cache_ranges_.at(source.session_id));
    co_return unknown_sequence;
  }

  void start_call(const Source& source) {
    auto [label, body] = game_.draw_actor_body();
    if (recorder_.draw_one_in(2)) body = std::bind_front(&Game::count_call, &game_, std::move(body));
    if (recorder_.draw_one_in(16)) {
      transactions_.push_back(recorder_.commit_transaction(source, label, std::move(body)));
    } else {
      cached_calls_.push_back(recorder_.run_cached_call(source, label, std::move(body)));
      if (recorder_.draw_one_in(4)) cached_calls_.back() = read_snapshot_after(std::move(cached_calls_.back()), source);
    }
  }

  Future<void> start_burst(Source source) {
    const bool has_other_writers = recorder_.draw_one_in(2);
    for (std::uint64_t count = 1 + recorder_.draw_below(recorder_.draw_one_in(16) ? 40 : 6); count > 0; --count) {
      start_call(source);
      if (has_other_writers && recorder_.draw_one_in(3)) {
        auto [label, body] = game_.draw_actor_body();
        transactions_.push_back(recorder_.run_transaction(recorder_.draw_source(), label, std::move(body)));
      }
      if (recorder_.draw_one_in(4)) co_await recorder_.sleep_up_to(options_.max_short_timeout);
    }
    co_return {};
  }

  // The old copy of the actor continues to call, during the opening and after it.
  Future<void> replace_session(Source& source) {
    Future<Source> opening = open_session();
    co_await start_burst(source);
    AWAIT_OR_RETURN(successor, opening);
    const Source fenced = std::exchange(source, std::move(successor));
    if (recorder_.draw_one_in(2)) transactions_.push_back(recorder_.wait_until_fenced(fenced));
    co_return co_await start_burst(fenced);
  }

  // Once all outcomes are known, acknowledging them loses none. A resend may then get outcome_discarded.
  Future<void> finish_calls() {
    std::uint64_t last_unknown_sequence = 0;
    for (Future<std::uint64_t>& call : std::exchange(cached_calls_, {})) {
      last_unknown_sequence = std::max(last_unknown_sequence, (co_await call).value_or(0));
    }
    for (Future<void>& transaction : std::exchange(transactions_, {})) co_await transaction;
    if (last_unknown_sequence != 0 && !recorder_.is_expired() && recorder_.draw_one_in(2)) {
      co_await recorder_.acknowledge_outcomes({client_id_, last_unknown_sequence});
    }
    co_return {};
  }

  Recorder& recorder_;
  Game game_;
  const WorkloadOptions& options_;
  std::string client_id_;
  std::map<std::uint64_t, std::vector<CacheRange>> cache_ranges_;  // By session ID.
  std::vector<Future<std::uint64_t>> cached_calls_;
  std::vector<Future<void>> transactions_;
};

}  // namespace

Future<void> run_actor(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string client_id) {
  Actor actor(recorder, game.create_actor_game(), options, std::move(client_id));
  co_return co_await actor.execute_bursts();
}

}  // namespace tillerkv::checker
