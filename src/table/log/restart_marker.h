// The marker is `tillerkv-<hash>.marker` in `--marker-dir`. The hash is the checksum, in 16 hexadecimal digits, of the
// cluster's name and the server's name, each preceded by its varint length. A verified replica overwrites the file,
// without a sync, before each grant and acknowledgement.
//
//   Offset  Bytes  Field
//   ------  -----  -----
//   0       8      Format version: 2
//   8       8      Incarnation; 0 if the replica is not verified
//   16      8      Write count
//   24      8      Checksum of /proc/sys/kernel/random/boot_id, a colon and the log's directory
//   32      8      Checksum of the preceding bytes
//
//   Marker at a start                           The replica is
//   -----------------                           --------------
//   Absent, invalid, of another version, boot   Unverified
//   or directory, or with incarnation 0
//   Another incarnation than the state's, or a  Unverified, with has_lost_state
//   higher write count than the log's
//   Otherwise                                   Verified, unless has_lost_state is set or directory_id differs
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/file_system.h"

namespace tillerkv {

// A file outside the data directory. A verified replica updates it before each grant and acknowledgement, so after a
// process restart it shows whether the disk is behind. It is never synced, so it counts only in the boot that wrote it.
class RestartMarker {
 public:
  struct Content {
    std::uint64_t incarnation = 0;  // 0: the marker proves nothing.
    std::uint64_t write_count = 0;
  };

  static Result<RestartMarker> open(FileSystem& file_system, const std::string& directory, std::string_view boot_id,
                                    std::string_view cluster_id, std::string_view name);

  Result<Content> read_content();
  Result<void> write_content(const Content& content);

 private:
  std::unique_ptr<File> file_;
  std::uint64_t boot_hash_ = 0;
};

}  // namespace tillerkv
