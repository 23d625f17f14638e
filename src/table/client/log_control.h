#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/log_record.h"
#include "protocol/topology.h"
#include "store/administration.h"

namespace tillerkv {

// What the lease holder's log writer offers to the management of the table service.
class LogControl {
 public:
  virtual ~LogControl() = default;
  // The newest topology in the log. Never null.
  virtual const TopologyPtr& get_topology() const = 0;
  // True if `epoch_start` and that topology are committed.
  virtual bool can_change_topology() const = 0;
  // Appends `topology` and sets its index. Requires can_change_topology(), and a joint topology between two sets of log
  // members.
  virtual void append_topology(proto::Topology topology) = 0;
  // The same, in one record with `batch`, which publishes the import `job_id`. Sets that job's version and index.
  virtual void append_publication(proto::Topology topology, std::uint64_t job_id, const PublicationBatch& batch) = 0;
  // True if log member or learner `name` is connected, verified and close to the end of the log.
  virtual bool is_replica_current(std::string_view name) const = 0;
  // The index through which log member or learner `name` has acknowledged the log. Absent while its writes fail.
  virtual std::optional<std::uint64_t> find_durable_index(std::string_view name) const = 0;
  // Returns a replica's error if too few can write for a quorum.
  virtual std::optional<Error> find_write_error() const = 0;
  // A quorum has reached this Unix time, so no minority of wrong clocks moves it into the future (I20). 0 if unknown.
  virtual std::uint64_t estimate_median_time_ms() const = 0;
  virtual CommitPoint get_commit_point() const = 0;
  // Total size of the records that this lease holder has committed.
  virtual std::uint64_t get_committed_bytes() const = 0;
  // Allows the replicas to discard the records through `index`. A lower value than before is ignored.
  virtual void set_trim_index(std::uint64_t index) = 0;
  // Puts `state` into the header of each later batch.
  virtual void set_gc_state(const GcState& state) = 0;
};

}  // namespace tillerkv
