#include <gmock/gmock.h>

#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "table/placement/import_archive_registry.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Duration kTimeout = ArchiveRegistry::kReportTimeout;

class ArchiveRegistryTest : public testing::Test {
 protected:
  ArchiveRegistryTest() { topology_.set_cluster_version(kClusterVersion4); }

  void add_report(std::uint64_t archive_id, Version max_version) {
    proto::ArchiveReport report;
    report.set_archive_id(archive_id);
    report.set_max_version(max_version);
    registry_.add_report(topology_, report, now_);
  }

  // Updates the topology, and returns the max_version of each reported archive.
  std::map<std::uint64_t, Version> query_archives() {
    topology_ = registry_.plan_topology(topology_, now_).value_or(topology_);
    proto::ImportReply reply;
    registry_.describe_archives(topology_, now_, reply);
    std::map<std::uint64_t, Version> versions;
    for (const proto::ArchiveReport& report : reply.archive_reports()) {
      versions[report.archive_id()] = report.max_version();
    }
    return versions;
  }

  Instant now_;
  ArchiveRegistry registry_{now_};
  proto::Topology topology_;
};

TEST_F(ArchiveRegistryTest, NewLeaderListsWritersUntilTheirReportsAreOverdue) {
  add_report(1, 100);
  add_report(2, 200);
  EXPECT_THAT(query_archives(), ElementsAre(Pair(1, 100), Pair(2, 200)));
  now_ += 1h;
  registry_ = ArchiveRegistry(now_);
  now_ += kTimeout - 1ms;
  add_report(2, 300);
  EXPECT_THAT(query_archives(), ElementsAre(Pair(1, 0), Pair(2, 300)));
  now_ += 1ms;
  EXPECT_THAT(query_archives(), ElementsAre(Pair(2, 300)));
  now_ += kTimeout;
  EXPECT_THAT(query_archives(), IsEmpty());
  registry_ = ArchiveRegistry(now_);
  EXPECT_THAT(query_archives(), IsEmpty());
}

TEST_F(ArchiveRegistryTest, PauseOfLeaderDoesNotExpireReports) {
  add_report(1, 100);
  registry_.discount_pause(now_);
  now_ += 1h;
  registry_.discount_pause(now_);
  EXPECT_THAT(query_archives(), ElementsAre(Pair(1, 100)));
  for (const Instant end_time = now_ + kTimeout; now_ < end_time;) registry_.discount_pause(now_ += 250ms);
  EXPECT_THAT(query_archives(), IsEmpty());
}

class PublicationGateTest : public ArchiveRegistryTest {
 protected:
  PublicationGateTest() {
    topology_.set_cluster_version(kClusterVersion5);
    proto::ImportJob& job = *topology_.add_imports();
    job.set_id(1);
    job.set_end("b");
    request_.set_job_id(1);
  }

  void add_writer_report(std::uint64_t writer_id, bool has_rows) {
    proto::ArchiveReport report;
    report.set_archive_id(7);
    report.set_writer_id(writer_id);
    report.add_staged_copies()->set_job_id(1);
    report.mutable_staged_copies(0)->set_is_complete(has_rows);
    registry_.add_report(topology_, report, now_);
    query_archives();
  }

  bool is_admitted() { return registry_.admit_publication(topology_, request_, now_).has_value(); }

  proto::ImportRequest request_;
};

TEST_F(PublicationGateTest, NewLeaderAwaitsTheWriterOfEachCopyOfAnArchive) {
  add_writer_report(1, /*has_rows=*/true);
  add_writer_report(2, /*has_rows=*/false);
  EXPECT_FALSE(is_admitted());
  registry_ = ArchiveRegistry(now_);
  add_writer_report(1, /*has_rows=*/true);
  EXPECT_FALSE(is_admitted());
  add_writer_report(2, /*has_rows=*/true);
  EXPECT_TRUE(is_admitted());
}

TEST_F(PublicationGateTest, StoppedWriterIsAwaitedOnlyOnRequest) {
  add_writer_report(1, /*has_rows=*/false);
  now_ += kTimeout;
  EXPECT_TRUE(is_admitted());
  request_.add_required_archive_ids(7);
  EXPECT_FALSE(is_admitted());
  add_writer_report(2, /*has_rows=*/true);
  EXPECT_TRUE(is_admitted());
}

TEST_F(PublicationGateTest, ExactRefillAwaitsNoWriter) {
  add_writer_report(1, /*has_rows=*/false);
  topology_.mutable_imports(0)->set_kind(proto::ImportJob::EXACT_REFILL);
  EXPECT_TRUE(is_admitted());
}

TEST_F(PublicationGateTest, ClusterVersion4AwaitsNoWriter) {
  topology_.set_cluster_version(kClusterVersion4);
  add_writer_report(1, /*has_rows=*/false);
  EXPECT_TRUE(is_admitted());
  EXPECT_THAT(topology_.archive_writer_ids(), IsEmpty());
}

TEST_F(ArchiveRegistryTest, ReportNeedsRangeOfAdminRole) {
  proto::ImportRequest request;
  request.mutable_archive_report()->set_archive_id(1);
  EXPECT_FALSE(validate_import_request(request).has_value());
  request.mutable_job()->set_end(std::string(kKeySpaceEnd));
  EXPECT_TRUE(validate_import_request(request).has_value());
}

}  // namespace
}  // namespace tillerkv
