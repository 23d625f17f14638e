// The container of row files and log files: a B-tree of compressed blocks, whose entries may cover key ranges. An index
// entry has the bounds and the checksum of its child, and the manifest has the checksum of the root.
#pragma once

#include <span>

#include "archive/target/target.h"
#include "backup.pb.h"
#include "common/keys.h"
#include "protocol/key_encoding.h"

namespace tillerkv {

using BackupFilePtr = std::shared_ptr<const proto::BackupFile>;

inline bool is_log_file(const proto::BackupFile& file) { return file.end().empty(); }
std::string get_file_name(const proto::BackupFile& file);
std::unexpected<Error> make_damage_error(const Target& target, const proto::BackupFile& file, std::string_view reason);

// Covers [key, end), or only `key` if `end` is empty.
struct SortedEntry {
  std::string_view key;
  std::string_view end;
  std::string_view value;
};

struct BlockReference {
  KeyRange bounds;
  bool is_leaf = false;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

// Builds a file in memory.
class SortedFileBuilder {
 public:
  explicit SortedFileBuilder(std::size_t block_bytes) : block_bytes_(block_bytes) {}

  void set_block_bytes(std::size_t block_bytes) { block_bytes_ = block_bytes; }
  // Keys must not decrease.
  void add_entry(const SortedEntry& entry);
  // Returns the content, and sets file_bytes, root_bytes and checksum of `file`.
  std::string finish_file(proto::BackupFile& file);

 private:
  void append_entry(const SortedEntry& entry);
  void finish_block(bool is_leaf);

  std::size_t block_bytes_;
  std::string content_;
  std::vector<BlockReference> references_;  // Of the finished blocks of the current level.
  std::string block_;
  KeyRange bounds_;  // Of block_, apart from last_key_.
  std::string last_key_;
};

// Yields the entries that overlap a range, in the order of the file. It reads only blocks that overlap the range.
class SortedFileCursor {
 public:
  static constexpr std::size_t kMaxReadAheadBytes = std::size_t{4} << 20;

  // One request fetches adjacent blocks of up to `read_ahead_bytes`. `target` and `file` must outlive the cursor.
  SortedFileCursor(Target& target, const proto::BackupFile& file, KeyRange range,
                   std::size_t read_ahead_bytes = kMaxReadAheadBytes);
  SortedFileCursor(const SortedFileCursor&) = delete;

  // Returns null at the end. The entry is valid until the next call.
  Result<const SortedEntry*> read_entry();
  // Raises the start of the range.
  void skip_to_key(std::string_view key) { range_.begin = key; }

 private:
  // Returns false at the end of the block or the range.
  bool decode_overlapping_entry();
  Result<void> load_block(const BlockReference& reference);
  void push_children(const BlockReference& parent);

  Target& target_;
  const proto::BackupFile& file_;
  KeyRange range_;
  std::size_t read_ahead_bytes_;
  std::vector<BlockReference> pending_blocks_;  // The next one is last.
  std::uint64_t buffer_offset_ = 0;
  std::string buffer_;
  std::string block_;
  ByteReader reader_{""};
  KeyDecoder key_;
  KeyDecoder end_;
  SortedEntry entry_;
};

// Merges several files by key. Equal keys are in the order of `files`.
class MergingCursor {
 public:
  MergingCursor(Target& target, std::span<const BackupFilePtr> files, const KeyRange& range);

  // As SortedFileCursor::read_entry.
  Result<const SortedEntry*> read_entry();

 private:
  struct Position {
    const SortedEntry* entry;
    std::size_t cursor_index;
  };

  std::vector<std::unique_ptr<SortedFileCursor>> cursors_;
  std::vector<std::size_t> consumed_indexes_;  // Of the cursors that the next call advances.
  std::vector<Position> heap_;
};

}  // namespace tillerkv
