#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "runtime/posix_file_system.h"

namespace tillerkv {
namespace {

class FileSystemTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::string directory = testing::TempDir() + "tillerkv-files-XXXXXX";
  PosixFileSystem file_system;
};

TEST_F(FileSystemTest, ReadsWrittenBytesUpToEndOfFile) {
  const auto file = file_system.open_file(directory + "/file", /*is_direct=*/false).value();
  ASSERT_TRUE(file->write_at(2, "abc").has_value());
  ASSERT_TRUE(file->sync_data().has_value());
  std::string buffer(8, '-');
  EXPECT_EQ(file->read_at(3, buffer).value(), 2);
  EXPECT_EQ(buffer, "bc------");
  EXPECT_EQ(file->get_size().value(), 5);
  ASSERT_TRUE(file->set_size(3).has_value());
  EXPECT_EQ(file->get_size().value(), 3);
}

TEST_F(FileSystemTest, CreatesRenamesAndRemovesEntries) {
  const std::string nested = directory + "/a/b/";
  ASSERT_TRUE(file_system.create_directories(nested).has_value());
  ASSERT_TRUE(file_system.create_directories(nested).has_value());
  for (const char* name : {"3", "1", "2"}) ASSERT_TRUE(file_system.open_file(nested + name, false).has_value());
  ASSERT_TRUE(file_system.rename_file(nested + "1", nested + "4").has_value());
  ASSERT_TRUE(file_system.remove_file(nested + "2").has_value());
  ASSERT_TRUE(file_system.remove_file(nested + "absent").has_value());
  EXPECT_THAT(file_system.list_directory(nested).value(), testing::ElementsAre("3", "4"));
  EXPECT_THAT(file_system.create_directories(nested + "3").error().message, testing::HasSubstr(nested + "3"));
}

}  // namespace
}  // namespace tillerkv
