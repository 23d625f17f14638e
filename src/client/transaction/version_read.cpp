#include "client/transaction/version_read.h"

#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr Duration kRetryDelay = 10ms;

class VersionRead : public std::enable_shared_from_this<VersionRead> {
 public:
  VersionRead(ClientCore& core, proto::Message message, Instant deadline, RequestDispatcher::Callback callback)
      : core_(core), message_(std::move(message)), deadline_(deadline), callback_(std::move(callback)) {}

  void send_read() {
    if (core_.is_closed()) return fail_read(make_closed_error());
    const Version version = message_.read_request().version();
    if (confirmed_version_ && *confirmed_version_ < version) {
      return fail_read(format_error(ErrorCode::future_version, "version {} is above the committed version {}", version,
                                    *confirmed_version_));
    }
    if (core_.get_loop().get_time() >= deadline_ && is_confirming_) {
      return fail_read(format_error(
          ErrorCode::timeout, "no replica served version {}, and no leader confirmed that it is uncommitted", version));
    }
    core_.get_dispatcher().submit_request(message_, deadline_,
                                          std::bind_front(&VersionRead::handle_response, shared_from_this()));
  }

 private:
  void handle_response(Response& response) {
    if (!response.error || response.error->code != ErrorCode::future_version) return callback_(response);
    count_probe("named_version_not_found");
    if (!std::exchange(is_confirming_, true)) request_confirmation();
    core_.get_delays().schedule_task(std::min(deadline_, core_.get_loop().get_time() + kRetryDelay),
                                     std::bind_front(&VersionRead::send_read, shared_from_this()));
  }

  // The reply also advances the client's commit point, which proves the version to the next read.
  void request_confirmation() {
    proto::Message message;
    message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
    core_.get_dispatcher().submit_request(std::move(message), deadline_, [self = shared_from_this()](Response& reply) {
      if (!reply.error) self->confirmed_version_ = reply.reply->commit_reply().version();
    });
  }

  void fail_read(Error error) {
    Response response{.request = message_, .error = std::move(error)};
    callback_(response);
  }

  ClientCore& core_;  // Its dispatcher or its delay queue owns this read.
  proto::Message message_;
  Instant deadline_;
  RequestDispatcher::Callback callback_;
  bool is_confirming_ = false;
  std::optional<Version> confirmed_version_;  // Covers every commit that was acknowledged before this read started.
};

}  // namespace

void submit_version_read(ClientCore& core, proto::Message message, Instant deadline,
                         RequestDispatcher::Callback callback) {
  std::make_shared<VersionRead>(core, std::move(message), deadline, std::move(callback))->send_read();
}

}  // namespace tillerkv::client
