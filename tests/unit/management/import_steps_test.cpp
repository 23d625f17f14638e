#include "table/placement/import_steps.h"

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "common/bytes.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "protocol/release.h"
#include "protocol/restore_state.h"
#include "protocol/topology_difference.h"

namespace tillerkv {
namespace {

using Request = proto::ImportRequest;

constexpr int kKeysPerPart = 20'000;

class ImportStepsTest : public testing::Test {
 protected:
  void create_cluster(int server_count, std::uint32_t part_count) {
    std::vector<proto::Server> servers(server_count);
    for (int index = 0; index < server_count; ++index) {
      servers[index].set_name(fmt::format("table-{}", index));
      servers[index].set_zone(fmt::format("zone-{}", index % 3));
    }
    view_.topology = std::make_shared<proto::Topology>(create_initial_topology(servers, kMinLogReplicaCount));
    request_.mutable_job()->set_name("job");
    request_.mutable_job()->set_begin("p/");
    request_.mutable_job()->set_end("p0");
    request_.mutable_job()->set_part_count(part_count);
  }

  std::string_view execute_step(Request::Step step, std::uint64_t job_id = 1) {
    request_.set_step(step);
    request_.set_job_id(step == Request::RESERVE ? 0 : job_id);
    EXPECT_TRUE(validate_import_request(request_).has_value());
    const Result<std::optional<proto::Topology>> next = plan_import_step(view_, request_);
    if (!next) return get_error_name(next.error().code);
    if (!*next) return "unchanged";
    view_.topology = std::make_shared<proto::Topology>(**next);
    return "changed";
  }

  // The parts have consecutive ranges of keys.
  void begin_part(int part_index) {
    const auto format_key = [&](int index) { return fmt::format("p/{:08}", part_index * kKeysPerPart + index); };
    request_.mutable_part()->set_index(part_index);
    request_.mutable_part()->set_begin(format_key(0));
    request_.mutable_part()->set_end(format_key(kKeysPerPart));
    request_.clear_sample_keys();
    for (int index = 1; index < kKeysPerPart; ++index)
      append_string(*request_.mutable_sample_keys(), format_key(index));
    request_.set_sampled_bytes(std::uint64_t{1} << 40);
    ASSERT_EQ(execute_step(Request::BEGIN_PART), "changed");
  }

  void expect_even_placement(int part_count, double tolerance) {
    std::map<std::string, double> key_counts;
    const proto::ImportReply state = describe_import(view_, request_);
    for (const proto::ImportShard& shard : state.shards()) {
      if (shard.begin() == "p/" || shard.end() == "p0") continue;
      std::set<std::string> zones;
      for (const std::string& name : shard.servers()) {
        zones.insert(find_server(*view_.topology, name)->zone());
        key_counts[name] += std::stoi(shard.end().substr(2)) - std::stoi(shard.begin().substr(2));
      }
      ASSERT_EQ(zones.size(), kShardReplicaCount);
    }
    const double mean = 1.0 * kShardReplicaCount * part_count * kKeysPerPart / view_.topology->servers_size();
    EXPECT_EQ(key_counts.size(), view_.topology->servers_size());
    EXPECT_THAT(key_counts, testing::Each(testing::Pair(testing::_, testing::DoubleNear(mean, tolerance * mean))));
  }

  void change_topology(absl::FunctionRef<void(proto::Topology&)> apply_change) {
    const auto topology = std::make_shared<proto::Topology>(*view_.topology);
    apply_change(*topology);
    view_.topology = topology;
  }

  // Stages an empty part, and prepares the request that publishes it.
  void stage_job() {
    execute_step(Request::RESERVE);
    request_.mutable_part()->set_begin("p/");
    request_.mutable_part()->set_end("p/");
    execute_step(Request::BEGIN_PART);
    execute_step(Request::FINISH_PART);
    request_.set_shard_totals(encode_shard_totals(std::vector<RowTotals>(1)));
    request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  }

