// An erasure code over the keys of each table, from which the keys of a damaged block can be recovered.
//
// The key stream of a table has, for each key whose newest entry is not a deletion, the varint length of the prefix
// that it shares with the previous such key, and the rest as a string. The table property `tillerkv.key_parity.1` holds
// the varint size of that stream, its checksum as 8 little-endian bytes, and the parity: byte N is the XOR of the
// stream's bytes at the offsets that equal N modulo the size of the parity. Releases before 0.4.0 ignore the property.
#pragma once

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_key_parity_collector_factory();

// Every key in `range` of which a table may hold a row or a delta.
struct RecoveredKeys {
  KeyRange range;
  std::vector<std::string> keys;  // Ascending.
};

// Returns the keys in and around the damaged blocks of a table. Reads all its other `rows`. Returns `corruption` if
// `properties` lack the parity, or if the keys from the first to the last damaged block exceed it.
Result<RecoveredKeys> recover_table_keys(const RowLayer& rows, const rocksdb::TableProperties& properties);

}  // namespace tillerkv
