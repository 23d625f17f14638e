#pragma once

#include <gtest/gtest.h>
#include <xxhash.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "common/logging.h"
#include "common/time.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "table/rows/rocks_row_store.h"

namespace tillerkv {

using Rows = std::vector<std::pair<std::string, std::string>>;

inline void require_success(const auto& result) {
  if (!result) fail_check(__FILE__, __LINE__, result.error().message);
}

inline int get_seed_count() {
  const char* text = std::getenv("TILLERKV_ROW_SEEDS");
  return text == nullptr ? 4 : std::stoi(text);
}

inline bool wait_until(const std::function<bool()>& is_satisfied) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!is_satisfied()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

inline std::string pack_mutations(std::initializer_list<Mutation> mutations) {
  std::string packed;
  for (const Mutation& mutation : mutations) append_mutation(packed, mutation);
  return packed;
}

// Takes `byte_count` bytes in a file, unless a block holds it twice.
inline std::string make_random_value(std::size_t byte_count, std::uint64_t seed = 0) {
  std::string value;
  for (std::uint64_t index = 0; value.size() < byte_count; ++index) {
    append_fixed64(value, XXH3_64bits_withSeed(&index, sizeof(index), seed));
  }
  value.resize(byte_count);
  return value;
}

// Blocks of such values are compressed. Each takes about `file_bytes` there, and twice as many in memory.
inline std::string make_compressible_value(std::size_t file_bytes, std::uint64_t seed) {
  return make_random_value(file_bytes, seed) + std::string(file_bytes, 'v');
}

// Returns the part of a result of either function that a search of a compressed file finds. LZ4 may encode the first
// and the last random bytes as a part of a match.
inline std::string_view get_literal_part(std::string_view value) { return value.substr(8, 16); }

inline std::string encode_number(std::uint64_t number) {
  std::string bytes;
  append_fixed64(bytes, number);
  return bytes;
}

// Like RowStore::read_rows, but also requests the keys that a slow read of the history has omitted.
inline Result<void> read_all_keys(RowStore& store, const proto::ReadRequest& request, Version version,
                                  proto::ReadReply& reply) {
  RETURN_IF_ERROR(store.read_rows(request, version, reply));
  while (true) {
    ByteReader keys(request.keys());
    for (ByteReader values(reply.values()); !values.is_at_end(); keys.read_string()) read_optional_value(values);
    if (keys.is_at_end()) return {};
    proto::ReadRequest next_request;
    next_request.set_keys(std::string(keys.get_remaining()));
    proto::ReadReply next_reply;
    RETURN_IF_ERROR(store.read_rows(next_request, version, next_reply));
    CHECK(!next_reply.values().empty());
    reply.mutable_values()->append(next_reply.values());
  }
}

// Repeats the request until all keys are answered.
inline std::vector<std::optional<std::string>> read_values(RowStore& store, std::span<const std::string> keys,
                                                           Version version) {
  std::vector<std::optional<std::string>> values;
  while (values.size() < keys.size()) {
    proto::ReadRequest request;
    for (const std::string& key : keys.subspan(values.size())) append_string(*request.mutable_keys(), key);
    proto::ReadReply reply;
    require_success(store.read_rows(request, version, reply));
    CHECK(!reply.values().empty());
    for (ByteReader reader(reply.values()); !reader.is_at_end();) values.emplace_back(read_optional_value(reader));
  }
  return values;
}

inline std::optional<std::string> read_value(RowStore& store, const std::string& key, Version version) {
  return read_values(store, {&key, 1}, version).front();
}

struct ScanResult {
  Rows rows;
  int request_count = 0;
};

// Follows resume keys to the limit or the end of the range, and checks that each request makes progress.
inline ScanResult scan_range(RowStore& store, const KeyRange& range, Version version, bool is_reverse = false,
                             std::uint32_t limit = 0) {
  proto::ReadRequest request;
  proto::RangeRequest& remaining = *request.add_ranges();
  remaining.set_begin(range.begin);
  remaining.set_end(range.end);
  remaining.set_is_reverse(is_reverse);
  for (ScanResult result;;) {
    remaining.set_limit(limit == 0 ? 0 : limit - result.rows.size());
    proto::ReadReply reply;
    require_success(store.read_rows(request, version, reply));
    ++result.request_count;
    const proto::RangeReply& part = reply.ranges(0);
    const std::size_t expected_row_count = result.rows.size() + part.row_count();
    for (ByteReader reader(part.rows()); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      result.rows.emplace_back(key, reader.read_string());
    }
    CHECK_EQ(result.rows.size(), expected_row_count);
    if (!part.has_resume_key()) return result;
    CHECK(limit == 0 || result.rows.size() < limit);
    CHECK(is_reverse ? part.resume_key() < remaining.end() : part.resume_key() > remaining.begin());
    is_reverse ? remaining.set_end(part.resume_key()) : remaining.set_begin(part.resume_key());
  }
}

class RowStoreTest : public testing::Test {
 protected:
  RowStoreTest() {
    CHECK(mkdtemp(directory_.data()) != nullptr);
    options_.directory = directory_ + "/rows";
  }

  ~RowStoreTest() override {
    store_.reset();
    std::filesystem::remove_all(directory_);
  }

  // Destroying a store loses its unflushed writes, as a crash does.
  void reopen_store(bool should_erase = false) {
    store_.reset();
    auto store = make_rocks_row_store_factory(options_)(should_erase);
    require_success(store);
    store_ = std::move(*store);
  }

  void write_version(Version version, std::string_view mutations) {
    const VersionedMutations entry{version, mutations};
    require_success(store_->write_mutations({&entry, 1}, std::to_string(version)));
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "tillerkv-rows-XXXXXX";
  RocksRowStoreOptions options_{.cache_bytes = std::size_t{8} << 20, .write_buffer_bytes = std::size_t{64} << 20};
  std::unique_ptr<RowStore> store_;
};

}  // namespace tillerkv
