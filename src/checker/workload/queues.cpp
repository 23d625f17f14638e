// The queue's own rows are outside the history. Each pending message has a recorded row with its value, which the same
// commits set and clear. A handler that commits for a message without that row writes a row under "wrong/".
#include "checker/workload/queues.h"

#include "client/layers/deterministic_queue.h"
#include "common/test_hooks.h"

namespace tillerkv::checker {
namespace {

constexpr std::uint64_t kMaxCommitCount = 8;
constexpr std::uint64_t kMessageIdCount = 2;
constexpr std::uint64_t kMaxDeliveryDelayMs = 100;
constexpr Duration kMaxPollDelay = 200ms;
constexpr Time kNanosecondsPerMillisecond = 1'000'000;

class QueueAction {
 public:
  QueueAction(Recorder& recorder, const WorkloadOptions& options) : recorder_(recorder), options_(options) {}

  Future<void> execute_action() {
    Future<void> first_consumer = consume_messages();
    Future<void> second_consumer = consume_messages();
    for (std::uint64_t count = 1 + recorder_.draw_below(kMaxCommitCount); count > 0; --count) {
      co_await recorder_.commit_transaction(recorder_.draw_source(), "enqueue",
                                            std::bind_front(&QueueAction::change_queue, this));
      co_await recorder_.sleep_up_to(options_.max_short_timeout);
    }
    while (!is_drained_ && !recorder_.is_expired()) {
      co_await recorder_.sleep_up_to(kMaxPollDelay);
      std::ignore = co_await recorder_.read_snapshot(recorder_.draw_source(), "queue_audit", {},
                                                     std::bind_front(&QueueAction::audit_rows, this));
    }
    stop_source_.request_stop();
    co_await first_consumer;
    co_return co_await second_consumer;
  }

 private:
  std::uint64_t get_time_ms() const { return options_.get_time() / kNanosecondsPerMillisecond; }
  std::string make_pending_key(const std::string& id_or_value) const { return row_prefix_ + "pending/" + id_or_value; }

  Future<void> change_queue(RecordedTransaction& transaction) {
    std::optional<std::string> id;
    if (recorder_.draw_one_in(2)) id = std::to_string(recorder_.draw_below(kMessageIdCount));
    if (id && recorder_.draw_one_in(4)) {
      transaction.clear(make_pending_key(*id));
      co_return transaction.get_transaction().cancel_message(queue_, *id);
    }
    const std::uint64_t due_ms =
        recorder_.draw_one_in(2) ? 0 : get_time_ms() + recorder_.draw_below(kMaxDeliveryDelayMs);
    const std::string value = fmt::format("{}.{}", due_ms, recorder_.create_serial_number());
    transaction.set(make_pending_key(id.value_or(value)), value);
    const std::chrono::system_clock::time_point due_time{std::chrono::milliseconds(due_ms)};
    co_return transaction.get_transaction().enqueue(queue_, value, {due_time, id});
  }

  Future<void> handle_claim(QueueConsumer consumer, std::string claim, RecordedTransaction& transaction) {
    transaction.mark_unrecorded_reads();
    AWAIT_OR_RETURN(message, consumer.take_message(transaction.get_transaction(), claim));
    // take_message may have written even without a result, so the history must show a write too.
    transaction.clear(row_prefix_);
    if (!message) co_return {};
    count_probe("queue_message_taken");
    const std::string key = make_pending_key(message->message_id.value_or(message->value));
    AWAIT_OR_RETURN(pending_value, transaction.get(key));
    if (pending_value != message->value || get_time_ms() < std::stoull(message->value)) {
      transaction.set(row_prefix_ + "wrong/" + message->value, "");
    }
    transaction.clear(key);
    co_return {};
  }

  Future<void> consume_messages() {
    // A shorter timeout would let the consumers take each other's claims forever on a slow network.
    const ConsumeOptions options{.max_attempts = UINT32_MAX,
                                 .concurrency = static_cast<std::uint32_t>(1 + recorder_.draw_below(3)),
                                 .timeout = 300ms,
                                 .stop_token = stop_source_.get_token()};
    const QueueConsumer consumer(recorder_.get_database(recorder_.draw_source().database_index), queue_, options);
    client::set_queue_clock(consumer, [this] { return get_time_ms(); });
    for (bool may_release = true;; may_release = false) {
      const Result<std::vector<std::string>> claims = co_await consumer.claim_messages();
      if (!claims) recorder_.report_violation(claims.error());
      if (!claims || claims->empty()) co_return {};
      for (const std::string& claim : *claims) {
        if (may_release && recorder_.draw_one_in(3)) {
          std::ignore = co_await consumer.release_claim(claim);
          continue;
        }
        if (recorder_.draw_one_in(6)) co_await recorder_.sleep_up_to(2 * options.timeout);
        co_await recorder_.run_transaction(recorder_.draw_source(), "handle_message",
                                           std::bind_front(&QueueAction::handle_claim, this, consumer, claim));
      }
    }
  }

  Future<void> audit_rows(RecordedReader& reader) {
    AWAIT_OR_RETURN(rows, reader.get_range(row_prefix_, row_prefix_ + '~'));
    const bool has_wrong_row = !rows.empty() && rows.back().first.starts_with(row_prefix_ + "wrong/");
    if (has_wrong_row) {
      recorder_.report_violation(format_error(
          ErrorCode::corruption, "a message took effect early, twice, or after its removal: {}", rows.back().first));
    }
    is_drained_ = rows.empty() || has_wrong_row;
    co_return {};
  }

  Recorder& recorder_;
  const WorkloadOptions& options_;
  const std::string name_ = fmt::format("queue/{}-{}/", options_.name, recorder_.create_serial_number());
  const std::string row_prefix_ = options_.key_prefix + name_;
  const std::string queue_ = options_.key_prefix + '~' + name_;
  std::stop_source stop_source_;
  bool is_drained_ = false;
};

}  // namespace

Future<void> run_queue(Recorder& recorder, const WorkloadOptions& options) {
  QueueAction action(recorder, options);
  co_return co_await action.execute_action();
}

}  // namespace tillerkv::checker
