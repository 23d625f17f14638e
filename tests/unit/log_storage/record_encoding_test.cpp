#include <gmock/gmock.h>
#include <xxhash.h>

#include <random>
#include <set>

#include "protocol/log_record.h"
#include "protocol/record_splitter.h"

namespace tillerkv {
namespace {

using Entries = std::vector<std::pair<Version, std::string>>;

constexpr RecordHeader kHeader{2, 3, 1'000'000, 40, 1'800'000'000'000};

Entries list_entries(const LogRecord& record) {
  Entries entries;
  record.visit_entries([&](Version version, std::string_view mutations) { entries.emplace_back(version, mutations); });
  return entries;
}

std::string add_checksum(const std::string& content) {
  std::string bytes;
  append_fixed64(bytes, XXH3_64bits(content.data(), content.size()));
  return bytes + content;
}

Entries filter_entries(const Entries& entries, const RecordFilter& filter) {
  Entries result;
  for (const auto& [version, mutations] : entries) {
    std::string selected;
    visit_mutations(mutations, [&](Mutation mutation) {
      const bool is_range = mutation.type == MutationType::clear_range;
      const auto overlaps_range = [&](const KeyRange& range) {
        return mutation.key < range.end &&
               (range.begin <= mutation.key || (is_range && range.begin < mutation.operand));
      };
      if (filter.ranges && std::ranges::none_of(*filter.ranges, overlaps_range)) return;
      if (filter.omits_user_values && !is_range && mutation.key < kSystemKeyBegin) mutation.operand = {};
      append_mutation(selected, mutation);
    });
    if (!selected.empty()) result.emplace_back(version, selected);
  }
  return result;
}

class RecordEncodingTest : public testing::Test {
 protected:
  std::string draw_key() {
    std::string key(random_() % 16 == 0 ? 300 : 0, 'b');
    for (auto count = random_() % 4; count > 0; --count) key += "abc"[random_() % 3];
    return key;
  }

  std::string draw_mutation(const std::string& prefix) {
    using enum MutationType;
    const MutationType type = std::array{set, set, clear, clear_range, add, set_max}[random_() % 6];
    const std::string key = prefix + draw_key();
    std::string operand(type == clear ? 0 : random_() % 10, 'v');
    if (type == clear_range) operand = std::max(key, prefix + draw_key());
    std::string packed;
    append_mutation(packed, {type, key, operand});
    return packed;
  }

  RecordFilter draw_filter() {
    RecordFilter filter{.omits_user_values = random_() % 4 == 0, .keeps_commit_metadata = random_() % 2 == 0};
    if (random_() % 8 == 0) return filter;
    std::set<std::string> bounds;
    for (auto count = random_() % 8; count > 0; --count) bounds.insert((count % 3 == 0 ? "\xff/c/" : "") + draw_key());
    filter.ranges.emplace();
    for (auto bound = bounds.begin(); bound != bounds.end() && std::next(bound) != bounds.end(); ++bound) {
      if (random_() % 2 == 0) filter.ranges->push_back({*bound, *std::next(bound)});
    }
    return filter;
  }

  // Sets the expected values too.
  LogRecordPtr draw_record() {
    expected_entries.clear();
    expected_metadata.clear();
    writer_.clear_entries();
    std::string system_mutations;
    Version version = 1000;
    for (auto count = random_() % 8; count > 0; --count) {
      std::string mutations = draw_mutation("");
      while (random_() % 2 == 0) mutations += draw_mutation("");
      version += 1 + random_() % 2;
      const auto& [client_id, annotation] = expected_metadata[version] = {draw_key(), draw_key()};
      writer_.add_commit({version, client_id, annotation}, mutations);
      expected_entries.emplace_back(version, mutations);
      while (random_() % 2 == 0) {
        const std::string packed = draw_mutation(random_() % 2 == 0 ? "\xff/c/" : "\xff/o/");
        visit_mutations(packed, [this](const Mutation& mutation) { writer_.add_system_mutation(mutation); });
        system_mutations += packed;
      }
    }
    if (!system_mutations.empty()) expected_entries.emplace_back(kHeader.last_version, system_mutations);
    return LogRecord::parse(LogRecord::create(kHeader, writer_.get_bytes(), nullptr)->get_bytes()).value();
  }

