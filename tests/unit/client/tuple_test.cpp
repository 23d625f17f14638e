#include "tillerkv/tuple.h"

#include <gtest/gtest.h>

#include <limits>

namespace tillerkv::tuple {
namespace {

using namespace std::string_literals;

TEST(TupleTest, MatchesExamplesOfSpecification) {
  const std::vector<std::pair<Element, std::string>> cases = {
      {Bytes{"foo\0bar"s}, "\001foo\0\377bar\0"s},
      {"F\u00d4O\0bar"s, "\002F\xc3\x94O\0\377bar\0"s},
      {Tuple{Bytes{"foo\0bar"s}, std::monostate(), Tuple()}, "\005\001foo\0\377bar\0\0\xff\x05\0\0"s},
      {-5551212, "\x11\xabK\x93"},
      {-42.0F, "\x20\x3d\xd7\xff\xff"}};
  for (const auto& [element, key] : cases) {
    EXPECT_EQ(pack(Tuple(1, element)).value(), key);
    EXPECT_TRUE(unpack(key).value() == Tuple(1, element));
  }
}

TEST(TupleTest, ConvertsLiteralsToTheirTypes) {
  EXPECT_EQ(pack({"a", 1, 2U, std::uint64_t{3}, true}).value(), "\002a\0\x15\x01\x15\x02\x15\x03\x27"s);
  EXPECT_EQ(pack({"a", "b"}).value(), "\002a\0\002b\0"s);
  EXPECT_EQ(pack({std::numeric_limits<std::uint64_t>::max()}).value(), "\x1c" + std::string(8, '\xff'));
}

TEST(TupleTest, RefusesTextThatIsNotUtf8) {
  for (const char* text : {"\xff", "\xc3", "\xc0\x80", "\xed\xa0\x80", "\xf4\x90\x80\x80"}) {
    EXPECT_FALSE(pack({text}));
    EXPECT_FALSE(unpack("\x02"s + text + '\0'));
  }
}

}  // namespace
}  // namespace tillerkv::tuple
