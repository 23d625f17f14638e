#include "client/raw_client.h"

#include "client/client_core.h"

namespace tillerkv::client {

std::shared_ptr<ClientCore> RawClient::get_core() const { return database_.owner_->get_core(); }

Future<proto::Message> RawClient::send_request(proto::Message message) const {
  const std::shared_ptr<ClientCore> core = database_.owner_->get_core();
  return core->start_operation<proto::Message>([core, deadline = core->compute_deadline(timeout_),
                                                message = std::move(message)](Promise<proto::Message> promise) mutable {
    core->get_dispatcher().submit_request(std::move(message), deadline,
                                          [promise = std::move(promise)](Response& response) {
                                            if (response.error)
                                              return promise.set_result(std::unexpected(*response.error));
                                            promise.set_result(std::move(*response.reply));
                                          });
  });
}

Future<Version> RawClient::confirm_version() const {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::VALIDATE);
  Result<proto::CommitReply> reply = co_await send_commit(std::move(request));
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  co_return reply->version();
}

Future<proto::RangeReply> RawClient::read_page(Version version, KeyRange range, std::uint32_t limit) const {
  proto::Message message;
  message.mutable_read_request()->set_version(version);
  proto::RangeRequest& scan = *message.mutable_read_request()->add_ranges();
  scan.set_begin(std::move(range.begin));
  scan.set_end(std::move(range.end));
  scan.set_limit(limit);
  Result<proto::Message> response = co_await send_request(std::move(message));
  if (!response) co_return std::unexpected(std::move(response.error()));
  proto::ReadReply& reply = *response->mutable_read_reply();
  if (reply.version() != version || reply.ranges_size() != 1) {
    co_return make_error(ErrorCode::protocol_error, "a read at version {} returned {} ranges at version {}", version,
                         reply.ranges_size(), reply.version());
  }
  co_return std::move(*reply.mutable_ranges(0));
}

Future<proto::CommitReply> RawClient::send_commit(proto::CommitRequest request) const {
  proto::Message message;
  *message.mutable_commit_request() = std::move(request);
  Result<proto::Message> reply = co_await send_request(std::move(message));
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  co_return std::move(*reply->mutable_commit_reply());
}

}  // namespace tillerkv::client
