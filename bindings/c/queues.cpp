#include "futures.h"

namespace tillerkv::c_api {
extern "C" {

tillerkv_error* tillerkv_enqueue(tillerkv_handle transaction, tillerkv_bytes queue, tillerkv_bytes value,
                                 int64_t deliver_at_ms, tillerkv_bytes message_id) {
  return call_object<TrackedTransaction>(transaction, [&](const Transaction& object) -> Result<void> {
    if (const auto valid = convert_delivery_time(static_cast<double>(deliver_at_ms) / 1000); !valid) {
      object.invalidate(valid.error().message);
      return std::unexpected(valid.error());
    }
    EnqueueOptions options{std::chrono::system_clock::time_point(std::chrono::milliseconds(deliver_at_ms))};
    if (message_id.data != nullptr) options.message_id = parse_bytes(message_id);
    return object.enqueue(parse_bytes(queue), parse_bytes(value), options);
  });
}

tillerkv_error* tillerkv_cancel_message(tillerkv_handle transaction, tillerkv_bytes queue, tillerkv_bytes message_id) {
  return call_object<TrackedTransaction>(transaction, [&](const Transaction& object) {
    return object.cancel_message(parse_bytes(queue), parse_bytes(message_id));
  });
}

tillerkv_future* tillerkv_create_consumer(tillerkv_handle source, tillerkv_bytes queue, uint32_t max_attempts,
                                          uint32_t concurrency, tillerkv_timeout timeout) {
  return start_operation<Database, Session>(source, [&](const auto& object) {
    return wrap_object(QueueConsumer(object, parse_bytes(queue), {max_attempts, concurrency, parse_timeout(timeout)}));
  });
}

tillerkv_future* tillerkv_claim_messages(tillerkv_handle consumer) {
  return start_operation<QueueConsumer>(consumer, [](const QueueConsumer& object) {
    tillerkv_future* future = wrap_future(object.claim_messages());
    future->is_cancelled_when_freed = true;
    return set_cancellation(future, [object] { object.stop_claims(); });
  });
}

tillerkv_future* tillerkv_take_message(tillerkv_handle consumer, tillerkv_handle transaction, tillerkv_bytes claim) {
  const Result<std::shared_ptr<const TrackedTransaction>> attempt = find_object<TrackedTransaction>(transaction);
  if (!attempt) return wrap_error(attempt.error());
  const auto convert = [](ResultBuilder& builder, const std::optional<QueueMessage>& message) {
    if (!message) return;
    builder.set_element(
        tillerkv_message{make_view(message->value), make_view(message->message_id), message->attempt_count});
  };
  return start_operation<QueueConsumer>(consumer, [&](const QueueConsumer& object) {
    return track_read(wrap_future(object.take_message(**attempt, parse_bytes(claim)), convert), **attempt);
  });
}

tillerkv_future* tillerkv_release_claim(tillerkv_handle consumer, tillerkv_bytes claim) {
  return start_operation<QueueConsumer>(consumer, [&](const QueueConsumer& object) {
    return set_cancellation(wrap_future(object.release_claim(parse_bytes(claim))), [object] { object.stop_claims(); });
  });
}

}  // extern "C"
}  // namespace tillerkv::c_api
