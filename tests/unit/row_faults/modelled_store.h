#pragma once

#include <array>
#include <map>
#include <ranges>

#include "tests/unit/row_faults/file_calls.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {

// Writes a fixed sequence of versions, and compares reads with a model.
class ModelledStoreTest : public RowStoreTest {
 protected:
  static constexpr int kKeyCount = 8;
  using Model = std::map<std::string, std::string>;

  static std::string make_key(Version index) { return fmt::format("key/{}", index % kKeyCount); }
  // The row cache does not hold values of this size, and each takes a block.
  static std::string make_value(Version version) { return make_compressible_value(4200, version); }

  // Each version moves the rows of the previous one to other keys, and adds to a counter.
  static std::string make_mutations(Version version) {
    std::string mutations;
    if (version % 4 == 0) append_mutation(mutations, {MutationType::clear_range, "key/1", "key/6"});
    for (const Version offset : {0, 3, 5}) {
      append_mutation(mutations, {MutationType::clear, make_key(version + offset - 1)});
      append_mutation(mutations, {MutationType::set, make_key(version + offset), make_value(version)});
    }
    // The suffix makes the flushes store deltas, which would count twice if a recovery repeated them.
    if (version == 1) append_mutation(mutations, {MutationType::set, "counter", encode_number(0) + "suffix"});
    append_mutation(mutations, {MutationType::add, "counter", encode_number(version)});
    // The flushes store the sum of this one.
    append_mutation(mutations, {MutationType::add, "short-counter", encode_number(version)});
    return mutations;
  }

  static Model compute_model(Version last_version) {
    Model model;
    for (Version version = 1; version <= last_version; ++version) {
      visit_mutations(make_mutations(version), [&](const Mutation& mutation) {
        const std::string key(mutation.key);
        if (mutation.type == MutationType::clear) model.erase(key);
        if (mutation.type == MutationType::set) model[key] = mutation.operand;
        if (mutation.type == MutationType::add) {
          model[key] = encode_number(version * (version + 1) / 2) + (key == "counter" ? "suffix" : "");
        }
        if (mutation.type == MutationType::clear_range) {
          model.erase(model.lower_bound(key), model.lower_bound(std::string(mutation.operand)));
        }
      });
    }
    return model;
  }

  Version get_durable_version() const { return std::stoull("0" + store_->get_durable_metadata()); }

  Result<void> apply_version(Version version) {
    const std::string mutations = make_mutations(version);
    const VersionedMutations entry{version, mutations};
    return store_->write_mutations({&entry, 1}, std::to_string(version));
  }

  // Adds a test failure if a point read or a scan in either direction succeeds and differs from the model.
  Result<void> check_version(Version version) {
    const Model model = compute_model(version);
    proto::ReadRequest request;
    std::string expected_values;
    for (int index = 0; index < kKeyCount; ++index) {
      append_string(*request.mutable_keys(), make_key(index));
      const auto row = model.find(make_key(index));
      append_optional_value(expected_values,
                            row == model.end() ? std::nullopt : std::optional<std::string_view>(row->second));
    }
    std::array<std::string, 2> expected_rows;
    for (const auto& [key, value] : model) append_row(expected_rows[0], key, value);
    for (const auto& [key, value] : std::views::reverse(model)) append_row(expected_rows[1], key, value);
    for (const bool is_reverse : {false, true}) {
      proto::RangeRequest& range = *request.add_ranges();
      range.set_end("z");
      range.set_is_reverse(is_reverse);
    }
    proto::ReadReply reply;
    RETURN_IF_ERROR(read_all_keys(*store_, request, version, reply));
    for (const int index : {0, 1}) {
      EXPECT_TRUE(reply.ranges(index).rows() == expected_rows[index]) << "scan " << index << " at version " << version;
    }
    EXPECT_TRUE(reply.values() == expected_values) << "point reads at version " << version;
    return {};
  }

  void flush_versions(Version first_version, Version last_version) {
    for (Version version = first_version; version <= last_version; ++version) {
      require_success(apply_version(version));
      require_success(store_->flush_writes());
    }
  }

  Result<void> open_store() {
    store_.reset();
    auto store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
    RETURN_IF_ERROR(store);
    store_ = std::move(*store);
    return {};
  }
};

}  // namespace tillerkv
