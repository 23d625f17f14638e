#include "cli/support/text.h"

#include <gtest/gtest.h>

namespace tillerkv::cli {
namespace {

TEST(TextTest, DecodesEveryEncodedByte) {
  std::string bytes = R"(\x41)";
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  EXPECT_EQ(decode_text(encode_text(bytes)).value(), bytes);
  EXPECT_EQ(encode_text("a\\\t\xff"), R"(a\\\x09\xff)");
}

TEST(TextTest, RejectsMalformedEscapes) {
  for (const char* text : {R"(\)", R"(a\n00)", R"(\x)", R"(\x4)", R"(\x4g)", R"(\x-1)", R"(\\\)"}) {
    EXPECT_FALSE(decode_text(text).has_value()) << text;
  }
}

TEST(TextTest, QuotesShellMetacharacters) {
  EXPECT_EQ(quote_shell_word("127.0.0.1:7100"), "127.0.0.1:7100");
  EXPECT_EQ(quote_shell_word("a'$b"), R"('a'\''$b')");
  EXPECT_EQ(quote_shell_word("cl\xc3\xa9s'\\\n"), R"($'cl\xc3\xa9s\'\\\x0a')");
}

}  // namespace
}  // namespace tillerkv::cli
