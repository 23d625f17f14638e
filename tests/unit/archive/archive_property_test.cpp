// Random commits, imports, crashes, merges and expiry, compared with a model.
#include <random>

#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

class ArchivePropertyTest : public testing::TestWithParam<int>, protected ArchiveFixture {
 protected:
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  std::string draw_key() { return fmt::format("key/{}", draw_below(150)); }

  KeyRange draw_range() {
    KeyRange range{draw_key(), draw_key()};
    if (range.begin > range.end) std::swap(range.begin, range.end);
    if (range.begin == range.end || draw_below(2) == 0) range.end = range.begin + "5";
    return range;
  }

  std::string draw_mutation() {
    std::string number;
    append_fixed64(number, random_());
    const KeyRange range = draw_range();
    const std::uint64_t choice = draw_below(20);
    if (choice < 1) return pack_mutation(MutationType::clear_range, range.begin, range.end);
    if (choice < 3) return pack_mutation(MutationType::clear, range.begin);
    if (choice < 5)
      return pack_mutation(choice == 3 ? MutationType::set_max : MutationType::set_min, range.begin, number);
    if (choice < 11) return pack_mutation(MutationType::add, range.begin, number);
    return pack_mutation(MutationType::set, range.end, choice == 11 ? "" : number + std::string(draw_below(900), 'v'));
  }

  void change_cluster() {
    time_ms += 1 + draw_below(20);
    version += draw_below(2);
    if (draw_below(25) == 0) {
      const KeyRange range = draw_range();
      return import_rows(range, {{range.begin, draw_key()}});
    }
    std::vector<std::string> batch(1 + draw_below(3));
    for (std::string& mutations : batch) {
      for (std::uint64_t count = 1 + draw_below(5); count > 0; --count) mutations += draw_mutation();
    }
    commit_batch(batch, draw_key());
  }

  // Copies a part of what is missing or stale.
  Result<void> copy_some_rows() {
    Version read_version = version;
    Version unreadable_version = 0;
    const std::vector<KeyRange> ranges = writer->inspect_manifest([&](const ArchiveManifest& manifest) {
      for (const proto::ArchiveGap& gap : manifest.get_state().gaps()) {
        if (gap.end_version() != 0) continue;
        if (is_import_gap(gap) && (!has_gaps_ || draw_below(3) != 0)) read_version = gap.copy_version();
        if (read_version != gap.copy_version()) unreadable_version = gap.copy_version();
        return list_missing_ranges(manifest, gap, read_version);
      }
      return list_stale_ranges(manifest, policy);
    });
    for (KeyRange range : ranges) {
      if (const std::string key = draw_key(); draw_below(2) == 0 && range.begin < key && key < range.end) {
        (draw_below(2) == 0 ? range.begin : range.end) = key;
      }
      RETURN_IF_ERROR(copy_range(range, read_version));
    }
    return writer->publish_row_files(unreadable_version);
  }

  Result<void> run_writer_step() {
    if (!writer) RETURN_IF_ERROR(open_writer());
    if (has_gaps_ && draw_below(60) == 0) return writer->skip_log(version);
    const std::uint64_t choice = draw_below(8);
    if (choice < 3) return flush_log();
    if (choice < 5) return copy_some_rows();
    if (choice < 6) return writer->remove_orphaned_files();
    RETURN_IF_ERROR(choice == 6 ? writer->merge_log() : writer->expire_files(time_ms));
    return {};
  }

