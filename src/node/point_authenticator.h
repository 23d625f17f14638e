#pragma once

#include <array>
#include <functional>
#include <string_view>

#include "protocol/conversions.h"

namespace tillerkv {

// The same keyed hash on every node of a cluster. Empty: clients are trusted, as they are without TLS.
using KeyedHash = std::function<std::uint64_t(std::string_view)>;

// A log replica takes a commit point as proof that the record is committed, and clients carry points between nodes.
// A node therefore tags each point that it gives to a client, and accepts only tagged ones. See journal/tls.md.
class PointAuthenticator {
 public:
  explicit PointAuthenticator(KeyedHash keyed_hash) : keyed_hash_(std::move(keyed_hash)) {}

  // Requires that `point` is committed.
  void encode_tagged_point(const CommitPoint& point, proto::CommitPoint& output) {
    encode_point(point, output);
    if (keyed_hash_) output.set_tag(compute_tag(point));
  }

  bool is_authentic(const proto::CommitPoint& point) {
    return !keyed_hash_ || point.tag() == compute_tag(decode_point(point));
  }

 private:
  using Fields = std::array<std::uint64_t, 3>;

  // Consecutive replies mostly carry the same point.
  std::uint64_t compute_tag(const CommitPoint& point) {
    if (const Fields fields{point.version, point.epoch, point.index}; fields != cached_fields_) {
      cached_fields_ = fields;
      cached_tag_ = keyed_hash_({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
    }
    return cached_tag_;
  }

  KeyedHash keyed_hash_;
  Fields cached_fields_{};  // The unset point has tag 0.
  std::uint64_t cached_tag_ = 0;
};

}  // namespace tillerkv
