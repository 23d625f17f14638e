#pragma once

#include "table/rows/buffer/write_buffer.h"
#include "table/rows/history/row_history.h"

namespace tillerkv {

// The durable rows after one flush. Immutable. It must not outlive its RowDatabase.
struct FlushedState {
  // Flushes since the store was opened.
  std::uint64_t flush_count = 0;
  // Flushes of non-empty buffers since the store was created.
  std::uint64_t generation = 0;
  // The highest version of any flushed write. Reads at lower versions may need `history`.
  Version version = 0;
  std::string metadata;
  // The number of ingestions since the store was created, and their highest version.
  std::uint64_t ingestion_count = 0;
  Version ingested_version = 0;
  RowHistory history;
  std::shared_ptr<const rocksdb::Snapshot> snapshot;
  std::shared_ptr<const RowLayer> newest_rows;
};

// The layers of a read. Immutable, except that the first buffer receives writes.
struct ReadView {
  // Returns the number of the last flush after which rows read from `flushed` are known to be current.
  // `may_affect_rows(const WriteBuffer&)` tells whether a sealed buffer may change them.
  std::uint64_t find_last_valid_flush(const auto& may_affect_rows) const {
    const bool survives_flush =
        buffers.size() > 1 && get_ingestions(*buffers.back()).empty() && !may_affect_rows(*buffers.back());
    return flushed->flush_count + (survives_flush ? 1 : 0);
  }

  // They are older than the writes of `buffer`, and newer than the next buffer.
  std::span<const Ingestions::value_type> get_ingestions(const WriteBuffer& buffer) const {
    const auto entry = ingestions.find(&buffer);
    if (entry == ingestions.end()) return {};
    return entry->second;
  }

  // Appends the unflushed layers for `scan`, newest first.
  void append_buffer_layers(const Scan& scan, RowLayers& layers) const {
    for (const auto& buffer : buffers) {
      layers.push_back(buffer.get());
      append_ingested_layers(get_ingestions(*buffer), scan, layers);
    }
  }

  // Newest first. All but the first are sealed, and the last is the next to be flushed.
  absl::InlinedVector<std::shared_ptr<const WriteBuffer>, 3> buffers;
  std::shared_ptr<const FlushedState> flushed;
  std::map<const WriteBuffer*, Ingestions> ingestions;
};

}  // namespace tillerkv
