#pragma once

#include <functional>

#include "client.pb.h"
#include "common/keys.h"
#include "leader/outcomes/scoped_reader.h"
#include "protocol/conversions.h"

namespace tillerkv {

// Answers a COMMIT or a GET_OUTCOME from the stored client rows, while no leader can decide it. A committed outcome
// never changes, so any version that contains it is new enough.
class OutcomeLookup {
 public:
  // `reply` is null unless the rows hold an outcome.
  using Callback = std::move_only_function<void(proto::CommitReply* reply)>;

  // `known_point` is the node's. Reads advance it.
  OutcomeLookup(RowReader& rows, CommitPoint& known_point) : reader_(rows), known_point_(known_point) {}

  // Calls `callback` once, unless this object is destroyed first. `request` is valid, and lives as long as `callback`.
  void find_outcome(const proto::CommitRequest& request, Callback callback);

 private:
  // Reads the client row and the first row of `overflow_range` at `version`; 0: the newest.
  void read_rows(const proto::CommitRequest& request, const KeyRange& overflow_range, Version version,
                 Callback callback);

  ScopedReader reader_;
  CommitPoint& known_point_;
};

}  // namespace tillerkv
