#include "queues.h"

#include "conversions.h"

namespace tillerkv::python {
namespace {

template <typename Source>
QueueConsumer create_consumer(const Source& source, py::handle queue, py::handle max_attempts, py::handle concurrency,
                              double timeout) {
  return {source,
          parse_bytes(queue, "queue"),
          {.max_attempts = parse_integer<std::uint32_t>(max_attempts, "max_attempts"),
           .concurrency = parse_integer<std::uint32_t>(concurrency, "concurrency"),
           .timeout = parse_timeout(timeout)}};
}

py::list convert_claims(const std::vector<std::string>& claims) {
  py::list list;
  for (const std::string& claim : claims) list.append(py::bytes(claim));
  return list;
}

py::object convert_message(const std::optional<QueueMessage>& message) {
  if (!message) return py::none();
  return py::make_tuple(py::bytes(message->value),
                        message->message_id ? py::object(py::bytes(*message->message_id)) : py::none(),
                        message->attempt_count);
}

}  // namespace

void define_queue_functions(py::module_& module) {
  module.def("enqueue", [](const Transaction& transaction, py::handle queue, py::handle value, double unix_time,
                           py::handle message_id) {
    const auto time = convert_delivery_time(unix_time);
    if (!time) raise_error(time.error());
    EnqueueOptions options{.deliver_at = *time};
    if (!message_id.is_none()) options.message_id = parse_bytes(message_id, "message_id");
    check_result(transaction.enqueue(parse_bytes(queue, "queue"), parse_bytes(value, "value"), options));
  });
  module.def("cancel_message", [](const Transaction& transaction, py::handle queue, py::handle message_id) {
    check_result(transaction.cancel_message(parse_bytes(queue, "queue"), parse_bytes(message_id, "message_id")));
  });
  py::class_<QueueConsumer>(module, "QueueConsumer")
      .def(py::init(&create_consumer<Database>))
      .def(py::init(&create_consumer<Session>))
      .def("claim_messages",
           [](const QueueConsumer& consumer) { return Operation::create(consumer.claim_messages(), convert_claims); })
      .def("take_message",
           [](const QueueConsumer& consumer, const Transaction& transaction, py::handle claim) {
             return Operation::create(consumer.take_message(transaction, parse_bytes(claim, "claim")), convert_message);
           })
      .def("release_claim",
           [](const QueueConsumer& consumer, py::handle claim) {
             return wrap_future(consumer.release_claim(parse_bytes(claim, "claim")));
           })
      .def("stop_claims", &QueueConsumer::stop_claims);
}

}  // namespace tillerkv::python
