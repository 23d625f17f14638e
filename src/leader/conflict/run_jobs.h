// The work of producing sorted runs, which may happen on a background thread. A job's input is immutable, so its owner
// never waits for that thread: it drops the job and repeats the work itself.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "leader/conflict/executor.h"
#include "leader/conflict/run_merger.h"
#include "leader/conflict/unsorted_run.h"

namespace tillerkv::conflict {

// One thread advances a job, and any thread may poll it.
class RunJob {
 public:
  virtual ~RunJob() = default;
  // Does about `work` of the job, in the unit of RunMerger, and returns whether it is complete.
  bool advance_job(std::int64_t work);
  // Null until the job is complete.
  RunPointer get_output() const { return is_complete_.load(std::memory_order_acquire) ? output_ : nullptr; }

 private:
  // Returns the output once it is complete.
  virtual RunPointer run_step(std::int64_t work) = 0;

  RunPointer output_;
  std::atomic<bool> is_complete_ = false;
};

class SortJob final : public RunJob {
 public:
  SortJob(std::shared_ptr<PagePool> pool, std::shared_ptr<const UnsortedRun> input)
      : pool_(std::move(pool)), input_(std::move(input)) {}
  const UnsortedRun& get_input() const { return *input_; }

 private:
  RunPointer run_step(std::int64_t /*work*/) override { return input_->sort_writes(pool_); }

  std::shared_ptr<PagePool> pool_;
  std::shared_ptr<const UnsortedRun> input_;
};

class MergeJob final : public RunJob {
 public:
  using Merger = RunMerger<SortedRun::Cursor>;

  // `inputs` are adjacent in time, oldest first, and within kMaxRunSpan.
  MergeJob(std::shared_ptr<PagePool> pool, std::vector<RunPointer> inputs);
  const std::vector<RunPointer>& get_inputs() const { return inputs_; }

 private:
  RunPointer run_step(std::int64_t work) override;

  std::vector<RunPointer> inputs_;
  std::shared_ptr<SortedRun> partial_output_;
  std::unique_ptr<Merger> merger_;
};

// Advances jobs on an executor, in short steps that alternate. Destroying a job cancels it.
class JobRunner {
 public:
  explicit JobRunner(Executor executor) : state_(std::make_shared<State>(std::move(executor))) {}

  // Returns false if there is no executor, or too many tasks are waiting for it.
  bool try_start_job(const std::shared_ptr<RunJob>& job);

 private:
  struct State {
    Executor executor;
    std::atomic<std::size_t> task_count = 0;
  };

  static void post_step(const std::shared_ptr<State>& state, std::weak_ptr<RunJob> job);

  std::shared_ptr<State> state_;
};

}  // namespace tillerkv::conflict
