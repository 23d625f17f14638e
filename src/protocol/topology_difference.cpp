#include "protocol/topology_difference.h"

#include <unordered_map>

#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"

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

void compute_import_edits(const proto::Topology& base, proto::TopologyDifference& difference) {
  proto::Topology& changes = *difference.mutable_changes();
  compute_edits(base.imports(), *changes.mutable_imports(), *difference.mutable_import_edits());
  for (proto::ImportJob& job : *changes.mutable_imports()) {
    const proto::ImportJob* base_job = find_job(base, job.id());
    // The record of a publication holds its whole job.
    if (!base_job || !is_job_active(job)) continue;
    proto::TopologyDifference::PartEdits& part_edits = *difference.add_part_edits();
    part_edits.set_job_id(job.id());
    compute_edits(base_job->parts(), *job.mutable_parts(), *part_edits.mutable_edits());
  }
}

// Returns false as apply_edits does.
bool apply_import_edits(proto::Topology& base, const proto::TopologyDifference& difference, proto::Topology& next) {
  for (const proto::TopologyDifference::PartEdits& part_edits : difference.part_edits()) {
    const auto base_job = std::ranges::find(*base.mutable_imports(), part_edits.job_id(), &proto::ImportJob::id);
    const auto job = std::ranges::find(*next.mutable_imports(), part_edits.job_id(), &proto::ImportJob::id);
    if (base_job == base.mutable_imports()->end() || job == next.mutable_imports()->end() ||
        !apply_edits(*base_job->mutable_parts(), part_edits.edits(), *job->mutable_parts())) {
      return false;
    }
  }
  return apply_edits(*base.mutable_imports(), difference.import_edits(), *next.mutable_imports());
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
  if (get_cluster_version(next) >= kClusterVersion4) compute_import_edits(base, difference);
  return difference;
}

Result<void> apply_difference_in_place(proto::Topology& topology, const proto::TopologyDifference& difference) {
  proto::Topology next = difference.changes();
  if (topology.index() != difference.base_index() ||
      !apply_edits(*topology.mutable_shards(), difference.shard_edits(), *next.mutable_shards()) ||
      !apply_edits(*topology.mutable_servers(), difference.server_edits(), *next.mutable_servers()) ||
      !apply_edits(*topology.mutable_retired_names(), difference.retired_name_edits(), *next.mutable_retired_names()) ||
      !apply_edits(*topology.mutable_node_addresses(), difference.node_address_edits(),
                   *next.mutable_node_addresses()) ||
      (get_cluster_version(next) >= kClusterVersion4 && !apply_import_edits(topology, difference, next))) {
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
