#include "table/rows/buffer/write_buffer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tillerkv {
namespace {

TEST(WriteBufferTest, EmptyBufferHasBoundedSize) {
  MappingPool pool(0);
  const WriteBuffer buffer(pool, std::size_t{8} << 30);
  EXPECT_LT(buffer.get_charged_bytes(), std::size_t{129} << 20);
}

TEST(WriteBufferTest, OverlappingClearsExamineEachWriteOnce) {
  constexpr std::size_t kRowCount = 5000;
  MappingPool pool(0);
  WriteBuffer buffer(pool, std::size_t{1} << 20);
  const auto get_key = [](std::size_t index) { return fmt::format("row/{:05}", index); };
  for (std::size_t index = 0; index < kRowCount; ++index) buffer.write_row(HashedKey(get_key(index)), {1, "old"});
  std::size_t examined_count = 0;
  for (std::size_t index = 0; index < kRowCount; index += 2) {
    examined_count += buffer.clear_range(get_key(index), get_key(index + 1), 2);
  }
  for (std::size_t index = 0; index < kRowCount; ++index) {
    examined_count += buffer.clear_range("row/", "row0", 3 + index);
    buffer.write_row(HashedKey(get_key(index)), {3 + index, "new"});
  }

  EXPECT_EQ(examined_count, 2 * kRowCount - 1);
  for (std::size_t index = 0; index + 1 < kRowCount; ++index) {
    const std::string key = get_key(index);
    ASSERT_EQ(buffer.find_row(HashedKey(key), 2).value().value.has_value(), index % 2 == 1);
    ASSERT_EQ(buffer.find_row(HashedKey(key), 3 + index).value().value, "new");
    ASSERT_EQ(buffer.find_row(HashedKey(key), 4 + index).value().value, std::nullopt);
  }
}

}  // namespace
}  // namespace tillerkv
