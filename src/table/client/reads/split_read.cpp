#include "table/client/reads/split_read.h"

#include <map>

#include "protocol/rows.h"

namespace tillerkv {

SplitRead::SplitRead(const RouteTable& routes, const proto::ReadRequest& request) {
  std::map<std::size_t, std::size_t> part_indexes;
  const auto find_part_index = [&](std::size_t group_index) {
    const auto [entry, is_new] = part_indexes.emplace(group_index, parts_.size());
    if (is_new) {
      proto::ReadRequest& part = parts_.emplace_back();
      part.set_version(request.version());
      part.set_starts_transaction(request.starts_transaction());
      *part.mutable_known_point() = request.known_point();
    }
    return entry->second;
  };
  for (ByteReader keys(request.keys()); !keys.is_at_end();) {
    const std::string_view key = keys.read_string();
    key_parts_.push_back(find_part_index(routes.route_key(key)));
    append_string(*parts_[key_parts_.back()].mutable_keys(), key);
  }
  for (const proto::RangeRequest& range : request.ranges()) {
    const RouteTable::RangeRoute route = routes.route_range(range);
    const std::size_t part_index = find_part_index(route.group_index);
    RangeSource& source =
        range_sources_.emplace_back(RangeSource{part_index, parts_[part_index].ranges_size(), range.limit()});
    proto::RangeRequest& part_range = *parts_[part_index].add_ranges() = range;
    if (range.begin() < range.end()) source.start_key = range.is_reverse() ? range.end() : range.begin();
    if (route.boundary) {
      source.boundary = *route.boundary;
      *(range.is_reverse() ? part_range.mutable_begin() : part_range.mutable_end()) = *route.boundary;
    }
  }
  replies_.resize(parts_.size());
}

bool SplitRead::add_reply(std::size_t part_index, proto::ReadReply& reply) {
  replies_[part_index] = std::move(reply);
  return ++reply_count_ == replies_.size();
}

proto::ReadReply SplitRead::merge_replies() {
  proto::ReadReply merged;
  merged.set_version(replies_.front().version());
  std::vector<ByteReader> values;
  for (const proto::ReadReply& reply : replies_) {
    values.emplace_back(reply.values());
    if (reply.is_partial_restore()) merged.set_is_partial_restore(true);
    if (reply.known_point().index() > merged.known_point().index()) *merged.mutable_known_point() = reply.known_point();
  }
  for (const std::size_t part_index : key_parts_) {
    if (values[part_index].is_at_end() || merged.values().size() > kReadReplyBytes) break;
    append_optional_value(*merged.mutable_values(), read_optional_value(values[part_index]));
  }
  std::size_t reply_bytes = merged.values().size();
  for (RangeSource& source : range_sources_) {
    proto::ReadReply& reply = replies_[source.part_index];
    proto::RangeReply& range = *merged.add_ranges();
    if (source.range_index >= reply.ranges_size() || reply_bytes > kReadReplyBytes) {
      if (source.start_key) range.set_resume_key(std::move(*source.start_key));
      continue;
    }
    range = std::move(*reply.mutable_ranges(source.range_index));
    reply_bytes += range.rows().size();
    const bool is_at_limit = source.limit != 0 && range.row_count() >= source.limit;
    if (source.boundary && !range.has_resume_key() && !is_at_limit) range.set_resume_key(std::move(*source.boundary));
  }
  return merged;
}

}  // namespace tillerkv
