#include "protocol/published_parts.h"

#include <xxhash.h>

#include <bit>

#include "common/bytes.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

std::string make_digest_key(char kind, std::string_view bytes, std::uint64_t seed) {
  std::string key = std::string(kPublishedPartPrefix) + kind;
  append_fixed64(key, XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
  return key;
}

std::string make_part_key(char kind, const proto::ImportJob& job, const proto::ImportPart& part) {
  std::string bytes;
  for (const std::string* field : {&job.name(), &job.begin(), &job.end()}) append_string(bytes, *field);
  for (const std::uint32_t field : {job.part_count(), part.index()}) append_varint(bytes, field);
  return make_digest_key(kind, bytes, part.fingerprint());
}

}  // namespace

// A restore may be repeated, and a job without rows cannot duplicate any.
bool needs_record(const proto::ImportJob& job) {
  return !job.replaces_rows() && job.end() <= kSystemKeyBegin && sum_part_totals(job).row_count > 0;
}

bool needs_replacement_record(const proto::Topology& topology, const proto::ImportJob& job) {
  // A follower's jobs copy the original cluster, and only followers write to a standby cluster.
  if (topology.restore().is_standby() || job.version() <= topology.restore().first_version()) return false;
  return (job.replaces_rows() || !job.refilled_ranges().empty()) && job.end() <= kSystemKeyBegin &&
         get_job_kind(job) != proto::ImportJob::EXACT_REFILL;
}

std::string make_replaced_range_key(Version version) {
  std::string key(kReplacedRangePrefix);
  append_fixed64(key, std::byteswap(version));
  return key;
}

Version parse_replaced_range_key(std::string_view key) {
  return std::byteswap(ByteReader(key.substr(kReplacedRangePrefix.size())).read_fixed64());
}

std::string make_published_part_key(const proto::ImportJob& job, const proto::ImportPart& part) {
  return make_part_key('p', job, part);
}

std::string make_staged_part_key(const proto::ImportJob& job, const proto::ImportPart& part) {
  return make_part_key('s', job, part);
}

std::string make_imported_range_key(const KeyRange& range) {
  std::string bytes;
  for (const std::string* bound : {&range.begin, &range.end}) append_string(bytes, *bound);
  return make_digest_key('r', bytes, /*seed=*/0);
}

proto::PublishedPart describe_published_part(const proto::ImportJob& job, const proto::ImportPart& part) {
  proto::PublishedPart published;
  published.set_job_id(job.id());
  published.set_version(job.version());
  published.set_row_count(part.totals().row_count());
  return published;
}

std::string encode_published_parts(const proto::Topology& topology, Version& recorded_version) {
  std::string mutations;
  // Published jobs are in the order of their versions, and all others have the version 0.
  for (const proto::ImportJob& job : topology.imports()) {
    if (job.version() <= recorded_version) continue;
    recorded_version = job.version();
    if (needs_replacement_record(topology, job)) {
      proto::KeyRange range;
      range.set_begin(job.begin());
      range.set_end(job.end());
      append_mutation(mutations,
                      {MutationType::set, make_replaced_range_key(job.version()), range.SerializeAsString()});
    }
    if (!needs_record(job)) continue;
    std::string row;
    for (const proto::ImportPart& part : job.parts()) {
      row = describe_published_part(job, part).SerializeAsString();
      append_mutation(mutations, {MutationType::set, make_published_part_key(job, part), row});
      append_mutation(mutations, {MutationType::clear, make_staged_part_key(job, part), {}});
    }
    append_mutation(mutations, {MutationType::set, make_imported_range_key(get_job_range(job)), row});
  }
  return mutations;
}

std::string encode_staged_parts(const proto::Topology& topology, std::set<std::uint64_t>& recorded_job_ids) {
  std::string mutations;
  for (const proto::ImportJob& job : topology.imports()) {
    if (!is_job_active(job)) recorded_job_ids.erase(job.id());
    if (!is_job_active(job) || recorded_job_ids.contains(job.id()) || !are_all_parts_staged(job)) continue;
    recorded_job_ids.insert(job.id());
    if (!needs_record(job)) continue;
    for (const proto::ImportPart& part : job.parts()) {
      proto::PublishedPart staged = describe_published_part(job, part);
      staged.set_version(topology.restore().first_version());
      append_mutation(mutations, {MutationType::set, make_staged_part_key(job, part), staged.SerializeAsString()});
    }
  }
  return mutations;
}

}  // namespace tillerkv
