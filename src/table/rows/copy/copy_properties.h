// The table properties that copies of whole files need.
//
// RocksDB ingests only a table that is marked as external, and gives all its entries one sequence number. A compaction
// marks its output if all entries are rows with sequence number 0, as they are when no older table overlaps them.
//
// `tillerkv.range_tombstones.1` lists the range tombstones of a table, as pairs of strings, since no public call of
// RocksDB does. Releases before 0.5.0 omit and ignore it.
#pragma once

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_copy_properties_collector_factory();

bool can_ingest_table(const rocksdb::TableProperties& properties);
// Returns ranges that cover the range tombstones of a table.
std::vector<KeyRange> list_range_tombstones(const rocksdb::TableProperties& properties);

}  // namespace tillerkv
