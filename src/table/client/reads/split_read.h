#pragma once

#include <optional>
#include <string>
#include <vector>

#include "table/client/reads/route_table.h"

namespace tillerkv {

// A read that no single group of servers holds: one part for each group, and the merge of their replies.
class SplitRead {
 public:
  // `request` has an exact version.
  SplitRead(const RouteTable& routes, const proto::ReadRequest& request);

  // May be called once.
  std::vector<proto::ReadRequest> take_parts() { return std::move(parts_); }
  // Moves from the successful `reply` to part `part_index`. Returns true once every part has a reply.
  bool add_reply(std::size_t part_index, proto::ReadReply& reply);
  // Returns the values of the longest prefix of the keys that the replies hold, and a result for each range, within the
  // size of one reply.
  proto::ReadReply merge_replies();
  // Frees the replies. No other method may follow.
  void discard_replies() { replies_.clear(); }

 private:
  struct RangeSource {
    std::size_t part_index;
    int range_index;
    std::uint32_t limit;
    std::optional<std::string> boundary;
    std::optional<std::string> start_key;  // The resume key of a scan without progress; absent for an empty range.
  };

  std::vector<proto::ReadRequest> parts_;
  std::vector<std::size_t> key_parts_;
  std::vector<RangeSource> range_sources_;
  std::vector<proto::ReadReply> replies_;
  std::size_t reply_count_ = 0;
};

}  // namespace tillerkv
