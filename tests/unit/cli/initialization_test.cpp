#include "cli/admin/initialization.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tillerkv::cli {
namespace {

using testing::HasSubstr;

std::vector<TableLog> make_empty_tables(int table_count) {
  std::vector<TableLog> tables(table_count);
  for (int index = 0; index < table_count; ++index) tables[index].server.set_name(fmt::format("t{}", index));
  return tables;
}

TEST(InitializationTest, PlacesLogOnFirstThreeServersByDefault) {
  EXPECT_THAT(choose_initial_topology(make_empty_tables(5), 0)->log_members(), testing::ElementsAre("t0", "t1", "t2"));
  EXPECT_EQ(choose_initial_topology(make_empty_tables(1), 0)->log_members_size(), 1);
  EXPECT_FALSE(choose_initial_topology(make_empty_tables(3), 5).has_value());
}

TEST(InitializationTest, RefusesIfAnyServerHoldsLaterRecords) {
  auto tables = make_empty_tables(3);
  tables[2].status.set_last_index(2);
  EXPECT_THAT(choose_initial_topology(tables, 3).error().message, HasSubstr("already exists"));
}

TEST(InitializationTest, RefusesIfOnlyRowsRemain) {
  auto tables = make_empty_tables(4);
  tables[3].applied_index = 2;
  EXPECT_THAT(choose_initial_topology(tables, 3).error().message, HasSubstr("already exists"));
}

TEST(InitializationTest, RepeatsFirstRecordOfInterruptedAttemptOnlyForSameMembership) {
  auto tables = make_empty_tables(5);
  *tables[0].status.mutable_topology() = choose_initial_topology(tables, 3).value();
  tables[0].status.set_last_index(1);
  tables[1].server.set_address("127.0.0.1:1");
  EXPECT_EQ(choose_initial_topology(tables, 3)->SerializeAsString(), tables[0].status.topology().SerializeAsString());
  EXPECT_THAT(choose_initial_topology(tables, 5).error().message, HasSubstr("different"));
}

}  // namespace
}  // namespace tillerkv::cli
