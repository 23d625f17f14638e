#pragma once

#include <map>

#include "table/rows/rocksdb/row_database.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {

// Drives a RowDatabase in place of the store's background thread, so that a test decides which reads are in progress
// during each flush and compaction.
class RowDatabaseTest : public RowStoreTest {
 protected:
  using Model = std::map<std::string, std::string>;

  // A read in progress, and the rows that it must return.
  struct OpenRead {
    ReadView view;
    Model expected_rows;
  };

  // The row cache would hide wrong results of RocksDB.
  RowDatabaseTest() { options_.cache_bytes = options_.write_buffer_bytes = 2048; }

  void open_row_database() {
    database_ = std::make_unique<RowDatabase>(options_);
    auto state = database_->recover_state(/*is_read_only=*/false);
    require_success(state);
    newest_.view.flushed = std::make_shared<FlushedState>(std::move(*state));
  }

  Version get_next_version() const { return newest_.view.flushed->version + 1; }

  void set_row(const std::string& key, const std::string& value) {
    buffer_->write_row(HashedKey(key), {get_next_version(), value});
    newest_.expected_rows[key] = value;
  }

  void add_to_row(const std::string& key, std::uint64_t addend) {
    buffer_->add_to_row(HashedKey(key), get_next_version(), addend);
    std::string& value = newest_.expected_rows[key];
    value = apply_add(value, encode_number(addend));
  }

  void clear_row(const std::string& key) {
    buffer_->write_row(HashedKey(key), {get_next_version(), std::nullopt});
    newest_.expected_rows.erase(key);
  }

  void clear_range(const KeyRange& range) {
    buffer_->clear_range(range.begin, range.end, get_next_version());
    Model& rows = newest_.expected_rows;
    rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
  }

  void flush_buffer() {
    buffer_->update_index();
    auto state = database_->flush_buffer(*newest_.view.flushed, *buffer_, "", /*retention_version=*/0);
    require_success(state);
    buffer_ = std::make_unique<WriteBuffer>(mapping_pool_, options_.write_buffer_bytes);
    retired_states_.add_state(std::exchange(newest_.view.flushed, std::make_shared<FlushedState>(*state)), {});
    require_success(retired_states_.release_states());
  }

  void run_due_compactions() {
    while (true) {
      require_success(database_->advance_compaction({}, retired_states_));
      if (!database_->get_compactor().has_running_step()) return;
      std::this_thread::sleep_for(1ms);
    }
  }

  // Compares point reads of `keys`, and scans of all rows in both directions, with the model.
  void check_read(const OpenRead& read, std::span<const std::string> keys) {
    const Version version = read.view.flushed->version;
    for (const std::string& key : keys) {
      RowSegment segment;
      std::string values;
      require_success(database_->append_value(read.view, HashedKey(key), version, segment, values));
      ByteReader reader(values);
      const std::optional<std::string_view> value = read_optional_value(reader);
      const auto expected = read.expected_rows.find(key);
      ASSERT_TRUE(expected == read.expected_rows.end() ? !value : value == expected->second)
          << "key " << key << " has " << value.value_or("").size() << " bytes at version " << version;
    }
    for (const bool is_reverse : {false, true}) {
      ReadBudget budget{.reply_bytes = 1 << 30, .key_count = 1 << 30};
      proto::RangeReply reply;
      require_success(database_->scan_rows(read.view, {"", "z", is_reverse, version}, /*limit=*/0, budget, reply));
      Rows rows(read.expected_rows.begin(), read.expected_rows.end());
      if (is_reverse) std::ranges::reverse(rows);
      std::string expected;
      for (const auto& [key, value] : rows) append_row(expected, key, value);
      ASSERT_TRUE(reply.rows() == expected) << "scan with is_reverse=" << is_reverse << " at version " << version;
    }
  }

  std::unique_ptr<RowDatabase> database_;
  MappingPool mapping_pool_{0};
  std::unique_ptr<WriteBuffer> buffer_ = std::make_unique<WriteBuffer>(mapping_pool_, 2048);
  RetiredStates retired_states_;
  OpenRead newest_;
};

}  // namespace tillerkv
