// The metadata of a shard replica, and the messages with which it copies a range.
#include <array>

#include "common/logging.h"
#include "protocol/operations.h"
#include "table/rows/buffer/cleared_ranges.h"
#include "table/shard/repair/copy_source.h"
#include "table/shard/shard_format.h"
#include "tests/fuzz/fuzz_input.h"

namespace tillerkv {
namespace {

void check_metadata(const std::string& bytes) {
  if (const Result<ShardPosition> position = decode_position(bytes)) {
    CHECK_EQ(decode_position(encode_position(*position)).value().point.index, position->point.index);
  }
  if (const auto cleared = ClearedRanges::decode_ranges(bytes)) {
    if (const auto range = cleared->find_range("m", 5)) CHECK(range->begin <= "m" && "m" < range->end);
  }
  std::optional<AvailableRanges> available = AvailableRanges::decode_ranges(bytes);
  if (!available) return;
  CHECK(AvailableRanges::decode_ranges(available->encode_ranges()).value().encode_ranges() ==
        available->encode_ranges());
  while (const std::optional<KeyRange> missing = available->find_missing("b", "x")) {
    CHECK(!available->find_range("b", "x"));
    // Merges with all, none or a part of the preceding range.
    const std::array<std::string_view, 3> merge_begins{"", missing->begin, "c"};
    available->add_range(*missing, {3, 3}, merge_begins[bytes.size() % merge_begins.size()]);
  }
  available->merge_ranges({5, 5});
  CHECK(available->find_range("b", "x"));
}

// Accepted changes write only inside their range. The difference of two accepted pages turns one into the other.
void check_copy_messages(FuzzedDataProvider& input) {
  const KeyRange range{"a", "x"};
  proto::CopyRequest request;
  const bool is_valid = request.ParseFromString(input.ConsumeRandomLengthString()) && validate_copy_request(request);
  const std::string local_rows = input.ConsumeRandomLengthString();
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  for (const VersionedMutations& entry :
       parse_changes(bytes, range, 1, 9).value_or(std::vector<VersionedMutations>())) {
    CHECK(entry.version > 1 && entry.version <= 9);
    CHECK(
        visit_mutations(entry.mutations, [](const Mutation& change) { CHECK(change.key >= "a" && change.key < "x"); }));
  }
  if (!validate_rows(bytes, range) || !validate_rows(local_rows, range)) return;
  const PageDigests source({range, bytes}, /*seed=*/1);
  const PageDigests target({range, local_rows}, /*seed=*/1);
  proto::CopyReply reply;
  if (is_valid) source.compute_difference(request, reply);
  CHECK(validate_rows(reply.rows(), range).has_value());
  request = {};
  request.add_buckets(0);
  for (const std::uint64_t digest : target.list_row_digests(0, request.buckets())) request.add_row_digests(digest);
  source.compute_difference(request, reply = {});
  const auto build_rows = [](std::string_view packed_rows, const std::string& later_mutations) {
    std::string mutations;
    append_row_mutations(mutations, packed_rows);
    std::map<std::string, std::string> rows;
    visit_mutations(mutations += later_mutations, [&](const Mutation& mutation) {
      rows.erase(std::string(mutation.key));
      if (mutation.type == MutationType::set) rows.emplace(mutation.key, mutation.operand);
    });
    return rows;
  };
  CHECK(build_rows(local_rows, target.build_mutations(reply)) == build_rows(bytes, ""));
}

}  // namespace
}  // namespace tillerkv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? tillerkv::check_copy_messages(input)
                      : tillerkv::check_metadata(input.ConsumeRemainingBytesAsString());
  return 0;
}
