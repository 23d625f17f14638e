// The list of segments and the state blob, stored as two identical copies.
//
// Each copy is preallocated to 1,088 KiB, so that it can be written on a full disk. It holds a checksum of the body (8
// bytes), the body's length (varint) and the body. The body is a sequence of varints:
//
//   Field             Meaning
//   -----             -------
//   cluster version   At least that of every record; versions 1 to 3 have the same layout. A release that does not
//                     support it refuses the directory
//   generation        Increases with every write of the manifest
//   write count       Successful appends and state saves so far
//   flags             1: damage, set by recovery and cleared by the next state save. 2: a tail generation follows
//   segment count
//   for each segment  File number; first generation; end block of the durable frames; allocated blocks; fault flag
//   state             Length, then the proto::LogState
//   tail generation   Only during a provisional truncation: the generation of the frames after the last end block
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/release.h"
#include "runtime/file_system.h"
#include "table/log/storage/block_buffer.h"

namespace tillerkv {

struct SegmentInfo {
  std::uint64_t file_number = 0;
  // Blocks of a lower generation are left from an earlier use of the file.
  std::uint64_t first_generation = 0;
  // The frames before this block are durable.
  std::uint64_t end_block = 0;
  // The file durably has at least this many blocks.
  std::uint64_t allocated_blocks = 0;
  // A write failed or damage was found. The file is not written again.
  bool is_faulty = false;
};

struct Manifest {
  // Increases with each write of the manifest. The frames of this generation follow the last segment's end_block.
  std::uint64_t generation = 0;
  std::uint64_t write_count = 0;
  bool is_damaged = false;
  std::vector<SegmentInfo> segments;  // In the order of writing.
  std::string state;
  // If set, the frames after the last segment's end_block have this generation instead of `generation`.
  std::optional<std::uint64_t> tail_generation;
  // At least that of every record, so that an older release refuses the directory instead of discarding the records as
  // damaged. It is stored as the format version. All versions so far have the same layout.
  ClusterVersion cluster_version = kMinClusterVersion;
};

// A write updates one slot after the other and succeeds only when both are durable. A single invalid slot, whether
// torn or corrupt, therefore never hides a successful write.
class ManifestSlots {
 public:
  ManifestSlots(FileSystem& file_system, std::string directory, bool is_direct)
      : file_system_(file_system), directory_(std::move(directory)), is_direct_(is_direct) {}

  // Returns the newest valid manifest, if any. `file_names` is the content of the directory. Call it once, first.
  Result<std::optional<Manifest>> read_manifest(const std::vector<std::string>& file_names);
  // After an error, read_manifest may later return either `manifest` or the one before it.
  Result<void> write_manifest(const Manifest& manifest);
  // Replaces each slot whose file differs from the last write, which must have succeeded. Returns their number.
  Result<std::uint64_t> repair_slots();

 private:
  bool is_slot_intact(std::size_t slot_index) const;
  Result<void> write_slot(std::size_t slot_index, std::string_view bytes);
  Result<void> create_slot(std::size_t slot_index, std::string_view bytes);

  FileSystem& file_system_;
  std::string directory_;
  bool is_direct_;
  std::array<std::unique_ptr<File>, 2> files_;  // Null if the slot must be created.
  // The slot that is written first. The other one is valid and durable meanwhile.
  std::size_t first_slot_ = 0;
  BlockBuffer written_blocks_{0};
};

// Returns the newest valid manifest in `directory` without writing, so a server may be using the directory. `open_file`
// opens an existing file.
Result<Manifest> inspect_manifest(const std::string& directory,
                                  const std::function<Result<std::unique_ptr<File>>(const std::string&)>& open_file);

// True for the files whose presence shows that a manifest was written.
bool is_manifest_name(std::string_view file_name);

}  // namespace tillerkv
