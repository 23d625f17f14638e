#include "leader/conflict/unsorted_run.h"

#include <utility>

#include "leader/conflict/range_filter.h"
#include "leader/conflict/run_merger.h"

namespace tillerkv::conflict {
namespace {

// A sorted source of one write.
class SingleWrite {
 public:
  explicit SingleWrite(const RunEntry& write) : write_(&write) {}

  bool read_entry(RunEntry& entry) {
    if (write_ == nullptr) return false;
    entry = *std::exchange(write_, nullptr);
    return true;
  }

 private:
  const RunEntry* write_;
};

}  // namespace

Version UnsortedRun::find_write(const ReadRange& range, Version snapshot_version) const {
  const RangeFilter filter(range);
  for (auto write = writes.rbegin(); write != writes.rend() && write->version > snapshot_version; ++write) {
    if (filter.accepts_key(write->suffix)) return write->version;
  }
  return 0;
}

RunPointer UnsortedRun::sort_writes(std::shared_ptr<PagePool> pool) const {
  auto run = std::make_shared<SortedRun>(std::move(pool), get_min_version(), get_max_version());
  RunMerger(std::vector<SingleWrite>(writes.begin(), writes.end()), *run)
      .advance_merge(std::numeric_limits<std::int64_t>::max());
  return run;
}

}  // namespace tillerkv::conflict
