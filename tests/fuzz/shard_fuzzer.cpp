// The metadata of a shard replica, and the reply from which it copies a range.
#include <array>

#include "common/logging.h"
#include "protocol/operations.h"
#include "table/rows/buffer/cleared_ranges.h"
#include "table/shard/range_copier.h"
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

// An accepted reply must set only keys inside the range that the chunk then covers.
void check_copy_reply(FuzzedDataProvider& input) {
  proto::ReadReply reply;
  reply.set_version(consume_number(input));
  proto::RangeReply& range = *reply.add_ranges();
  range.set_row_count(consume_number(input));
  if (input.ConsumeBool()) range.set_resume_key(consume_key(input));
  range.set_rows(input.ConsumeRemainingBytesAsString());
  Chunk chunk{.range = {"a", "x"}, .version = 1};
  if (!fill_chunk(reply, chunk)) return;
  CHECK(chunk.range.begin == "a" && chunk.range.end > "a" && chunk.range.end <= "x");
  CHECK(visit_mutations(chunk.mutations, [&](const Mutation& mutation) {
    CHECK(mutation.type == MutationType::set && mutation.key >= "a" && mutation.key < chunk.range.end);
  }));
}

}  // namespace
}  // namespace tillerkv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? tillerkv::check_copy_reply(input)
                      : tillerkv::check_metadata(input.ConsumeRemainingBytesAsString());
  return 0;
}
