// A log record with a valid checksum and arbitrary content. Filtering must yield a valid record, and
// clipping that record must yield mutations inside the filter.
#include <xxhash.h>

#include "common/logging.h"
#include "protocol/log_record.h"
#include "protocol/operations.h"
#include "protocol/topology.h"
#include "table/shard/clear_range_clipper.h"
#include "tests/fuzz/fuzz_input.h"

using namespace tillerkv;

namespace {

std::string list_mutations(const LogRecord& record) {
  std::string packed;
  record.visit_entries([&](Version /*version*/, std::string_view mutations) { packed += mutations; });
  return packed;
}

// Its index is 0, which is the default base of a difference.
TopologyPtr create_base_topology() {
  std::vector<proto::Server> servers(1);
  servers[0].set_name("a");
  auto topology = std::make_shared<proto::Topology>(create_initial_topology(servers, 1));
  topology->clear_index();
  for (const char* begin : {"k", "p"}) (*topology->add_shards() = topology->shards(0)).set_begin(begin);
  return topology;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string bytes;
  append_fixed64(bytes, XXH3_64bits(data, size));
  bytes.append(reinterpret_cast<const char*>(data), size);
  const Result<LogRecordPtr> record = LogRecord::parse(bytes);
  if (!record) return 0;
  static const TopologyPtr base_topology = create_base_topology();
  if (const TopologyPtr topology = (*record)->apply_topology(base_topology).value_or(nullptr)) {
    CHECK(get_shard_end(*topology, find_shard_index(*topology, "m")) > "m");
  }
  const std::vector<KeyRange> filter = {{"b", "d"}, {"f", "x"}};
  const Result<LogRecordPtr> filtered = LogRecord::parse((*record)->filter_mutations(filter)->get_bytes());
  // Encoding the mutations again changes none of them.
  CHECK(list_mutations(*filtered.value()->filter_mutations(filter)) == list_mutations(*filtered.value()));
  std::ignore = list_mutations(**record);
  ClearRangeClipper clipper(filter);
  filtered.value()->visit_entries([&](Version, std::string_view mutations) {
    CHECK(visit_mutations(clipper.clip_mutations(mutations),
                          [](const Mutation& mutation) { CHECK(mutation.key >= "b" && mutation.key < "x"); }));
  });
  return 0;
}
