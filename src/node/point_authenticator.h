// A client sends the `known_point` with the highest index that it has received, unchanged, with every read. A log
// replica takes it as proof of a commit. With TLS, a node therefore sets the `tag` of every point that it gives to a
// client, and answers `unavailable` to a read whose point is ahead of its own and has a wrong tag.
//
// The tag is the 64-bit SipHash-2-4 of the point's version, epoch and index and the instance ID, as 8 bytes each. Its
// key is the first 16 bytes of the SHA-256 of the cluster ID, `:` and the content of `commit-point.key`.
#pragma once

#include <array>
#include <functional>
#include <string_view>

#include "protocol/cluster_context.h"
#include "protocol/conversions.h"

namespace tillerkv {

// The same keyed hash on every node of a cluster. Empty: clients are trusted, as they are without TLS.
using KeyedHash = std::function<std::uint64_t(std::string_view)>;

// A log replica takes a commit point as proof that the record is committed, and clients carry points between nodes.
// A node therefore tags each point that it gives to a client, and accepts only tagged ones. See journal/tls.md.
class PointAuthenticator {
 public:
  // A tag is valid only in the cluster instance of `context`, since a cluster that is created again may have the same
  // key.
  PointAuthenticator(KeyedHash keyed_hash, const ClusterContext& context)
      : keyed_hash_(std::move(keyed_hash)), context_(context) {}

  // Requires that `point` is committed.
  void encode_tagged_point(const CommitPoint& point, proto::CommitPoint& output) {
    encode_point(point, output);
    if (keyed_hash_) output.set_tag(compute_tag(point));
  }

  bool is_authentic(const proto::CommitPoint& point) {
    return !keyed_hash_ || point.tag() == compute_tag(decode_point(point));
  }

 private:
  using Fields = std::array<std::uint64_t, 4>;

  // Consecutive replies mostly carry the same point.
  std::uint64_t compute_tag(const CommitPoint& point) {
    if (point.version == 0 && point.epoch == 0 && point.index == 0) return 0;
    if (const Fields fields{point.version, point.epoch, point.index, context_.get_instance_id()};
        fields != cached_fields_) {
      cached_fields_ = fields;
      cached_tag_ = keyed_hash_({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
    }
    return cached_tag_;
  }

  KeyedHash keyed_hash_;
  const ClusterContext& context_;
  Fields cached_fields_{};
  std::uint64_t cached_tag_ = 0;
};

}  // namespace tillerkv
