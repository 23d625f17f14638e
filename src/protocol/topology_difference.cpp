#include "protocol/topology_difference.h"

#include <unordered_map>

namespace tillerkv {
namespace {

template <typename Element>
using List = google::protobuf::RepeatedPtrField<Element>;
using Edits = List<proto::ListEdit>;

std::string serialize_element(const std::string& element) { return element; }
std::string serialize_element(const google::protobuf::Message& element) { return element.SerializeAsString(); }

// Reduces `elements` to those that `edits` insert into `base`.
template <typename Element>
void compute_edits(const List<Element>& base, List<Element>& elements, Edits& edits) {
  std::unordered_map<std::string, int> base_indexes(base.size());
  for (int index = 0; index < base.size(); ++index) base_indexes.try_emplace(serialize_element(base[index]), index);
  List<Element> inserted;
  int base_index = 0;  // Of the first element that no edit has covered.
  for (Element& element : elements) {
    const auto match = base_indexes.find(serialize_element(element));
    const bool is_kept = match != base_indexes.end() && match->second >= base_index;
    const bool continues_run = is_kept && match->second == base_index;
    proto::ListEdit& edit =
        edits.empty() || (edits.rbegin()->kept_count() > 0 && !continues_run) ? *edits.Add() : *edits.rbegin();
    if (is_kept) {
      edit.set_removed_count(edit.removed_count() + match->second - base_index);
      edit.set_kept_count(edit.kept_count() + 1);
      base_index = match->second + 1;
    } else {
      edit.set_inserted_count(edit.inserted_count() + 1);
      *inserted.Add() = std::move(element);
    }
  }
  elements.Swap(&inserted);
}

// Returns false if `edits` do not fit the two lists.
template <typename Element>
bool apply_edits(List<Element>& base, const Edits& edits, List<Element>& inserted_then_result) {
  List<Element> result;
  auto next_kept = base.begin();
  auto next_inserted = inserted_then_result.begin();
  for (const proto::ListEdit& edit : edits) {
    if (std::int64_t{edit.removed_count()} + edit.kept_count() > base.end() - next_kept ||
        edit.inserted_count() > inserted_then_result.end() - next_inserted) {
      return false;
    }
    for (std::uint32_t count = 0; count < edit.inserted_count(); ++count) result.Add(std::move(*next_inserted++));
    next_kept += edit.removed_count();
    for (std::uint32_t count = 0; count < edit.kept_count(); ++count) result.Add(std::move(*next_kept++));
  }
  if (next_inserted != inserted_then_result.end()) return false;
  inserted_then_result.Swap(&result);
  return true;
}

}  // namespace

proto::TopologyDifference compute_difference(const proto::Topology& base, const proto::Topology& next) {
  proto::TopologyDifference difference;
  difference.set_base_index(base.index());
  proto::Topology& changes = *difference.mutable_changes() = next;
  compute_edits(base.shards(), *changes.mutable_shards(), *difference.mutable_shard_edits());
  compute_edits(base.servers(), *changes.mutable_servers(), *difference.mutable_server_edits());
  compute_edits(base.retired_names(), *changes.mutable_retired_names(), *difference.mutable_retired_name_edits());
  compute_edits(base.node_addresses(), *changes.mutable_node_addresses(), *difference.mutable_node_address_edits());
  return difference;
}

Result<void> apply_difference_in_place(proto::Topology& topology, const proto::TopologyDifference& difference) {
  proto::Topology next = difference.changes();
  if (topology.index() != difference.base_index() ||
      !apply_edits(*topology.mutable_shards(), difference.shard_edits(), *next.mutable_shards()) ||
      !apply_edits(*topology.mutable_servers(), difference.server_edits(), *next.mutable_servers()) ||
      !apply_edits(*topology.mutable_retired_names(), difference.retired_name_edits(), *next.mutable_retired_names()) ||
      !apply_edits(*topology.mutable_node_addresses(), difference.node_address_edits(),
                   *next.mutable_node_addresses())) {
    return make_error(ErrorCode::corruption, "the difference from topology {} to {} does not fit topology {}",
                      difference.base_index(), next.index(), topology.index());
  }
  topology.Swap(&next);
  return {};
}

Result<TopologyPtr> apply_difference(const TopologyPtr& base, const proto::TopologyDifference& difference) {
  auto topology = std::make_shared<proto::Topology>(base ? *base : proto::Topology::default_instance());
  RETURN_IF_ERROR(apply_difference_in_place(*topology, difference));
  if (const Result<void> validity = validate_topology(*topology); !validity) {
    return make_error(ErrorCode::corruption, "topology {} is invalid: {}", topology->index(), validity.error().message);
  }
  return topology;
}

}  // namespace tillerkv