  LogRecordPtr create_record_of_format_2() const {
    std::string content;
    for (const std::uint64_t field : {2UL, kHeader.epoch, kHeader.index, kHeader.last_version, 40UL, 0UL}) {
      append_varint(content, field);
    }
    for (const auto& [version, mutations] : expected_entries) {
      append_varint(content, version);
      append_string(content, mutations);
    }
    return LogRecord::parse(add_checksum(content)).value();
  }

  Entries expected_entries;
  std::map<Version, std::pair<std::string, std::string>> expected_metadata;

 private:
  std::mt19937_64 random_{1};
  EntryWriter writer_;
};

TEST_F(RecordEncodingTest, YieldsCommitsInOrderAndThenSystemMutations) {
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const LogRecordPtr record = draw_record();
    ASSERT_EQ(record->get_header().commit_time_ms, kHeader.commit_time_ms);
    ASSERT_EQ(list_entries(*record), expected_entries);
    ASSERT_EQ(list_entries(*create_record_of_format_2()), expected_entries);
  }
}

TEST_F(RecordEncodingTest, SplitterAgreesWithFilteringForEachFollower) {
  for (int iteration = 0; iteration < 500; ++iteration) {
    std::vector<RecordFilter> filters(1 + iteration % 6);
    std::vector<const RecordFilter*> pointers;
    pointers.reserve(filters.size());
    for (RecordFilter& filter : filters) pointers.push_back(&(filter = draw_filter()));
    RecordSplitter splitter(pointers);
    for (std::size_t record_count = 0; record_count < 10; ++record_count) {
      LogRecordPtr record = draw_record();
      const bool has_metadata = record_count % 3 != 0;
      if (!has_metadata) record = create_record_of_format_2();
      std::vector<bool> is_selected(filters.size(), true);
      if (record_count < filters.size()) is_selected[record_count] = false;
      std::vector<Entries> parts(filters.size());
      for (const auto& [index, entries] : splitter.split_entries(record->get_entries(), is_selected)) {
        parts[index] = list_entries(*LogRecord::parse(record->encode_with_entries(entries)).value());
        ASSERT_FALSE(parts[index].empty());
        const bool keeps_metadata = has_metadata && filters[index].keeps_commit_metadata;
        const auto check_metadata = [&](const CommitEntry& commit) {
          EXPECT_EQ(commit.client_id, keeps_metadata ? expected_metadata[commit.version].first : "");
          EXPECT_EQ(commit.annotation, keeps_metadata ? expected_metadata[commit.version].second : "");
        };
        decode_entries(entries, check_metadata, [](const Mutation& /*mutation*/) {});
      }
      for (std::size_t index = 0; index < filters.size(); ++index) {
        ASSERT_EQ(parts[index], is_selected[index] ? filter_entries(expected_entries, filters[index]) : Entries());
      }
    }
  }
}

TEST_F(RecordEncodingTest, CommitSharesItsClientIdWithItsClientRow) {
  EntryWriter writer;
  writer.add_commit({.version = 1'000'000, .client_id = "engine-7/actor-16"});
  const std::size_t first_size = writer.get_bytes().size();
  writer.add_commit({.version = 1'000'001, .client_id = "engine-7/actor-17"});
  writer.add_system_mutation({MutationType::set, "\xff/c/engine-7/actor-17", ""});
  EXPECT_EQ(writer.get_bytes().size() - first_size, 8);
}

TEST_F(RecordEncodingTest, MalformedEntriesAreCorruptionDespiteValidChecksum) {
  using namespace std::string_view_literals;
  // A truncated commit, a reserved kind, a prefix of no key, an unknown type, and a surplus value.
  for (const std::string_view entries :
       {"\x00\x00"sv, "\x03"sv, "\x00\x03\x01\x01\x00\x00"sv, "\x00\x03\x63\x00\x00\x00"sv, "\x00\x00\x01\x00"sv}) {
    const auto record = LogRecord::parse(LogRecord::create(kHeader, entries, nullptr)->get_bytes());
    ASSERT_FALSE(record) << escape_bytes(entries);
    EXPECT_EQ(record.error().code, ErrorCode::corruption);
  }
}

}  // namespace
}  // namespace tillerkv
