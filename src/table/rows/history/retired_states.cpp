#include "table/rows/history/retired_states.h"

#include <algorithm>
#include <thread>

namespace tillerkv {

void RetiredStates::add_state(std::shared_ptr<const FlushedState> state, RowHistory::Files obsolete_files) {
  entries_.push_back({std::move(state), std::move(obsolete_files)});
}

Result<void> RetiredStates::release_states() {
  for (Entry& entry : entries_) {
    if (entry.state.use_count() == 1) entry.state.reset();
  }
  while (!entries_.empty() && !entries_.front().state) {
    const RowHistory::Files files = std::move(entries_.front().obsolete_files);
    entries_.pop_front();
    RETURN_IF_ERROR(RowHistory::delete_files(files));
  }
  return {};
}

bool RetiredStates::wait_for_reads(Duration timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (std::ranges::any_of(entries_, [](const Entry& entry) { return entry.state.use_count() > 1; })) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

}  // namespace tillerkv
