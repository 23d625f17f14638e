#include "table/shard/resume_checker.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxWaitingBytes = std::size_t{256} << 20;
constexpr std::size_t kChecksPerStep = 2048;
constexpr int kBlocksPerStep = 4;
// Not zero, so that the loop handles its input and output between steps.
constexpr Duration kStepInterval = 20us;

}  // namespace

ResumeChecker::ResumeChecker(EventLoop& loop, const WriteHistory& history,
                             std::function<void(const Check&)> handle_result)
    : history_(history),
      handle_result_(std::move(handle_result)),
      step_timer_(loop.create_timer([this] { run_step(); })) {}

bool ResumeChecker::add_check(Check check) {
  if (waiting_bytes_ > kMaxWaitingBytes) return false;
  waiting_bytes_ += sizeof(check) + check.bounds.begin.size() + check.bounds.end.size();
  waiting_checks_.push_back(std::move(check));
  if (!step_timer_->is_pending()) step_timer_->start(kStepInterval);
  return true;
}

void ResumeChecker::run_step() {
  if (!pass_) {
    pass_ = Pass{.checks = std::exchange(waiting_checks_, {}), .end_block_number = history_.get_end_block_number()};
    waiting_bytes_ = 0;
  }
  Pass& pass = *pass_;
  if (!pass.index) {
    report_results(pass);
  } else if (pass.indexed_count < pass.checks.size()) {
    index_checks(pass);
  } else {
    for (int count = 0; count < kBlocksPerStep && pass.index; ++count) scan_block(pass);
  }
  if (pass.checks.empty()) pass_.reset();
  if (pass_ || !waiting_checks_.empty()) step_timer_->start(kStepInterval);
}

void ResumeChecker::index_checks(Pass& pass) {
  const std::size_t end_count = std::min(pass.checks.size(), pass.indexed_count + kChecksPerStep);
  for (; pass.indexed_count < end_count; ++pass.indexed_count) {
    Check& check = pass.checks[pass.indexed_count];
    check.tiebreaker = pass.indexed_count;
    pass.index->add_range(check);
    pass.min_version = std::min(pass.min_version, check.version);
  }
  pass.next_block_number = history_.find_block_after(pass.min_version);
  pass.missed_version = history_.get_floor();
}

void ResumeChecker::scan_block(Pass& pass) {
  if (pass.next_block_number < history_.get_first_block_number()) {
    pass.next_block_number = history_.get_first_block_number();
    pass.missed_version = std::max(pass.missed_version, history_.get_floor());
  }
  if (pass.next_block_number >= pass.end_block_number) return pass.index.reset();
  std::vector<std::string_view> begins;
  std::vector<std::pair<Version, std::string_view>> versions_and_ends;
  history_.visit_block(pass.next_block_number++, [&](Version version, std::string_view begin, std::string_view end) {
    begins.push_back(begin);
    versions_and_ends.emplace_back(version, end);
  });
  std::vector<IndexedRange*> matches;
  for (std::size_t index = 0; index < begins.size(); ++index) {
    if (index % RangeIndex::kPrefetchKeyCount == 0) {
      pass.index->prefetch_paths(
          std::span(begins).subspan(index, std::min(RangeIndex::kPrefetchKeyCount, begins.size() - index)));
    }
    const auto [version, end] = versions_and_ends[index];
    matches.clear();
    pass.index->find_ranges(begins[index], end, matches);
    for (IndexedRange* match : matches) {
      auto& check = static_cast<Check&>(*match);
      check.may_have_changed |= check.version < version && version <= check.last_version;
    }
  }
}

void ResumeChecker::report_results(Pass& pass) {
  for (std::size_t count = 0; count < kChecksPerStep && !pass.checks.empty(); ++count) {
    Check& check = pass.checks.front();
    check.may_have_changed |= check.version < pass.missed_version;
    handle_result_(check);
    pass.checks.pop_front();
  }
}

}  // namespace tillerkv