  ClusterView view_;
  Request request_;
};

TEST_F(ImportStepsTest, ReplyTellsWhetherRecordsMayHoldAnotherJobWithTheName) {
  create_cluster(3, 1);
  const auto add_published_job = [&](std::string name, std::uint64_t id) {
    change_topology([&](proto::Topology& topology) {
      proto::ImportJob& job = *topology.add_imports() = request_.job();
      job.set_name(std::move(name));
      job.set_id(id);
      job.set_state(proto::ImportJob::PUBLISHED);
      job.add_parts()->mutable_totals()->set_row_count(1);
    });
    return describe_import(view_, request_).may_record_other_job();
  };
  EXPECT_FALSE(add_published_job("other", 1));
  EXPECT_FALSE(add_published_job("job", 2));
  const auto topology = view_.topology;
  EXPECT_TRUE(add_published_job("job", 3));
  view_.topology = topology;
  EXPECT_TRUE(add_published_job("other", 4)) << "job 3 is no longer listed";
}

TEST_F(ImportStepsTest, EndOfRestoreAndPromotionAbortActiveJob) {
  create_cluster(3, 1);
  ASSERT_EQ(execute_step(Request::RESERVE), "changed");
  const auto stays_active = [&](const RestoreState& state, const RestoreState& next_state) {
    proto::Topology next = *view_.topology;
    *next.mutable_restore() = encode_restore_state(state);
    EXPECT_TRUE(apply_restore_state(encode_restore_state(next_state), next));
    return is_job_active(next.imports(0));
  };
  const RestoreState complete{.backup_id = 7, .is_complete = true};
  EXPECT_FALSE(stays_active({.backup_id = 7}, complete));
  EXPECT_FALSE(stays_active({.backup_id = 7, .is_complete = true, .is_standby = true}, complete));
  EXPECT_TRUE(stays_active({.backup_id = 7}, {.backup_id = 7, .backup_version = 5}));
  EXPECT_TRUE(stays_active(complete, {.backup_id = 7, .is_complete = true, .skipped_version_bounds = {1, 2}}));
}

TEST_F(ImportStepsTest, RestoreEndsOnlyWithTheRowsOfItsVersion) {
  proto::Topology topology;
  topology.set_cluster_version(kClusterVersion4);
  *topology.mutable_restore() = encode_restore_state({.backup_id = 7, .backup_version = 5});
  proto::ImportJob& job = *topology.add_imports();
  job.set_name(derive_job_name(proto::ImportJob::CLUSTER_RESTORE));
  job.set_state(proto::ImportJob::PUBLISHED);
  const auto apply_state = [&](Version version, bool is_complete) {
    const RestoreState state{.backup_id = 7, .backup_version = version, .is_complete = is_complete};
    return apply_restore_state(encode_restore_state(state), topology).has_value();
  };
  EXPECT_FALSE(apply_state(6, /*is_complete=*/false));
  topology.set_cluster_version(kClusterVersion5);
  EXPECT_TRUE(apply_state(6, /*is_complete=*/false));
  EXPECT_FALSE(apply_state(6, /*is_complete=*/true));
  EXPECT_TRUE(apply_state(5, /*is_complete=*/false));
  EXPECT_TRUE(apply_state(5, /*is_complete=*/true));
}

TEST_F(ImportStepsTest, RefillOfSystemRowsNeedsRecordsOfAllImports) {
  const auto publish_refill = [&](Version source_version) {
    create_cluster(3, 1);
    change_topology([&](proto::Topology& topology) {
      // Like a lost shard, this state admits a job with system rows.
      *topology.mutable_restore() = encode_restore_state({.backup_id = 7, .is_complete = true, .is_standby = true});
      proto::ImportJob& import = *topology.add_imports();
      import.set_state(proto::ImportJob::PUBLISHED);
      import.set_version(100);
      import.add_parts()->mutable_totals()->set_row_count(1);
      topology.set_cluster_version(kClusterVersion5);
    });
    request_.mutable_job()->set_name(derive_job_name(proto::ImportJob::EXACT_REFILL));
    request_.mutable_job()->set_kind(proto::ImportJob::EXACT_REFILL);
    request_.mutable_job()->set_end(std::string(kKeySpaceEnd));
    request_.mutable_job()->set_source_version(source_version);
    stage_job();
    return execute_step(Request::PUBLISH);
  };
  EXPECT_EQ(publish_refill(99), "invalid_argument");
  EXPECT_EQ(publish_refill(100), "changed");
}

TEST_F(ImportStepsTest, ReportsOnlyRefillsThatMayHaveLostRowsOfTheRange) {
  create_cluster(3, 1);
  const auto add_refill = [&](proto::ImportJob::Kind kind, const KeyRange& range, Version version) {
    change_topology([&](proto::Topology& topology) {
      proto::ImportJob& job = *topology.add_imports();
      job.set_kind(kind);
      job.set_state(proto::ImportJob::PUBLISHED);
      job.set_version(version);
      job.add_refilled_ranges()->set_begin(range.begin);
      job.mutable_refilled_ranges(0)->set_end(range.end);
    });
    return describe_import(view_, request_).refill_version();
  };
  EXPECT_EQ(add_refill(proto::ImportJob::EXACT_REFILL, {"p/", "q"}, 10), 0);
  EXPECT_EQ(add_refill(proto::ImportJob::FORCED_REFILL, {"a", "p/"}, 20), 0);
  EXPECT_EQ(add_refill(proto::ImportJob::FORCED_REFILL, {"p/5", "q"}, 30), 30);
}

TEST_F(ImportStepsTest, MovesAreStalledOnlyWhileNoTargetCopiesRows) {
  create_cluster(4, 1);
  execute_step(Request::RESERVE);
  EXPECT_FALSE(describe_import(view_, request_).are_moves_stalled());
  change_topology([](proto::Topology& topology) {
    proto::Shard& shard = *topology.mutable_shards(find_shard_index(topology, "p/"));
    shard.add_incoming(shard.replicas(2));
    shard.mutable_replicas()->RemoveLast();
  });
  const std::string target = view_.topology->shards(find_shard_index(*view_.topology, "p/")).incoming(0);
  for (const Duration stall_duration : {0s, 5s}) {
    view_.servers[target].copy_stall_duration = stall_duration;
    EXPECT_EQ(describe_import(view_, request_).are_moves_stalled(), stall_duration > 0s);
  }
}

TEST_F(ImportStepsTest, OnePartFillsHundredsOfServersEvenly) {
  create_cluster(699, 1);
  execute_step(Request::RESERVE);
  begin_part(0);
  expect_even_placement(1, 0.08);
}

TEST_F(ImportStepsTest, PartsWithDisjointKeysFillServersEvenly) {
  create_cluster(60, 8);
  execute_step(Request::RESERVE);
  for (const int part_index : {5, 0, 7, 1, 2, 6, 3, 4}) begin_part(part_index);
  expect_even_placement(8, 0.15);
}

TEST_F(ImportStepsTest, DelayedStepsChangeNothingAfterAbort) {
  create_cluster(3, 1);
  execute_step(Request::RESERVE);
  EXPECT_EQ(execute_step(Request::RESERVE), "unchanged");
  begin_part(0);
  execute_step(Request::FINISH_PART);
  EXPECT_EQ(execute_step(Request::ABORT), "changed");
  EXPECT_EQ(execute_step(Request::RESERVE), "conflict");
  request_.set_last_job_id(1);
  EXPECT_EQ(execute_step(Request::RESERVE), "changed");
  for (const Request::Step step : {Request::BEGIN_PART, Request::FINISH_PART, Request::PUBLISH, Request::ABORT}) {
    EXPECT_EQ(execute_step(step), "unchanged");
  }
}

TEST_F(ImportStepsTest, PublicationNeedsAllPartsTheirRowsAndCurrentReplicas) {
  create_cluster(3, 1);
  execute_step(Request::RESERVE);
  begin_part(0);
  const RowTotals totals{.row_count = 2, .checksum = 7};
  const std::uint64_t layout_hash = describe_import(view_, request_).layout_hash();
  const auto publish_job = [&](std::uint64_t hash, const RowTotals& shard_totals) {
    request_.set_layout_hash(hash);
    request_.set_shard_totals(encode_shard_totals({&shard_totals, 1}));
    return execute_step(Request::PUBLISH);
  };
  EXPECT_EQ(publish_job(layout_hash, totals), "conflict");
  *request_.mutable_part()->mutable_totals() = encode_totals(totals);
  execute_step(Request::FINISH_PART);
  EXPECT_EQ(publish_job(layout_hash + 1, totals), "conflict");
  EXPECT_EQ(publish_job(layout_hash, {.row_count = 2, .checksum = 8}), "invalid_argument");
  EXPECT_EQ(publish_job(layout_hash, totals), "changed");
  EXPECT_EQ(publish_job(layout_hash, totals), "unchanged");
  EXPECT_EQ(execute_step(Request::ABORT), "unchanged");
}

TEST_F(ImportStepsTest, PublicationNeedsTheDisksThatHaveSealedItsFiles) {
  create_cluster(3, 1);
  stage_job();
  change_topology([](proto::Topology& topology) { topology.mutable_servers(1)->set_disk_id(7); });
  EXPECT_EQ(execute_step(Request::PUBLISH), "conflict");
  request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  EXPECT_EQ(execute_step(Request::PUBLISH), "changed");
}

TEST_F(ImportStepsTest, RefillIsNotPublishedOnRetiredServer) {
  create_cluster(6, 1);
  change_topology([](proto::Topology& topology) {
    topology.mutable_shards(0)->clear_replicas();
    topology.mutable_shards(0)->set_is_lost(true);
  });
  stage_job();
  change_topology([](proto::Topology& topology) {
    const std::string name = topology.shards(find_shard_index(topology, "p/")).refill_servers(0);
    topology.mutable_servers()->erase(std::ranges::find(topology.servers(), name, &proto::Server::name));
  });
  request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  EXPECT_EQ(execute_step(Request::PUBLISH), "conflict");
  EXPECT_EQ(execute_step(Request::QUERY), "changed");
  request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  EXPECT_EQ(execute_step(Request::PUBLISH), "changed");
}

TEST_F(ImportStepsTest, RangeThatWasLostAfterTheLastQueryIsNotPublishedWithoutReplicas) {
  create_cluster(3, 1);
  stage_job();
  change_topology([](proto::Topology& topology) {
    proto::Shard& shard = *topology.mutable_shards(find_shard_index(topology, "p/"));
    shard.clear_replicas();
    shard.set_is_lost(true);
  });
  request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  EXPECT_EQ(execute_step(Request::PUBLISH), "conflict");
}

TEST_F(ImportStepsTest, DifferenceOfOneStepOmitsOtherPartsAndJobs) {
  constexpr int kPartCount = 200;
  create_cluster(3, kPartCount);
  change_topology([](proto::Topology& topology) { topology.set_cluster_version(kClusterVersion4); });
  const auto check_step = [&](Request::Step step, std::uint64_t job_id, std::size_t max_bytes) {
    const TopologyPtr base = view_.topology;
    ASSERT_EQ(execute_step(step, job_id), "changed");
    const proto::TopologyDifference difference = compute_difference(*base, *view_.topology);
    ASSERT_LT(difference.ByteSizeLong(), max_bytes);
    ASSERT_EQ(apply_difference(base, difference).value()->SerializeAsString(), view_.topology->SerializeAsString());
  };
  request_.mutable_part()->set_begin("p/");
  request_.mutable_part()->set_end("p/");
  request_.set_shard_totals(encode_shard_totals(std::vector<RowTotals>(1)));
  for (std::uint64_t job_id = 1; job_id <= 2; ++job_id) {
    request_.set_last_job_id(job_id - 1);
    check_step(Request::RESERVE, job_id, 400);
    for (int index = 0; index < kPartCount; ++index) {
      request_.mutable_part()->set_index(index);
      check_step(Request::BEGIN_PART, job_id, 400);
      check_step(Request::FINISH_PART, job_id, 400);
    }
    request_.set_layout_hash(describe_import(view_, request_).layout_hash());
    check_step(Request::PUBLISH, job_id, 400 + 40 * kPartCount);
  }
}

TEST_F(ImportStepsTest, PartsBeyondTheSizeOfAFrameAreRefused) {
  create_cluster(3, kMaxImportPartCount);
  const std::string prefix(9990, 'p');
  request_.mutable_job()->set_begin(prefix + "/");
  request_.mutable_job()->set_end(prefix + "0");
  request_.mutable_part()->set_begin(prefix + "/");
  request_.mutable_part()->set_end(prefix + "0");
  execute_step(Request::RESERVE);
  change_topology([&](proto::Topology& topology) {
    proto::ImportJob& other_job = *topology.add_imports();
    other_job.set_id(2);
    for (int count = 0; count < 1200; ++count) *other_job.add_parts() = request_.part();
  });
  EXPECT_EQ(execute_step(Request::BEGIN_PART), "too_large");
  EXPECT_EQ(execute_step(Request::ABORT), "changed");
}

TEST_F(ImportStepsTest, SystemRowsAreImportedOnlyDuringRestore) {
  create_cluster(3, 1);
  const auto set_restore_state = [this](bool is_complete) {
    const auto topology = std::make_shared<proto::Topology>(*view_.topology);
    topology->mutable_restore()->set_backup_id(7);
    topology->mutable_restore()->set_is_complete(is_complete);
    view_.topology = topology;
  };
  request_.mutable_job()->set_end(std::string(kKeySpaceEnd));
  EXPECT_EQ(execute_step(Request::RESERVE), "invalid_argument");
  set_restore_state(/*is_complete=*/false);
  EXPECT_EQ(execute_step(Request::RESERVE), "changed");
  begin_part(0);
  execute_step(Request::FINISH_PART);
  request_.set_layout_hash(describe_import(view_, request_).layout_hash());
  request_.set_shard_totals(encode_shard_totals(std::vector<RowTotals>(1)));
  set_restore_state(/*is_complete=*/true);
  EXPECT_EQ(execute_step(Request::PUBLISH), "invalid_argument");
  set_restore_state(/*is_complete=*/false);
  EXPECT_EQ(execute_step(Request::PUBLISH), "changed");
}

TEST_F(ImportStepsTest, RangeIsNotReservedWhileReplicaIsDown) {
  create_cluster(3, 1);
  view_.servers["table-1"].outage_duration = view_.options.connection_timeout;
  EXPECT_EQ(execute_step(Request::RESERVE), "unavailable");
}

TEST_F(ImportStepsTest, OnlyOneAbsentReplicaIsOmitted) {
  create_cluster(3, 1);
  view_.servers["table-1"].outage_duration = view_.servers["table-2"].outage_duration = 10s;
  EXPECT_EQ(execute_step(Request::RESERVE), "unavailable");
  view_.servers.erase("table-2");
  ASSERT_EQ(execute_step(Request::RESERVE), "changed");
  EXPECT_THAT(describe_import(view_, request_).shards(0).servers(), testing::ElementsAre("table-0", "table-2"));
}

TEST_F(ImportStepsTest, PartIsSpreadOverTwoZonesWhileThirdIsDown) {
  create_cluster(12, 1);
  for (int index = 0; index < 12; index += 3) view_.servers[fmt::format("table-{}", index)].outage_duration = 10s;
  execute_step(Request::RESERVE);
  begin_part(0);
  std::set<std::string> names;
  const proto::ImportReply state = describe_import(view_, request_);
  for (const proto::ImportShard& shard : state.shards()) {
    ASSERT_EQ(shard.servers_size(), 2);
    EXPECT_NE(find_server(*view_.topology, shard.servers(0))->zone(),
              find_server(*view_.topology, shard.servers(1))->zone());
    names.insert(shard.servers().begin(), shard.servers().end());
  }
  EXPECT_EQ(names.size(), 8);
  for (const proto::Shard& shard : view_.topology->shards()) EXPECT_THAT(shard.incoming(), testing::IsSubsetOf(names));
}

TEST_F(ImportStepsTest, LostSystemRowsAreImportedIntoLiveCluster) {
  create_cluster(3, 1);
  request_.mutable_job()->set_begin(std::string(kSystemKeyBegin));
  request_.mutable_job()->set_end(std::string(kKeySpaceEnd));
  EXPECT_EQ(execute_step(Request::RESERVE), "invalid_argument");
  const auto topology = std::make_shared<proto::Topology>(*view_.topology);
  topology->mutable_shards()->rbegin()->clear_replicas();
  topology->mutable_shards()->rbegin()->set_is_lost(true);
  view_.topology = topology;
  EXPECT_EQ(execute_step(Request::RESERVE), "changed");
}

}  // namespace
}  // namespace tillerkv
