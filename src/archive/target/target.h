// The storage of a backup or an archive: immutable objects, in a directory or on S3.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace tillerkv {

// Thread-safe and blocking. A name has at most one slash, which follows its directory.
class Target {
 public:
  virtual ~Target() = default;

  virtual const std::string& get_location() const = 0;
  // Returns fewer than `max_bytes` only at the end of the object. An absent object gives `corruption`.
  virtual Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) = 0;
  // Atomic and durable. Fails with `conflict` if the object exists. After any other error it may exist.
  virtual Result<void> create_object(const std::string& name, std::string_view bytes) = 0;
  // The same for a name that no other process writes, so it need not detect a concurrent write.
  virtual Result<void> write_object(const std::string& name, std::string_view bytes) {
    return create_object(name, bytes);
  }
  // Returns the ascending names above `after_name` in `directory`, which is empty or ends with a slash. All these names
  // are relative to `directory`, and include those of subdirectories.
  virtual Result<std::vector<std::string>> list_objects(const std::string& directory,
                                                        const std::string& after_name) = 0;
  // Succeeds if the object is absent.
  virtual Result<void> remove_object(const std::string& name) = 0;
  // A target that can become full sets a little space aside, if it has ample room, and frees it on request.
  virtual Result<void> create_reserve() { return {}; }
  virtual Result<void> release_reserve() { return {}; }

  std::string get_path(std::string_view name) const { return fmt::format("{}/{}", get_location(), name); }
};

inline bool is_s3_location(std::string_view location) { return location.starts_with("s3://"); }

// Performs no I/O on `location`.
Result<std::shared_ptr<Target>> open_target(const std::string& location);

}  // namespace tillerkv
