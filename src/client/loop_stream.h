#pragma once

#include <list>

#include "client/client_core.h"
#include "tillerkv/stream.h"

namespace tillerkv::client {

// Callers that wait for a T, each with its own timeout and stop token. Use it only on the loop.
template <typename T>
class WaiterQueue {
 public:
  void add_waiter(ClientCore& core, const WatchOptions& options, Promise<T> promise, std::string_view subject) {
    const auto waiter = std::make_shared<Waiter>(std::move(promise));
    const auto end_wait = [&core, waiters = waiters_, weak_waiter = std::weak_ptr(waiter)](Error error) {
      if (const auto ended = weak_waiter.lock()) finish_wait(core, *waiters, ended, std::unexpected(std::move(error)));
    };
    waiter->position = waiters_->insert(waiters_->end(), waiter);
    waiter->timeout =
        core.get_delays().schedule_task(core.compute_deadline(options.timeout), [&core, end_wait, subject] {
          end_wait(core.is_closed() ? make_closed_error()
                                    : format_error(ErrorCode::timeout, "the timeout expired before {}", subject));
        });
    waiter->stop_callback.emplace(options.stop_token, [&core, end_wait] {
      core.post_task([end_wait] { end_wait(format_error(ErrorCode::cancelled, "the wait was cancelled")); });
    });
  }

  bool is_empty() const { return waiters_->empty(); }
  void complete_oldest(ClientCore& core, Result<T> result) {
    finish_wait(core, *waiters_, waiters_->front(), std::move(result));
  }

 private:
  struct Waiter;
  using Waiters = std::list<std::shared_ptr<Waiter>>;
  struct Waiter {
    Promise<T> promise;
    Waiters::iterator position{};
    DelayQueue::Handle timeout{};
    std::optional<std::stop_callback<std::function<void()>>> stop_callback{};
  };

  // NOLINTNEXTLINE(performance-unnecessary-value-param): `waiters` may hold the only other reference.
  static void finish_wait(ClientCore& core, Waiters& waiters, std::shared_ptr<Waiter> waiter, Result<T> result) {
    waiters.erase(waiter->position);
    core.get_delays().cancel_task(waiter->timeout);
    waiter->promise.set_result(std::move(result));
  }

  std::shared_ptr<Waiters> waiters_ = std::make_shared<Waiters>();
};

// A Stream whose elements arise on the loop.
template <typename T>
class LoopStream : public detail::StreamSource<T>, public std::enable_shared_from_this<LoopStream<T>> {
 public:
  using Batch = std::vector<T>;
  // Bounds the time for which a reader's callback delays the loop's other work.
  static constexpr std::size_t kMaxBatchSize = 256;

  explicit LoopStream(std::shared_ptr<ClientCore> core) : core_(std::move(core)) {}

  Future<Batch> read_batch(const WatchOptions& options) final {
    return core_->start_operation<Batch, Ordering::ordered>(
        [self = this->shared_from_this(), options](Promise<Batch> promise) {
          self->readers_.add_waiter(*self->core_, options, std::move(promise), "the next element of the stream");
          self->notify_readers();
        });
  }

  void return_batch(Batch batch) final {
    if (batch.empty()) return;
    Task task = [self = this->shared_from_this(), batch = std::move(batch)]() mutable {
      if (self->core_->is_closed()) return;
      self->restore_batch(std::move(batch));
      if (self->is_closed_) self->handle_close();
      self->notify_readers();
    };
    // No later read may take a batch first.
    if (core_->is_on_loop()) return task();
    core_->post_operation(std::move(task));
  }

  void close() final {
    core_->post_task([self = this->shared_from_this()] {
      if (!std::exchange(self->is_closed_, true)) self->handle_close();
      self->notify_readers();
    });
  }

  // Call when take_batch may have a new result. The readers continue in a later task, so that elements accumulate.
  void notify_readers() {
    if (readers_.is_empty() || core_->is_closed() || std::exchange(is_notifying_, true)) return;
    core_->get_delays().schedule_task(core_->get_loop().get_time(), [this, self = this->shared_from_this()] {
      is_notifying_ = false;
      // Closing the core runs this task too, and ends each wait through its timeout.
      if (readers_.is_empty() || core_->is_closed()) return;
      std::optional<Result<Batch>> batch = is_closed_ ? std::optional(Result<Batch>()) : take_batch();
      if (!batch) return;
      readers_.complete_oldest(*core_, std::move(*batch));
      notify_readers();
    });
  }

 protected:
  // Returns nothing if the reader must wait.
  virtual std::optional<Result<Batch>> take_batch() = 0;
  // Undoes the take_batch that has returned `batch`.
  virtual void restore_batch(Batch batch) = 0;
  // Is repeated after restore_batch.
  virtual void handle_close() {}

  const std::shared_ptr<ClientCore>& get_core() const { return core_; }
  bool is_closed() const { return is_closed_; }

 private:
  const std::shared_ptr<ClientCore> core_;
  WaiterQueue<Batch> readers_;
  bool is_notifying_ = false;
  bool is_closed_ = false;
};

}  // namespace tillerkv::client
