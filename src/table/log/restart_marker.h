#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/file_system.h"

namespace tillerkv {

// A file outside the data directory that lasts until the machine boots. A verified replica updates it before each
// grant and acknowledgement, so after a process restart it shows whether the disk is behind.
class RestartMarker {
 public:
  struct Content {
    std::uint64_t incarnation = 0;  // 0: the marker proves nothing.
    std::uint64_t write_count = 0;
  };

  static Result<RestartMarker> open(FileSystem& file_system, const std::string& directory, std::string_view cluster_id,
                                    std::string_view name);

  Result<Content> read_content();
  Result<void> write_content(const Content& content);

 private:
  std::unique_ptr<File> file_;
};

}  // namespace tillerkv
