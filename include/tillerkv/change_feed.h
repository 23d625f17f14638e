// The commits that wrote to a key range, in version order. See Database::read_changes.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/stream.h"

namespace tillerkv {

struct ChangeMutation {
  enum class Type : std::uint8_t {
    set,
    clear,
    clear_range,
    add,
    set_max,
    set_min,
    import,  // Replaced the rows in [key, end). The feed lacks them: read that range at the change's version.
  };

  Type type = Type::set;
  std::string key = {};
  std::string value = {};  // Of set.
  std::string end = {};    // Of clear_range and import.
  std::int64_t delta = 0;  // The operand of add, set_max and set_min.

  bool operator==(const ChangeMutation&) const = default;
};

// Returns the enumerator's name, such as "clear_range".
std::string_view get_type_name(ChangeMutation::Type type);

// One commit, clipped to the feed's range.
struct Change {
  Version version = 0;
  // By the log members' median clock. It never decreases along the feed.
  std::chrono::sys_time<std::chrono::milliseconds> commit_time = {};
  std::string client_id = {};                  // Empty for an import.
  std::string annotation = {};                 // From Transaction::set_annotation, or the name of an import.
  std::vector<ChangeMutation> mutations = {};  // At least one, in order of application.

  bool operator==(const Change&) const = default;
};

struct ChangeBatch {
  // Empty if only `version` has advanced.
  std::vector<Change> changes = {};
  // The cursor: the feed has now yielded every change through this version. Pass it as after_version to resume.
  Version version = 0;
  // The feed has reached until_version, or is closed.
  bool is_last = false;
};

struct ChangeFeedOptions {
  // The feed ends after this version, which it includes.
  Version until_version = std::numeric_limits<Version>::max();
};

// A thread-safe handle; copies share the cursor. Destroying the last copy closes it.
class ChangeFeed {
 public:
  class Source;
  explicit ChangeFeed(const std::shared_ptr<Source>& source);

  // Waits until the cursor advances, which it also does, several times a second, while others commit outside the range.
  // Waits through failovers. A timeout or a cancellation loses no change; any other error is final:
  // transaction_too_old if the log no longer holds the commits after the cursor, and future_version if after_version is
  // not committed. After the last batch, it yields empty last batches.
  Future<ChangeBatch> read_batch(const WatchOptions& options = {.timeout = Timeout::max()}) const;
  // See Stream::get_batch_sink.
  std::function<void(ChangeBatch)> get_batch_sink() const;
  // Ends the feed at its cursor.
  void close() const;

 private:
  std::shared_ptr<Source> source_;
};

}  // namespace tillerkv
