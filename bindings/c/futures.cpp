#include "futures.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <deque>

namespace tillerkv::c_api {

// A thread-safe queue of tokens. Its eventfd is readable while the queue is not empty, unless that is deferred.
class Notifier {
 public:
  explicit Notifier(int descriptor) : descriptor_(descriptor) {}
  ~Notifier() { ::close(descriptor_); }

  int get_descriptor() const { return descriptor_; }

  void add_token(std::uint64_t token) {
    const std::lock_guard lock(mutex_);
    tokens_.push_back(token);
    update_descriptor();
  }

  void defer_signal() {
    const std::lock_guard lock(mutex_);
    is_deferred_ = true;
  }

  std::size_t take_tokens(std::span<std::uint64_t> output) {
    const std::lock_guard lock(mutex_);
    is_deferred_ = false;
    // Remaining tokens get a new signal, which an edge-triggered poll needs.
    if (eventfd_t count = 0; std::exchange(is_readable_, false)) ::eventfd_read(descriptor_, &count);
    const std::size_t count = std::min(output.size(), tokens_.size());
    std::copy_n(tokens_.begin(), count, output.begin());
    tokens_.erase(tokens_.begin(), tokens_.begin() + count);
    update_descriptor();
    return count;
  }

 private:
  void update_descriptor() {
    if (!tokens_.empty() && !is_deferred_ && !std::exchange(is_readable_, true)) ::eventfd_write(descriptor_, 1);
  }

  const int descriptor_;
  std::mutex mutex_;
  std::deque<std::uint64_t> tokens_;
  bool is_readable_ = false;
  bool is_deferred_ = false;
};

Completion::~Completion() {
  if (unseen_error_) detail::log_discarded_error(*unseen_error_);
}

void Completion::complete_future(BuildResult build_result) {
  std::unique_lock lock(mutex_);
  if (is_complete_) return;
  build_result_ = std::move(build_result);
  is_complete_ = true;
  lock.unlock();
  condition_.notify_all();
  if (notifier_) notifier_->add_token(token_);
}

void Completion::complete_as_cancelled() {
  complete_future(
      [](ResultBuilder& builder) { builder.set_error(format_error(ErrorCode::cancelled, "the call was cancelled")); });
}

bool Completion::request_notification(std::shared_ptr<Notifier> notifier, std::uint64_t token) {
  if (is_inherited()) return false;
  const std::lock_guard lock(mutex_);
  if (is_complete_) return false;
  notifier_ = std::move(notifier);
  token_ = token;
  return true;
}

void Completion::wait_until_complete() {
  if (is_inherited()) return;
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_complete(); });
}

void Completion::build_result(ResultBuilder& builder) {
  if (!is_complete_) return builder.set_error(detail::make_fork_error());
  unseen_error_.reset();
  build_result_(builder);
}

}  // namespace tillerkv::c_api

struct tillerkv_notifier {  // NOLINT(readability-identifier-naming)
  std::shared_ptr<tillerkv::c_api::Notifier> queue;
};

namespace tillerkv::c_api {
extern "C" {

tillerkv_bytes tillerkv_get_error_name(uint32_t code) {
  const std::string_view name = get_error_name(static_cast<ErrorCode>(code));
  return {name.data(), name.size()};
}

void tillerkv_free_error(tillerkv_error* error) { delete static_cast<OwnedError*>(error); }

const tillerkv_result* tillerkv_get_result(tillerkv_future* future) {
  if (!future->completion->is_complete() && !future->completion->is_inherited()) return nullptr;
  std::call_once(future->build_flag, [future] {
    future->completion->build_result(future->builder);
    future->reading_iterator = 0;
    if (const auto transaction = std::exchange(future->reading_transaction, std::nullopt)) {
      const tillerkv_error* error = future->builder.result.error;
      if (error != nullptr && error->code == TILLERKV_CANCELLED) transaction->invalidate("a read was cancelled");
      --transaction->activity->unretrieved_read_count;
    }
  });
  return &future->builder.result;
}

const tillerkv_result* tillerkv_wait_for_result(tillerkv_future* future) {
  future->completion->wait_until_complete();
  return tillerkv_get_result(future);
}

void tillerkv_cancel_future(tillerkv_future* future) {
  if (future->completion->is_complete() || future->completion->is_inherited()) return;
  if (future->cancel_operation) return future->cancel_operation();
  future->completion->complete_as_cancelled();
}

void tillerkv_free_future(tillerkv_future* future) {
  if (future == nullptr) return;
  if (future->is_cancelled_when_freed) tillerkv_cancel_future(future);
  if (future->completion->is_inherited()) {
    // Never destroyed: its result belongs to the parent process, whose threads may have been waiting at the fork.
    future->completion->self_reference = future->completion;
  } else if (future->reading_iterator != 0) {
    tillerkv_release_handle(future->reading_iterator);
  }
  delete future;
}

tillerkv_notifier* tillerkv_create_notifier() {
  const int descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return descriptor < 0 ? nullptr : new tillerkv_notifier{std::make_shared<Notifier>(descriptor)};
}

void tillerkv_free_notifier(tillerkv_notifier* notifier) { delete notifier; }

int tillerkv_get_notifier_descriptor(const tillerkv_notifier* notifier) { return notifier->queue->get_descriptor(); }

bool tillerkv_request_notification(tillerkv_future* future, tillerkv_notifier* notifier, uint64_t token) {
  return future->completion->request_notification(notifier->queue, token);
}

void tillerkv_defer_notifications(tillerkv_notifier* notifier) { notifier->queue->defer_signal(); }

size_t tillerkv_take_notifications(tillerkv_notifier* notifier, uint64_t* tokens, size_t capacity, bool is_blocking) {
  while (capacity > 0) {
    pollfd request{.fd = notifier->queue->get_descriptor(), .events = POLLIN};
    if (is_blocking) ::poll(&request, 1, -1);
    const std::size_t count = notifier->queue->take_tokens({tokens, capacity});
    if (count > 0 || !is_blocking) return count;
  }
  return 0;
}

tillerkv_future* tillerkv_read_batch(tillerkv_handle stream, tillerkv_timeout timeout) {
  return start_operation<BatchReader>(stream, [&](const BatchReader& read_batch) { return read_batch(timeout); });
}

}  // extern "C"
}  // namespace tillerkv::c_api
