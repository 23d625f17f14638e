#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "leader/pipeline/pending_request.h"

namespace tillerkv {

// The client row of a client that sends one commit at a time, and acknowledges each outcome with its next commit.
// Nearly all rows are such, and this class rewrites them in a fifth of the time that ClientRecord takes, to the same
// bytes.
class SteadyRow {
 public:
  static constexpr std::size_t kMaxBytes = 192;
  using Buffer = std::array<char, 2 * kMaxBytes>;

  // Returns false unless `row` is steady, and `request`, a COMMIT, is the next of its newest session or generation 0.
  // Rules L1 to L3 then accept the request, if the owner lease is live. `row` must outlive this object.
  bool read_row(std::string_view row, const RequestView& request);
  // 0 if the session has no owner lease.
  std::uint64_t get_lease_id() const { return lease_id_; }
  // Returns the row after `request` has committed at `version`, in `buffer`.
  std::string_view encode_row(const RequestView& request, Version version, Buffer& buffer) const;

 private:
  // Each returns false if the row or the request needs ClientRecord.
  bool read_session(ByteReader& reader, const RequestView& request);
  bool read_outcome_set(ByteReader& reader, const RequestView& request);

  std::uint64_t base_ = 0;  // Of the range of sequences.
  std::uint64_t first_sequence_ = 0;
  std::uint64_t recorded_sequence_ = 0;
  std::uint64_t watermark_ = 0;
  std::uint64_t last_run_first_ = 0;  // 0 without discarded runs.
  std::uint64_t lease_id_ = 0;
  // The bytes that a commit does not change.
  std::string_view head_;       // Through the session's first sequence.
  std::string_view extension_;  // From the watermark to the length of the last run.
  std::string_view owner_;
};

}  // namespace tillerkv
