#pragma once

#include <vector>

#include "common/logging.h"
#include "leader/conflict/sorted_run.h"

namespace tillerkv::conflict {

// Merges sorted sources into one run, in steps, keeping the newest version of each key. A source has the method
// `bool read_entry(RunEntry&)`, and a later source has newer versions.
//
// It is a tree of losers with offset-value codes (Conner 1977; Graefe and Do 2023). A key's code holds the index and
// value of the first column in which it differs from a smaller base key: the winner of the match that it lost. Keys
// that meet in a match have the same base, so the smaller code wins without a branch, and the loser's code stays
// valid. Only a tie reads the keys. A source's prefix compression is the code of its next key.
template <typename Source>
class RunMerger {
 public:
  // The work of an entry is this plus the size of its key.
  static constexpr std::int64_t kEntryWork = 64;

  RunMerger(std::vector<Source> sources, SortedRun& output)
      : sources_(std::move(sources)), entries_(sources_.size()), losers_(sources_.size()), writer_(output) {
    const std::size_t count = sources_.size();
    CHECK(count > 0 && count <= kSourceMask + 1);
    std::vector<Code> winners(2 * count);
    for (std::size_t source = 0; source < count; ++source) winners[count + source] = read_code(source);
    for (std::size_t node = count - 1; node > 0; --node) {
      losers_[node] = winners[2 * node];
      winners[node] = play_match(winners[2 * node + 1], losers_[node]);
    }
    winner_ = winners[1];
  }

  // Does about `work` of the merge, and returns whether the output is complete.
  bool advance_merge(std::int64_t work) {
    const std::size_t count = sources_.size();
    Code* const losers = losers_.data();
    Code code = winner_;
    while (code < kExhaustedCode && work > 0) {
      const std::size_t source = code & kSourceMask;
      const RunEntry& entry = entries_[source];
      work -= kEntryWork + static_cast<std::int64_t>(entry.shared_size + entry.suffix.size());
      if (code >= kFirstKeyCode) {
        const std::size_t shared_size = get_shared_size(code);
        writer_.append_entry({shared_size, get_suffix(source, shared_size), entry.version});
      }
      code = read_code(source);
      for (std::size_t node = (count + source) / 2; node > 0; node /= 2) code = play_match(code, losers[node]);
    }
    winner_ = code;
    return code >= kExhaustedCode;
  }

 private:
  // From the highest bit: kMaxColumnIndex minus the column's index (14 bits), its bytes padded with zeros (32), their
  // count (3), and the source (15). Every key ends with a column that is not full, and may be empty.
  using Code = std::uint64_t;
  static constexpr int kSourceBits = 15;
  static constexpr int kValueShift = 18;
  static constexpr int kIndexShift = 50;
  static constexpr Code kSourceMask = (Code{1} << kSourceBits) - 1;
  static constexpr Code kMaxColumnIndex = 8191;
  static_assert(kMaxIndexedKeyBytes / kColumnBytes < kMaxColumnIndex);
  // A lower code is a duplicate of its base.
  static constexpr Code kFirstKeyCode = Code{1} << kIndexShift;
  static constexpr Code kExhaustedCode = Code{1} << 63;

  // The code of a duplicate, or with kExhaustedCode of a source's end. It ties with no other.
  static Code make_keyless_code(std::size_t source) { return (source << kSourceBits) | source; }

  static Code make_code(std::size_t source, std::size_t shared_size, std::string_view suffix) {
    const std::size_t byte_count = std::min(suffix.size(), kColumnBytes);
    const Code value = std::byteswap(load_integer<std::uint32_t>(suffix.begin())) & (~Code{0} << (32 - 8 * byte_count));
    return ((kMaxColumnIndex - shared_size / kColumnBytes) << kIndexShift) | (value << kValueShift) |
           (byte_count << kSourceBits) | source;
  }

  static std::size_t get_shared_size(Code code) { return (kMaxColumnIndex - (code >> kIndexShift)) * kColumnBytes; }

  // A key's base is never less than the previous key of its source, so `shared_size` is within the entry's suffix.
  std::string_view get_suffix(std::size_t source, std::size_t shared_size) const {
    const RunEntry& entry = entries_[source];
    return {entry.suffix.begin() + (shared_size - entry.shared_size), entry.suffix.end()};
  }

  [[gnu::always_inline]] Code read_code(std::size_t source) {
    RunEntry& entry = entries_[source];
    if (!sources_[source].read_entry(entry)) return kExhaustedCode | make_keyless_code(source);
    return make_code(source, entry.shared_size, entry.suffix);
  }

  // Returns the winner, and leaves the loser in `stored`.
  Code play_match(Code code, Code& stored) const {
    const Code other = stored;
    if ((code ^ other) <= kSourceMask) [[unlikely]] {
      return resolve_tie(std::min(code, other), std::max(code, other), stored);
    }
    const Code winner = __builtin_unpredictable(code < other) ? code : other;
    stored = code ^ other ^ winner;
    return winner;
  }

  Code resolve_tie(Code older, Code newer, Code& loser) const {
    const std::size_t base_size = get_shared_size(older);
    std::string_view older_key = get_suffix(older & kSourceMask, base_size);
    std::string_view newer_key = get_suffix(newer & kSourceMask, base_size);
    const std::size_t common_size = count_shared_bytes(older_key, newer_key) / kColumnBytes * kColumnBytes;
    older_key.remove_prefix(common_size);
    newer_key.remove_prefix(common_size);
    const Code older_code = make_code(older & kSourceMask, base_size + common_size, older_key);
    const Code newer_code = make_code(newer & kSourceMask, base_size + common_size, newer_key);
    if ((older_code ^ newer_code) <= kSourceMask) {
      loser = make_keyless_code(older & kSourceMask);
      return newer;
    }
    loser = std::max(older_code, newer_code);
    return older ^ (loser & kSourceMask) ^ (newer & kSourceMask);
  }

  std::vector<Source> sources_;
  std::vector<RunEntry> entries_;
  // By tree node. The children of node i are 2i and 2i + 1, and the leaf of source s is sources_.size() + s.
  std::vector<Code> losers_;
  Code winner_;
  SortedRun::Writer writer_;
};

}  // namespace tillerkv::conflict
