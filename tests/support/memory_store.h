#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/log_record.h"
#include "runtime/event_loop.h"
#include "store/store.h"

namespace tillerkv {

// The state that the stores of create_memory_store share, as a managed database would hold it. It retains every record
// and every version. All its users run on one thread, as simulated loops do.
struct MemoryDatabase {
  CommitPoint get_commit_point() const { return records.back()->get_header().get_point(); }
  std::optional<std::string> get_value(std::string_view key, Version version) const;
  // Makes the lease vacant without telling its holder, which may append until another node acquires the lease.
  void expire_lease();
  // Makes every store process the changes of the fields below.
  void notify_stores() const;

  // The lease.
  std::uint64_t epoch = kGenesisPoint.epoch;
  std::string holder_address;  // Empty while the lease is vacant.
  std::vector<std::string> standbys;
  std::uint64_t renewal_count = 0;

  // Record i has the index i + 1. All are committed.
  std::vector<LogRecordPtr> records{
      LogRecord::create({kGenesisPoint.epoch, kGenesisPoint.index, kGenesisPoint.version}, "", nullptr)};
  // By key, then by version; nullopt is a tombstone.
  std::map<std::string, std::map<Version, std::optional<std::string>>, std::less<>> rows;
  RestoreState restore_state;

  std::multiset<std::string> node_addresses;
  std::vector<Timer*> change_timers;
};

// A test may change these at any time.
struct MemoryStoreHooks {
  // False: a fenced holder gets no handle_lease_end, as if it were cut off.
  bool reports_fencing = true;
  // False: appends stay pending, but the lease is still confirmed.
  bool has_log_space = true;
  // The points at which the next reads without a version are served. Further ones see the newest rows.
  std::deque<CommitPoint> read_points;
  std::size_t read_count = 0;
};

// Returns the smallest Store that meets the contract. `database` and `hooks` outlive it.
std::unique_ptr<Store> create_memory_store(MemoryDatabase& database, MemoryStoreHooks& hooks, EventLoop& loop,
                                           std::string address);

}  // namespace tillerkv