  void check_interval(const ArchiveReader& reader, const RestorableInterval& interval) {
    const Version drawn_version = interval.min_version + draw_below(interval.max_version - interval.min_version + 1);
    for (const Version read_version : {interval.min_version, drawn_version, interval.max_version}) {
      const KeyRange range = draw_below(2) == 0 ? draw_range() : get_whole_key_space();
      const Result<ModelRows> rows = restore_rows(reader, read_version, range);
      ASSERT_EQ(describe_result(rows), "ok");
      ASSERT_EQ(*rows, compute_rows(range, read_version)) << "version " << read_version;
      std::string boundaries;
      const auto partitions = reader.list_partitions(get_whole_key_space(), read_version);
      for (const ArchivePartition& partition : partitions.value()) boundaries += partition.range.end;
      EXPECT_EQ(boundaries_.emplace(read_version, boundaries).first->second, boundaries);
    }
    const auto commit = commits.find(drawn_version);
    const bool is_inside_batch = commit != commits.end() && commit->second.batch_last_version != drawn_version;
    EXPECT_EQ(reader.find_batch_end(drawn_version).value(),
              is_inside_batch ? commit->second.batch_first_version - 1 : drawn_version);

    if (interval.min_time_ms == interval.max_time_ms) return;
    const std::uint64_t drawn_time_ms =
        interval.min_time_ms + draw_below(interval.max_time_ms - interval.min_time_ms + 1);
    const Result<Version> found_version = reader.find_version_at_time(drawn_time_ms);
    ASSERT_EQ(describe_result(found_version), "ok");
    for (const auto& [commit_version, other] : commits)
      ASSERT_EQ(commit_version <= *found_version, other.time_ms <= drawn_time_ms);
  }

  static void append_clipped(std::string& output, Mutation mutation, const KeyRange& range) {
    if (mutation.type == MutationType::clear_range) {
      mutation.key = std::max<std::string_view>(mutation.key, range.begin);
      mutation.operand = std::min<std::string_view>(mutation.operand, range.end);
      if (mutation.key >= mutation.operand) return;
    }
    if (mutation.key >= range.begin && mutation.key < range.end) append_mutation(output, mutation);
  }

  void check_commits(const ArchiveReader& reader, const LogInterval& interval) {
    using Fields = std::tuple<Version, std::uint64_t, std::string, std::string, std::string, bool, bool>;
    const KeyRange range = draw_below(2) == 0 ? draw_range() : get_whole_key_space();
    const Version until_version =
        interval.last_version - draw_below(interval.last_version - interval.after_version + 1);
    std::vector<Fields> expected;
    for (const auto& [commit_version, commit] : commits) {
      std::string inside;
      std::string outside;
      if (commit_version <= interval.after_version || commit_version > until_version) continue;
      visit_mutations(commit.mutations, [&](const Mutation& mutation) {
        append_clipped(inside, mutation, range);
        append_clipped(outside, mutation, {"", range.begin});
        append_clipped(outside, mutation, {range.end, "\xff"});
      });
      if (inside.empty()) continue;
      expected.emplace_back(commit_version, commit.time_ms, std::to_string(commit_version), inside, outside,
                            commit.imported_rows.has_value(), commit.batch_last_version == commit_version);
    }
    std::vector<Fields> actual;
    const auto add_commit = [&](const ArchivedCommit& commit) {
      actual.emplace_back(commit.version, commit.commit_time_ms, commit.annotation, commit.mutations,
                          commit.outside_mutations, commit.is_import, commit.ends_batch);
      return Result<void>();
    };
    ASSERT_EQ(describe_result(reader.read_commits(range, interval.after_version, until_version,
                                                  OutsideMutations::keys_and_values, add_commit, add_commit)),
              "ok");
    ASSERT_EQ(actual, expected);
  }

  // A whole version has all its rows. Of a partial one, each partition has them or fails.
  void check_partitions(const ArchiveReader& reader, const RestorableInterval& interval, bool is_whole) {
    const Version read_version = interval.min_version + draw_below(interval.max_version - interval.min_version + 1);
    const auto partitions = reader.list_partitions(get_whole_key_space(), read_version);
    ASSERT_EQ(describe_result(partitions), "ok");
    for (const ArchivePartition& partition : *partitions) {
      const Result<ModelRows> rows = restore_rows(reader, read_version, partition.range);
      if (rows || is_whole) {
        ASSERT_EQ(describe_result(rows), "ok") << "version " << read_version;
        ASSERT_EQ(*rows, compute_rows(partition.range, read_version)) << "version " << read_version;
      } else {
        ASSERT_EQ(rows.error().code, partition.is_lost ? ErrorCode::range_lost : ErrorCode::corruption);
      }
    }
  }

