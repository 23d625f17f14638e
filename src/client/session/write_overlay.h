#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/operations.h"
#include "protocol/read_groups.h"
#include "tillerkv/error.h"

namespace tillerkv::client {

// The writes of a session's commits that its cached rows may not include yet (I13, R2). Performs no I/O.
// The index is built by the first read that needs it, so a commit that leaves before the next read costs no entry.
class WriteOverlay {
 public:
  struct Commit {
    std::uint64_t sequence = 0;
    Version version = 0;  // 0 while it is pending.
    std::string mutations;
    std::size_t first_range_index = 0;  // Of the first cached range that it writes, or the number of ranges.
    bool is_indexed = false;
  };

  // The newest write to some keys.
  struct Write {
    // The result of `opaque` is known only to the servers: an `add`, or a key that may be versionstamped (R3).
    enum class Kind : std::uint8_t { set, clear, opaque };

    bool is_pending() const { return commit->version == 0; }
    // Whether rows that were read at `row_version` lack this write.
    bool is_missing_at(Version row_version) const { return is_pending() || commit->version > row_version; }
    ReadOrigin get_origin() const {
      return is_pending() ? ReadOrigin{commit->sequence, true} : ReadOrigin{commit->version};
    }

    const Commit* commit;
    Kind kind;
    std::string_view value;
  };

  // One write covers [begin, end). For a `set`, that is the key `begin`.
  struct Span {
    std::string begin;
    std::string end;
    Write write;
  };

  // Calls `visit(begin, end)` with keys that include all that `mutation` may write. `end` is empty for a single key.
  template <typename Visitor>
  static void visit_written_keys(const Mutation& mutation, Visitor&& visit) {
    if (mutation.type == MutationType::set_versionstamped_key) {
      const auto [begin, end] = get_versionstamp_bounds(mutation.key);
      visit(begin, end);
    } else if (mutation.type != MutationType::clear_range) {
      visit(mutation.key, std::string_view());
    } else if (mutation.key < mutation.operand) {
      visit(mutation.key, mutation.operand);
    }
  }

  // Its sequence exceeds all earlier ones.
  void add_commit(Commit commit) { pending_commits_.push_back(std::move(commit)); }
  // These two do nothing unless the oldest pending commit has `sequence`.
  void mark_landed(std::uint64_t sequence, Version version);
  void remove_pending_commit(std::uint64_t sequence);
  // Each returns null if there is no such commit.
  const Commit* get_oldest_landed() const { return landed_commits_.empty() ? nullptr : &landed_commits_.front(); }
  const Commit* get_newest_pending() const { return pending_commits_.empty() ? nullptr : &pending_commits_.back(); }
  void remove_oldest_landed();
  // Call before the commits of another session follow, which may have the same sequences. None may be pending.
  void clear_sequences() {
    for (auto commit = landed_commits_.rbegin(); commit != landed_commits_.rend() && commit->sequence != 0; ++commit) {
      commit->sequence = 0;
    }
  }
  bool has_landed_commit(Version version) const {
    return std::ranges::find(landed_commits_, version, &Commit::version) != landed_commits_.end();
  }
  const std::list<Commit>& get_landed_commits() const { return landed_commits_; }
  std::size_t get_landed_bytes() const { return landed_bytes_; }

  // Returns the version of the commit that `origin` names if that has landed, otherwise `origin`.
  ReadOrigin update_origin(const ReadOrigin& origin) const;
  // The results of these two are valid until the overlay changes.
  const Write* find_write(std::string_view key);
  // Returns the first part of [begin, end), in scan order, whose newest write is missing at `row_version`.
  std::optional<Span> find_span(std::string_view begin, std::string_view end, bool is_reverse, Version row_version);

 private:
  struct RangeWrite {
    std::string end;
    Write write;
  };
  struct Index {
    // Each key points into the commit of its write. A key is newer than a range that contains it.
    std::map<std::string_view, Write> keys;
    std::map<std::string, RangeWrite, std::less<>> ranges;  // Disjoint, by their begin.
  };

  static std::pair<std::string_view, std::string> get_versionstamp_bounds(std::string_view key);
  // Returns false if there are no writes.
  bool update_index();
  void index_commit(Commit& commit);
  void index_range(std::string_view begin, std::string_view end, const Write& write);

  // Both are ascending by sequence. The indexed commits precede all others.
  std::list<Commit> landed_commits_;
  std::list<Commit> pending_commits_;
  std::size_t landed_bytes_ = 0;
  std::unique_ptr<Index> index_;  // Null while no commit is indexed.
};

}  // namespace tillerkv::client
