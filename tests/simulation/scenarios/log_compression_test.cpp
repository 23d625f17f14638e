#include "common/test_hooks.h"
#include "table/log/record_expansion.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class LogCompressionTest : public Scenario {
 protected:
  static constexpr std::size_t kValueBytes = 20'000;

  void start_compression(ClusterVersion cluster_version = kClusterVersion5) {
    options.cluster_version = cluster_version;
    options.table.log.storage.segment_bytes = 4 << 20;
    options.node.store.retained_log_bytes = 1 << 20;
    options.node.store.min_compressed_record_bytes = StoreOptions().min_compressed_record_bytes;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      if (frame.source_address == get_leader().address && has_records(frame)) sent_bytes_ += frame.payload.size();
      return false;
    });
  }

  // Commits 2 MB/s, in values that start with `random_bytes` random bytes. Returns the leader's bytes for each of them.
  double run_load(Duration duration, std::size_t random_bytes) {
    SimulatedRandom& random = get_network().get_scheduler().get_random();
    std::string value(kValueBytes, 'x');
    std::vector<Future<Version>> commits;
    sent_bytes_ = 0;
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      std::generate_n(value.begin(), random_bytes, [&] { return static_cast<char>(random.draw_integer(0, 255)); });
      commits.push_back(set_value(*database_, "row", value));
    }
    for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));
    EXPECT_EQ(get_value(*database_, "row"), value);
    return static_cast<double>(sent_bytes_) / static_cast<double>(commits.size() * kValueBytes);
  }

  ClusterOptions options = get_default_options();
  std::optional<Database> database_;
  std::size_t sent_bytes_ = 0;
};

TEST_F(LogCompressionTest, CompressesOnlyCompressibleRecords) {
  start_compression();
  EXPECT_NEAR(run_load(1s, kValueBytes / 3), 1, 0.1);
  EXPECT_NEAR(run_load(1s, kValueBytes), 3, 0.1);
}

TEST_F(LogCompressionTest, RelaysCompressedRecords) {
  options.node.store.min_relay_bytes_per_second = 500'000;
  start_compression();
  run_load(500ms, kValueBytes / 4);
  EXPECT_NEAR(run_load(1s, kValueBytes / 4), 0.25, 0.05);
}

TEST_F(LogCompressionTest, CompressesNothingBeforeClusterVersion5) {
  start_compression(kClusterVersion4);
  EXPECT_NEAR(run_load(1s, 0), 3, 0.1);
}

TEST_F(LogCompressionTest, MemberCatchesUpOverLinkThatIsSlowerThanLog) {
  start_compression();
  get_network().set_bandwidth(get_leader().address, get_table(0).address, 1.5e6);
  get_cluster().kill_process(get_table(0));
  run_load(2s, kValueBytes / 4);
  get_cluster().start_process(get_table(0));
  run_load(2s, kValueBytes / 4);
  EXPECT_GT(probe_counts["log_catch_up_started"], 0);
  EXPECT_GE(get_monitor().get_log_status(get_table(0)).last_index() + 5, get_monitor().get_commit_index());
}

TEST(RecordExpansionTest, RefusesMalformedBlocksAndSizes) {
  const auto expand_block = [](std::string block, std::initializer_list<std::uint32_t> sizes) -> Result<std::string> {
    proto::AppendRequest request;
    request.add_records(std::move(block));
    request.mutable_uncompressed_bytes()->Add(sizes.begin(), sizes.end());
    RETURN_IF_ERROR(expand_records(request));
    return request.records(0);
  };
  const std::string block = "\x30xyz";  // Three literals.
  EXPECT_EQ(expand_block(block, {3}), "xyz");
  EXPECT_EQ(expand_block(block, {0}), block);
  for (const auto& result : {expand_block(block, {2}), expand_block(block, {4}), expand_block(block, {3, 3}),
                             expand_block(block, {~0U}), expand_block("\xff", {3}), expand_block("", {3})}) {
    EXPECT_EQ(get_result_name(result), "protocol_error");
  }
}

}  // namespace
}  // namespace tillerkv::simulation
