// P3: the replicas commit one log, and its epochs never decrease.
#include <algorithm>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {

void check_log(const History& history, Report& report) {
  std::vector<const CommittedRecord*> records;
  records.reserve(history.records.size());
  for (const CommittedRecord& record : history.records) records.push_back(&record);
  std::ranges::sort(records, {}, [](const CommittedRecord* record) { return std::pair(record->index, record->epoch); });
  const CommittedRecord* previous = nullptr;
  const CommittedRecord* newest_epoch_start = nullptr;
  for (const CommittedRecord* record : records) {
    count_check(report, Promise::fencing);
    if (previous && previous->index == record->index &&
        (previous->epoch != record->epoch || previous->hash != record->hash)) {
      add_violation(report, Promise::fencing, "two records are committed at one index: ", *previous, " and ", *record);
    } else if (newest_epoch_start && record->epoch < newest_epoch_start->epoch) {
      add_violation(report, Promise::fencing, "the record ", *record, " of a deposed leader is committed after ",
                    *newest_epoch_start);
    }
    if (!newest_epoch_start || record->epoch > newest_epoch_start->epoch) {
      newest_epoch_start = record;
      ++report.epoch_count;
    }
    previous = record;
  }
}

}  // namespace tillerkv::checker
