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
  const Version version = check.version;
  waiting_checks_.emplace(version, std::move(check));
  if (!step_timer_->is_pending()) step_timer_->start(kStepInterval);
  return true;
}

void ResumeChecker::start_pass() {
  pass_ = Pass{.checks = std::exchange(waiting_checks_, {}),
               .missed_version = history_.get_floor(),
               .end_block_number = history_.get_end_block_number()};
  pass_->next_check = pass_->checks.begin();
  pass_->next_block_number = history_.find_block_after(pass_->next_check->first);
  waiting_bytes_ = 0;
}

void ResumeChecker::run_step() {
  if (!pass_) start_pass();
  Pass& pass = *pass_;
  if (pass.index) {
    const std::size_t max_indexed_count = pass.indexed_count + kChecksPerStep;
    for (int count = 0; count < kBlocksPerStep; ++count) {
      if (!scan_block(pass, max_indexed_count)) break;
    }
  } else {
    report_results(pass);
  }
  if (pass.checks.empty()) pass_.reset();
  if (pass_ || !waiting_checks_.empty()) step_timer_->start(kStepInterval);
}

bool ResumeChecker::index_checks(Pass& pass, Version version, std::size_t max_indexed_count) {
  for (; pass.next_check != pass.checks.end() && pass.next_check->first < version; ++pass.next_check) {
    if (pass.indexed_count == max_indexed_count) return false;
    Check& check = pass.next_check->second;
    check.tiebreaker = pass.indexed_count++;
    pass.index->add_range(check);
  }
  return true;
}

bool ResumeChecker::scan_block(Pass& pass, std::size_t max_indexed_count) {
  if (pass.next_block_number < history_.get_first_block_number()) {
    pass.next_block_number = history_.get_first_block_number();
    pass.next_write_index = 0;
    pass.missed_version = std::max(pass.missed_version, history_.get_floor());
  }
  const bool are_all_decided = pass.next_check == pass.checks.end() && pass.index->is_empty();
  if (are_all_decided || pass.next_block_number >= pass.end_block_number) {
    pass.index.reset();
    return false;
  }
  std::vector<std::string_view> begins;
  std::vector<std::pair<Version, std::string_view>> versions_and_ends;
  history_.visit_block(pass.next_block_number, [&](Version version, std::string_view begin, std::string_view end) {
    begins.push_back(begin);
    versions_and_ends.emplace_back(version, end);
  });
  for (std::size_t index = std::exchange(pass.next_write_index, 0); index < begins.size(); ++index) {
    if (index % RangeIndex::kPrefetchKeyCount == 0) {
      pass.index->prefetch_paths(
          std::span(begins).subspan(index, std::min(RangeIndex::kPrefetchKeyCount, begins.size() - index)));
    }
    const Version version = versions_and_ends[index].first;
    if (!index_checks(pass, version, max_indexed_count)) {
      pass.next_write_index = index;
      return false;
    }
    pass.index->remove_ranges(begins[index], versions_and_ends[index].second, [version](IndexedRange& match) {
      auto& check = static_cast<Check&>(match);
      check.may_have_changed = version <= check.last_version;
      return true;
    });
  }
  ++pass.next_block_number;
  return true;
}

void ResumeChecker::report_results(Pass& pass) {
  for (std::size_t count = 0; count < kChecksPerStep && !pass.checks.empty(); ++count) {
    Check& check = pass.checks.begin()->second;
    check.may_have_changed |= check.version < pass.missed_version;
    handle_result_(check);
    pass.checks.erase(pass.checks.begin());
  }
}

}  // namespace tillerkv
