#pragma once

#include <map>
#include <mutex>

#include "table/rows/read_view.h"
#include "table/rows/rocksdb/key_parity.h"

namespace tillerkv {

// Continues a scan within the key range of a damaged block. An iterator needs every sorted run, whereas a point read
// needs the block only for its own keys. So this lists the keys that may have rows, with those of the block from their
// parity, and reads each singly. Thread-safe.
class DamageScanner {
 public:
  // Appends the optional value of `key` to `values`.
  using ValueReader = absl::FunctionRef<Result<void>(std::string_view key, std::string& values)>;

  // Returns the rows of a non-empty prefix of `scan`, which ends before the first key that `read_value` fails for.
  // `view` is of `database`. A `limit` of 0 is no limit. Fails for a version below that of the flushed state.
  Result<proto::RangeReply> scan_rows(rocksdb::DB& database, const ReadView& view, const Scan& scan,
                                      std::uint32_t limit, ValueReader read_value);

 private:
  struct DamagedTable {
    std::shared_ptr<const rocksdb::TableProperties> properties;
    RecoveredKeys recovered;
  };
  using DamagedTablePtr = std::shared_ptr<const DamagedTable>;

  // Returns a row with an arbitrary value for each key that may have one, in a non-empty prefix of `scan`.
  Result<proto::RangeReply> list_keys(rocksdb::DB& database, const ReadView& view, Scan scan);
  // Loads the table that the message of `damage` names.
  Result<DamagedTablePtr> load_table(rocksdb::DB& database, const FlushedState& state, const Error& damage);

  std::mutex mutex_;
  // By name. A repair ends with a reopening of the store, which discards them.
  std::map<std::string, Result<DamagedTablePtr>> tables_;
};

}  // namespace tillerkv
