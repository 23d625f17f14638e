#include "leader/conflict/run_jobs.h"

namespace tillerkv::conflict {
namespace {

// About 3,000 entries, or 0.1 ms. A sort waits for one step of each merge.
constexpr std::int64_t kBackgroundStepWork = 256 << 10;
constexpr std::size_t kMaxTaskCount = 60;

}  // namespace

bool RunJob::advance_job(std::int64_t work) {
  output_ = run_step(work);
  if (!output_) return false;
  is_complete_.store(true, std::memory_order_release);
  return true;
}

MergeJob::MergeJob(std::shared_ptr<PagePool> pool, std::vector<RunPointer> inputs)
    : inputs_(std::move(inputs)),
      partial_output_(std::make_shared<SortedRun>(std::move(pool), inputs_.front()->get_min_version(),
                                                  inputs_.back()->get_max_version())) {}

RunPointer MergeJob::run_step(std::int64_t work) {
  if (!merger_) {
    std::vector<SortedRun::Cursor> sources;
    sources.reserve(inputs_.size());
    for (const RunPointer& input : inputs_) sources.emplace_back(*input, 0, 0);
    merger_ = std::make_unique<Merger>(std::move(sources), *partial_output_);
  }
  return merger_->advance_merge(work) ? partial_output_ : nullptr;
}

bool JobRunner::try_start_job(const std::shared_ptr<RunJob>& job) {
  if (!state_->executor || state_->task_count >= kMaxTaskCount) return false;
  ++state_->task_count;
  post_step(state_, job);
  return true;
}

void JobRunner::post_step(const std::shared_ptr<State>& state, std::weak_ptr<RunJob> job) {
  state->executor([state, weak_job = std::move(job)] {
    const std::shared_ptr<RunJob> job = weak_job.lock();
    if (job && !job->advance_job(kBackgroundStepWork)) return post_step(state, job);
    --state->task_count;
  });
}

}  // namespace tillerkv::conflict
