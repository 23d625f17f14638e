#include "handles.h"

namespace tillerkv::nodejs {
namespace {

void enqueue_message(Arguments arguments) {
  const auto time = convert_delivery_time(arguments[3].As<Napi::Number>().DoubleValue() / 1000);
  if (!time) throw convert_error(arguments.Env(), time.error());
  std::optional<std::string> message_id;
  if (!arguments[4].IsUndefined()) message_id = parse_bytes(arguments[4], "messageId");
  const std::string value = parse_bytes(arguments[2], "value");
  Handle& handle = get_handle(arguments);
  handle.report_memory(arguments.Env(), handle.reported_bytes + value.size());
  check_result(arguments, get_object<Transaction>(arguments).enqueue(parse_bytes(arguments[1], "queue"), value,
                                                                     {*time, message_id}));
}

Napi::Value create_consumer(Arguments arguments) {
  const std::string queue = parse_bytes(arguments[1], "queue");
  ConsumeOptions options{.timeout = parse_timeout(arguments[4])};
  if (!arguments[2].IsUndefined()) options.max_attempts = parse_unsigned(arguments[2], "maxAttempts", kMaxUint32);
  if (!arguments[3].IsUndefined()) options.concurrency = parse_unsigned(arguments[3], "concurrency", kMaxUint32);
  const Handle& handle = get_handle(arguments);
  const auto* session = std::get_if<Session>(&handle.object);
  return create_handle(
      arguments.Env(), handle.database,
      session ? QueueConsumer(*session, queue, options) : QueueConsumer(handle.database, queue, options));
}

}  // namespace

void add_queue_functions(Exports& exports) {
  exports.add_function("enqueue", [](Arguments arguments) { enqueue_message(arguments); });
  exports.add_function("cancelMessage", [](Arguments arguments) {
    check_result(arguments, get_object<Transaction>(arguments).cancel_message(parse_bytes(arguments[1], "queue"),
                                                                              parse_bytes(arguments[2], "messageId")));
  });
  exports.add_function("createConsumer", [](Arguments arguments) { return create_consumer(arguments); });
  exports.add_function("claimMessages", [](Arguments arguments) {
    return convert_future(arguments, get_object<QueueConsumer>(arguments).claim_messages());
  });
  exports.add_function("takeMessage", [](Arguments arguments) {
    const auto& transaction = std::get<Transaction>(arguments[1].As<Napi::External<Handle>>().Data()->object);
    return convert_future(
        arguments, get_object<QueueConsumer>(arguments).take_message(transaction, parse_bytes(arguments[2], "claim")));
  });
  exports.add_function("releaseClaim", [](Arguments arguments) {
    return convert_future(arguments,
                          get_object<QueueConsumer>(arguments).release_claim(parse_bytes(arguments[1], "claim")));
  });
  exports.add_function("stopClaims", [](Arguments arguments) { get_object<QueueConsumer>(arguments).stop_claims(); });
}

}  // namespace tillerkv::nodejs
