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
