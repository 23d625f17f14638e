#include <gmock/gmock.h>

#include "protocol/log_record.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

LogRecordPtr create_record(std::string_view extra_mutations = "") {
  std::string entries;
  for (Version version = 1'000'000; version < 1'000'020; ++version) {
    std::string mutations;
    const std::string prefix = fmt::format("actor/{:08x}/", version * 7919);
    append_mutation(mutations, {MutationType::set, prefix + "state/01", std::string(version % 20, 'v')});
    append_mutation(mutations, {MutationType::clear, prefix + "state/0", ""});
    append_mutation(mutations, {MutationType::clear_range, prefix, prefix + "item"});
    append_entry(entries, version, mutations += extra_mutations);
  }
  return LogRecord::create({.epoch = 2, .index = 3, .last_version = 1'000'020}, entries, nullptr);
}

TEST(RecordEncodingTest, CompressedRecordExpandsToSameBytes) {
  const LogRecordPtr record = create_record();
  const std::string compressed = record->compress_bytes();
  EXPECT_LT(compressed.size(), 0.75 * static_cast<double>(record->get_bytes().size()));
  EXPECT_EQ(LogRecord::parse(compressed).value()->get_bytes(), record->get_bytes());
}

TEST(RecordEncodingTest, RecordWithPaddedLengthIsNotCompressed) {
  using namespace std::string_view_literals;
  EXPECT_EQ(create_record("\x01\x81\x00k\x00"sv)->compress_bytes(), "");
}

TEST(RecordEncodingTest, RecordThatWouldGrowIsNotCompressed) {
  std::string mutations;
  for (int index = 0; index < 1000; ++index)
    append_mutation(mutations, {MutationType::clear, index % 2 ? "a" : "b", ""});
  std::string entries;
  append_entry(entries, 1, mutations);
  EXPECT_EQ(LogRecord::create({}, entries, nullptr)->compress_bytes(), "");
}

TEST(RecordEncodingTest, DamagedCompressedRecordIsRefusedOrIntact) {
  const LogRecordPtr record = create_record();
  const std::string compressed = record->compress_bytes();
  for (std::size_t offset = 0; offset < compressed.size(); ++offset) {
    EXPECT_FALSE(LogRecord::parse(compressed.substr(0, offset)).has_value());
    for (const int mask : {0x01, 0x40, 0x80, 0xff}) {
      std::string damaged = compressed;
      damaged[offset] = static_cast<char>(damaged[offset] ^ mask);
      if (const auto parsed = LogRecord::parse(damaged)) EXPECT_EQ((*parsed)->get_bytes(), record->get_bytes());
    }
  }
}

TEST(RecordEncodingTest, StandbyGetsRangeEndsAndSystemRowsButNoUserValues) {
  std::string system_row;
  append_mutation(system_row, {MutationType::set, "\xff/c/id", "row"});
  const auto record = LogRecord::parse(create_record(system_row)->omit_user_values()->get_bytes());
  std::size_t mutation_count = 0;
  record.value()->visit_entries([&](Version, std::string_view mutations) {
    visit_mutations(mutations, [&](const Mutation& mutation) {
      ++mutation_count;
      if (mutation.type == MutationType::clear_range) {
        EXPECT_EQ(mutation.operand, std::string(mutation.key) + "item");
      } else {
        EXPECT_EQ(mutation.operand, mutation.key == "\xff/c/id" ? "row" : "");
      }
    });
  });
  EXPECT_EQ(mutation_count, 80);
}

}  // namespace
}  // namespace tillerkv