  const bool has_gaps_ = GetParam() % 2 == 0;

 private:
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::map<Version, std::string> boundaries_;
};

TEST_P(ArchivePropertyTest, EveryRestorableVersionEqualsTheModel) {
  policy = {.retention_ms = 800, .merge_file_count = 3, .unmerged_file_count = 1};
  ASSERT_TRUE(open_writer());
  const std::unique_ptr<ArchiveReader> reader = open_reader();
  target->inject_fault = [this] {
    return draw_below(40) != 0 ? Result<void>() : make_error(ErrorCode::io_error, "injected");
  };
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    if (draw_below(2) == 0) change_cluster();
    if (const Result<void> result = run_writer_step(); !result) {
      ASSERT_EQ(describe_result(result), "io_error: injected");
      writer.reset();
    }
    if (draw_below(20) != 0) continue;
    const ArchiveSummary summary = reader->refresh_summary().value();
    for (const RestorableInterval& interval : summary.intervals) check_interval(*reader, interval);
    for (const LogInterval& interval : summary.log_intervals) check_commits(*open_reader(), interval);
  }

  target->inject_fault = [] { return Result<void>(); };
  ASSERT_TRUE(open_writer() && flush_log() && writer->remove_orphaned_files());
  for (int step = 0; step < 40; ++step) ASSERT_TRUE(copy_some_rows());
  const std::vector<RestorableInterval> intervals = reader->refresh_summary().value().intervals;
  ASSERT_FALSE(intervals.empty());
  EXPECT_EQ(intervals.back().max_version, version);
  EXPECT_EQ(describe_result(reader->verify_files(1)), "ok");
  EXPECT_EQ(target->list_objects("", "")->size(), writer->inspect_manifest(&ArchiveManifest::list_files).size() + 1);
  if (has_gaps_) return;
  EXPECT_EQ(intervals.size(), 1);
  EXPECT_LE(intervals.front().min_time_ms, time_ms - policy.retention_ms);
  EXPECT_GT(reader->get_summary().log_intervals.front().after_version, 1);
}

TEST_P(ArchivePropertyTest, MissingFilesAndUncopiedImportsGiveNoWrongRow) {
  policy = {.retention_ms = 800, .merge_file_count = 3, .unmerged_file_count = 1};
  ASSERT_TRUE(open_writer());
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    if (draw_below(2) == 0) change_cluster();
    ASSERT_EQ(describe_result(run_writer_step()), "ok");
    const std::vector<BackupFilePtr> files = writer->inspect_manifest(&ArchiveManifest::list_files);
    if (!files.empty() && draw_below(25) == 0) {
      target->objects.erase(get_file_name(*files[draw_below(files.size())]));
      ASSERT_EQ(describe_result(writer->mark_missing_files()), "ok");
    }
    if (draw_below(5) != 0) continue;
    const std::unique_ptr<ArchiveReader> reader = open_reader();
    const ArchiveSummary summary = reader->get_summary();
    for (const RestorableInterval& interval : summary.intervals) check_partitions(*reader, interval, /*is_whole=*/true);
    for (const RestorableInterval& interval : summary.partial_intervals) {
      check_partitions(*reader, interval, /*is_whole=*/false);
    }
  }
  ASSERT_TRUE(flush_log());
  for (int step = 0; step < 80; ++step) ASSERT_TRUE(copy_some_rows());
  const std::vector<RestorableInterval> intervals = open_reader()->get_summary().intervals;
  ASSERT_FALSE(intervals.empty());
  EXPECT_EQ(intervals.back().max_version, version);
  EXPECT_EQ(describe_result(open_reader()->verify_files(1)), "ok");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchivePropertyTest, testing::Range(0, 20));

}  // namespace
}  // namespace tillerkv
