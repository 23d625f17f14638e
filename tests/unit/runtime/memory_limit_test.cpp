#include "runtime/memory_limit.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

class MemoryLimitTest : public testing::Test {
 protected:
  ~MemoryLimitTest() override { fs::remove_all(root); }

  void write_file(const fs::path& path, std::string_view content) const {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << content;
  }

  const fs::path root = testing::TempDir() + "tillerkv-memory-limit-" + std::to_string(::getpid());
};

TEST_F(MemoryLimitTest, ReturnsMemoryOfMachineWithoutLimit) {
  write_file("proc/self/cgroup", "0::/\n");
  write_file("sys/fs/cgroup/memory.max", "max\n");
  EXPECT_EQ(read_memory_limit_bytes(root), ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
}

TEST_F(MemoryLimitTest, ReturnsLowestLimitOfAncestors) {
  write_file("proc/self/cgroup", "0::/game.slice/table.service\n");
  write_file("sys/fs/cgroup/game.slice/memory.max", "1000000\n");
  write_file("sys/fs/cgroup/game.slice/table.service/memory.max", "2000000\n");
  EXPECT_EQ(read_memory_limit_bytes(root), 1'000'000);
}

TEST_F(MemoryLimitTest, ReturnsLimitOfVersion1Container) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000000\n");
  EXPECT_EQ(read_memory_limit_bytes(root), 3'000'000);
}

}  // namespace
}  // namespace tillerkv
