#include "protocol/record_splitter.h"

#include <utility>

namespace tillerkv {
namespace {

// A destination releases a larger buffer, so that a large commit does not leave a copy in each of hundreds.
constexpr std::size_t kMaxRetainedBytes = std::size_t{256} << 10;

}  // namespace

RecordSplitter::RecordSplitter(const std::vector<const RecordFilter*>& filters) {
  std::vector<std::string_view> bounds = {""};
  for (const RecordFilter* filter : filters) {
    if (!filter->ranges) continue;
    for (const KeyRange& range : *filter->ranges) bounds.insert(bounds.end(), {range.begin, range.end});
  }
  std::ranges::sort(bounds);
  bounds.erase(std::unique(bounds.begin(), bounds.end()), bounds.end());
  for (const std::string_view bound : bounds) intervals_.push_back({.begin = std::string(bound)});
  for (const RecordFilter* filter : filters) {
    const auto destination_index = static_cast<std::uint32_t>(destinations_.size());
    destinations_.push_back({filter->omits_user_values, filter->keeps_commit_metadata});
    if (!filter->ranges) {
      for (Interval& interval : intervals_) interval.destination_indexes.push_back(destination_index);
      continue;
    }
    for (const KeyRange& range : *filter->ranges) {
      for (auto interval = std::ranges::lower_bound(intervals_, range.begin, {}, &Interval::begin);
           interval->begin < range.end; ++interval) {
        interval->destination_indexes.push_back(destination_index);
      }
    }
  }
}

bool RecordSplitter::contains_key(std::size_t interval_index, std::string_view key) const {
  return intervals_[interval_index].begin <= key &&
         (interval_index + 1 == intervals_.size() || key < intervals_[interval_index + 1].begin);
}

void RecordSplitter::find_interval(std::string_view key, std::size_t& interval_index) const {
  if (contains_key(interval_index, key)) return;
  interval_index = std::ranges::upper_bound(intervals_, key, std::less<>(), &Interval::begin) - intervals_.begin() - 1;
}

bool RecordSplitter::find_common_interval(const WriteList& writes) {
  if (intervals_.size() == 1) return true;
  bool is_first = true;
  bool is_common = true;
  decoder_.visit_writes({.keys = writes.keys}, [&](const Mutation& mutation) {
    if (std::exchange(is_first, false)) {
      find_interval(mutation.key, user_interval_index_);
    } else {
      is_common = is_common && contains_key(user_interval_index_, mutation.key);
    }
    if (mutation.type == MutationType::clear_range) {
      is_common = is_common && contains_key(user_interval_index_, mutation.operand);
    }
  });
  return is_common && !is_first;
}

void RecordSplitter::visit_destinations(const Mutation& mutation, std::size_t& interval_index, auto&& visit) {
  find_interval(mutation.key, interval_index);
  ++visit_count_;
  const std::string_view end = mutation.type == MutationType::clear_range ? mutation.operand : "";
  for (std::size_t index = interval_index;
       index == interval_index || (index < intervals_.size() && intervals_[index].begin < end); ++index) {
    for (const std::size_t destination_index : intervals_[index].destination_indexes) {
      if ((*is_selected_)[destination_index] &&
          std::exchange(destinations_[destination_index].visit_number, visit_count_) != visit_count_) {
        visit(destination_index);
      }
    }
  }
}

EntryWriter& RecordSplitter::get_writer(std::size_t destination_index) {
  EntryWriter& writer = destinations_[destination_index].writer;
  if (writer.get_bytes().empty()) parts_.push_back({.destination_index = destination_index});
  return writer;
}

void RecordSplitter::split_commit(const CommitEntry& commit) {
  const auto select_fields = [&](const Destination& destination) {
    CommitEntry entry = commit;
    if (!destination.keeps_commit_metadata) entry.client_id = entry.annotation = {};
    if (destination.omits_user_values) entry.writes.values = {};
    return entry;
  };
  if (find_common_interval(commit.writes)) {
    for (const std::size_t index : intervals_[user_interval_index_].destination_indexes) {
      if ((*is_selected_)[index]) get_writer(index).add_commit(select_fields(destinations_[index]));
    }
    return;
  }
  decoder_.visit_writes(commit.writes, [&](const Mutation& mutation) {
    visit_destinations(mutation, user_interval_index_, [&](std::size_t index) {
      Destination& destination = destinations_[index];
      if (destination.keys.empty()) commit_destination_indexes_.push_back(index);
      append_write_key(destination.keys, destination.keys.empty() ? "" : destination.last_key.get_key(), mutation);
      destination.last_key.set_key(mutation.key);
      if (has_value(mutation.type) && !destination.omits_user_values)
        append_string(destination.values, mutation.operand);
    });
  });
  for (const std::size_t index : commit_destination_indexes_) {
    Destination& destination = destinations_[index];
    CommitEntry entry = select_fields(destination);
    entry.writes = {destination.keys, destination.values};
    get_writer(index).add_commit(entry);
    destination.keys.clear();
    destination.values.clear();
  }
  commit_destination_indexes_.clear();
}

const std::vector<RecordSplitter::Part>& RecordSplitter::split_entries(std::string_view entries,
                                                                       const std::vector<bool>& is_selected) {
  for (const Part& part : parts_) {
    Destination& destination = destinations_[part.destination_index];
    destination.writer.clear_entries();
    if (part.entries.size() > kMaxRetainedBytes) {
      std::exchange(destination, {destination.omits_user_values, destination.keeps_commit_metadata});
    }
  }
  parts_.clear();
  is_selected_ = &is_selected;
  decode_entries(
      entries, [this](const CommitEntry& commit) { split_commit(commit); },
      [this](const Mutation& mutation) {
        visit_destinations(mutation, system_interval_index_,
                           [&](std::size_t index) { get_writer(index).add_system_mutation(mutation); });
      });
  for (Part& part : parts_) part.entries = destinations_[part.destination_index].writer.get_bytes();
  return parts_;
}

}  // namespace tillerkv
