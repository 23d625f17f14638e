#include "protocol/published_parts.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/cluster_version.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

class PublishedPartsTest : public testing::Test {
 protected:
  PublishedPartsTest() { topology_.set_cluster_version(kClusterVersion4); }

  // The version is also the fingerprint of its only part.
  static proto::ImportJob create_job(Version version) {
    proto::ImportJob job;
    job.set_name("job");
    job.set_begin("p/");
    job.set_end("p0");
    job.set_part_count(1);
    job.set_state(proto::ImportJob::PUBLISHED);
    job.set_version(version);
    job.add_parts()->set_fingerprint(version);
    job.mutable_parts(0)->mutable_totals()->set_row_count(1);
    return job;
  }

  // Returns whether the batch has a mutation.
  bool record_parts() {
    const std::string mutations = encode_published_parts(topology_, recorded_version_);
    visit_mutations(mutations, [this](const Mutation& row) { rows_[std::string(row.key)] = row.operand; });
    return !mutations.empty();
  }

  Version get_row_version(const std::string& key) {
    proto::PublishedPart part;
    EXPECT_TRUE(part.ParseFromString(rows_[key]));
    return part.version();
  }

  proto::Topology topology_;
  Version recorded_version_ = 0;
  std::map<std::string, std::string> rows_;
};

TEST_F(PublishedPartsTest, RecognizesPartAfterManyLaterImports) {
  for (Version version = 1; version <= 5000; ++version) {
    topology_.clear_imports();
    *topology_.add_imports() = create_job(version);
    ASSERT_TRUE(record_parts());
  }
  const proto::ImportJob first = create_job(1);
  EXPECT_EQ(get_row_version(make_published_part_key(first, first.parts(0))), 1);
  EXPECT_EQ(get_row_version(make_imported_range_key(get_job_range(first))), 5000);
}

TEST_F(PublishedPartsTest, EachLeaderWritesSameRowsOnce) {
  for (const Version version : {5, 7}) *topology_.add_imports() = create_job(version);
  EXPECT_TRUE(record_parts());
  EXPECT_FALSE(record_parts());
  const auto rows = rows_;
  recorded_version_ = 0;
  EXPECT_TRUE(record_parts());
  EXPECT_EQ(rows_, rows);
}

TEST_F(PublishedPartsTest, EachLeaderRecordsJobOnceAllPartsAreStaged) {
  proto::ImportJob& job = *topology_.add_imports() = create_job(5);
  job.clear_state();
  job.clear_version();
  std::set<std::uint64_t> job_ids;
  EXPECT_EQ(encode_staged_parts(topology_, job_ids), "");
  job.mutable_parts(0)->set_is_staged(true);
  EXPECT_TRUE(encode_staged_parts(topology_, job_ids).contains(make_staged_part_key(job, job.parts(0))));
  EXPECT_EQ(encode_staged_parts(topology_, job_ids), "");
  job.set_state(proto::ImportJob::ABORTED);
  EXPECT_EQ(encode_staged_parts(topology_, job_ids), "");
  EXPECT_TRUE(job_ids.empty());
}

TEST_F(PublishedPartsTest, RestoresAndJobsWithoutRowsAreNotRecorded) {
  proto::ImportJob& refill = *topology_.add_imports() = create_job(1);
  refill.set_name(derive_job_name(proto::ImportJob::EXACT_REFILL));
  refill.set_replaces_rows(true);
  (*topology_.add_imports() = create_job(2)).set_end(std::string(kKeySpaceEnd));
  (*topology_.add_imports() = create_job(3)).mutable_parts(0)->clear_totals();
  EXPECT_FALSE(record_parts());
}

TEST_F(PublishedPartsTest, PrefixRestoreRecordsOnlyItsRangeAndFollowerRecordsNothing) {
  (*topology_.add_imports() = create_job(5)).set_replaces_rows(true);
  topology_.mutable_restore()->set_is_standby(true);
  EXPECT_FALSE(record_parts());
  topology_.mutable_restore()->set_is_standby(false);
  topology_.mutable_restore()->set_first_version(5);
  recorded_version_ = 0;
  EXPECT_FALSE(record_parts());
  (*topology_.add_imports() = create_job(6)).set_replaces_rows(true);
  EXPECT_TRUE(record_parts());
  ASSERT_EQ(rows_.size(), 1);
  EXPECT_EQ(parse_replaced_range_key(rows_.begin()->first), 6);
}

}  // namespace
}  // namespace tillerkv
