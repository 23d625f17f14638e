#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/commit_point.h"
#include "common/time.h"

namespace tillerkv {

// A scan of the keys in [begin, end).
struct RowScan {
  std::string begin;
  std::string end;
  std::uint32_t limit = 0;  // 0: no limit.
  bool is_reverse = false;
};

// protocol/rows.h defines the packed lists and their limits. They pass between client and store without being copied.
struct RowQuery {
  std::string keys;  // Packed.
  std::vector<RowScan> scans;
  // The exact version to read. 0: the store chooses a recent one, at least known_point.version.
  Version version = 0;
  // It is committed, so the store must serve its version even if the leader died just after that commit.
  CommitPoint known_point;
  Duration timeout = 10s;
  // The first read of a transaction. A busy store may prefer other reads.
  bool starts_transaction = false;
  // The read succeeds only while pin_version reaches all keys.
  bool is_pin_probe = false;
  // With `version` 0, the store may choose a different version for each key, and so need not wait for a common one.
  bool allows_mixed_versions = false;
  // The client connection, or 0. A store at its limit refuses the reads of the connections that have the most.
  std::uint64_t connection_id = 0;
};

struct ScannedRows {
  std::string rows;  // Packed, in scan order.
  std::uint32_t row_count = 0;
  // Present if the scan stopped before both its limit and its end: the new `begin` of a forward scan, or the new `end`
  // of a reverse scan.
  std::optional<std::string> resume_key;
};

// Its size is bounded, so it may answer only a prefix of the keys and of the scans. It makes progress on at least one.
struct RowSet {
  Version version = 0;
  CommitPoint known_point;  // Committed, and at least `version`.
  std::string values;       // Packed optional values.
  std::vector<ScannedRows> scans;
  // By the state that the rows reflect, RestoreState::is_partial_at(version) holds, or check_version fails.
  bool is_partial_restore = false;
};

// The rows that result from the committed log. It needs no lease holder.
class RowReader {
 public:
  // May move from `rows`, and may start other reads.
  using Callback = std::move_only_function<void(Result<RowSet>& rows)>;

  // A store accepts this many unfinished reads, with this many bytes of keys, before it answers `overloaded`.
  static constexpr std::size_t kMaxPendingCount = 65'536;
  static constexpr std::size_t kMaxPendingBytes = std::size_t{256} << 20;

  virtual ~RowReader() = default;

  // Calls `callback` once, within about query.timeout, with exactly the state at one committed version, or with:
  // - `transaction_too_old` if query.version is no longer retained;
  // - `future_version` if it is not known to be committed;
  // - `overloaded` or `timeout`.
  virtual void read_rows(RowQuery query, Callback callback) = 0;
  // Retains `version` and all later ones for the time that protocol/pins.h states. Holders renew by calling again.
  virtual void pin_version(Version version) = 0;
};

}  // namespace tillerkv
