#include "leader/outcomes/client_cache.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

std::string get_row(const ClientCache& cache, std::string_view client_id) {
  const auto entry = cache.find_entry(client_id);
  return entry ? std::string(entry->row) : "miss";
}

TEST(ClientCacheTest, KeepsUncommittedEntriesBeyondItsLimit) {
  ClientCache cache(2);
  for (int index = 0; index < 100; ++index) cache.put_entry(std::to_string(index), {"row", 6}, 5);
  EXPECT_EQ(cache.count_entries(), 100);
  for (int index = 100; index < 110; ++index) cache.put_entry(std::to_string(index), {"row", 6}, 6);
  EXPECT_LE(cache.count_entries(), 2);
}

TEST(ClientCacheTest, EvictsLeastRecentlyWrittenEntries) {
  ClientCache cache(4);
  for (Version version = 1; version <= 5; ++version) cache.put_entry(std::to_string(version), {"row", version}, 5);
  EXPECT_EQ(get_row(cache, "2"), "miss");
  EXPECT_EQ(get_row(cache, "3"), "row");
}

TEST(ClientCacheTest, KnowsUnusedClientsOnlyAfterPreload) {
  ClientCache cache(4);
  cache.put_entry("written", {"new", 6}, 6);
  cache.preload_row("written", "old");
  cache.preload_row("idle", "row");
  EXPECT_EQ(get_row(cache, "unused"), "miss");
  cache.finish_preload();
  EXPECT_EQ(get_row(cache, "written"), "new");
  EXPECT_EQ(get_row(cache, "idle"), "row");
  EXPECT_EQ(get_row(cache, "unused"), "");
}

TEST(ClientCacheTest, DoesNotPreloadOldRowOfEvictedClient) {
  ClientCache cache(4);
  for (Version version = 1; version <= 5; ++version) cache.put_entry(std::to_string(version), {"new", version}, 5);
  cache.preload_row("1", "old");
  cache.finish_preload();
  EXPECT_EQ(get_row(cache, "1"), "miss");
}

TEST(ClientCacheTest, MissesPreloadedRowThatDidNotFit) {
  ClientCache cache(2);
  for (const char* client_id : {"a", "b", "c"}) cache.preload_row(client_id, "row");
  cache.finish_preload();
  EXPECT_EQ(cache.count_entries(), 2);
  EXPECT_EQ(get_row(cache, "c"), "miss");
}

}  // namespace
}  // namespace tillerkv
