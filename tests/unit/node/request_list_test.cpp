#include "leader/role/request_list.h"

#include <gtest/gtest.h>

#include <random>

namespace tillerkv {
namespace {

std::string make_bytes(std::size_t size, unsigned symbol_count) {
  std::minstd_rand random(size);
  std::string bytes;
  while (bytes.size() < size)
    bytes += std::string(symbol_count == 256 ? 1 : 8, static_cast<char>(random() % symbol_count));
  return bytes;
}

TEST(RequestListTest, CompressesOnlyWhereItPaysAndDecodesToSameBytes) {
  std::string field;
  std::string buffer;
  for (const std::size_t size : {0, 1, 13, 1000, 100'000}) {
    for (const unsigned symbol_count : {1, 4, 256}) {
      const std::string list = make_bytes(size, symbol_count);
      for (const bool may_compress : {false, true}) {
        encode_request_list(list, may_compress, field);
        EXPECT_EQ(decode_request_list(field, buffer), list);
        EXPECT_LE(field.size(), list.size() + 1);
        if (size >= 1000) EXPECT_EQ(field.size() < size, may_compress && symbol_count < 256);
      }
    }
  }
}

TEST(RequestListTest, RejectsTruncatedBlockAndImpossibleSize) {
  std::string field;
  std::string buffer;
  encode_request_list(make_bytes(1000, 4), /*may_compress=*/true, field);
  for (std::size_t size = 1; size < field.size(); ++size)
    EXPECT_FALSE(decode_request_list(field.substr(0, size), buffer));

  std::string large_field;
  std::string unused_buffer;
  append_varint(large_field, 60'000'000);
  EXPECT_FALSE(decode_request_list(large_field + "block", unused_buffer));
  EXPECT_TRUE(unused_buffer.empty());
}

}  // namespace
}  // namespace tillerkv
