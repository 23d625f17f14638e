#include "bench/arcade/values.h"

#include <gmock/gmock.h>
#include <lz4.h>

#include <nlohmann/json.hpp>

namespace tillerkv::bench {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

// Returns the compressed fraction of blocks of `block_bytes` that hold values of `min_bytes` to `max_bytes`.
double measure_compressed_fraction(std::size_t block_bytes, std::uint32_t min_bytes, std::uint32_t max_bytes) {
  Random random(1);
  double plain_bytes = 0;
  double compressed_bytes = 0;
  for (int index = 0; index < 50; ++index) {
    std::string block;
    while (block.size() < block_bytes) {
      append_value(block, ValueKind::json, random.draw_integer(min_bytes, max_bytes), random);
    }
    std::string output(2 * block.size(), '\0');
    plain_bytes += static_cast<double>(block.size());
    compressed_bytes += LZ4_compress_default(block.data(), output.data(), static_cast<int>(block.size()),
                                             static_cast<int>(output.size()));
  }
  return compressed_bytes / plain_bytes;
}

TEST(JsonValueTest, IsValidAtEverySize) {
  Random random(1);
  for (std::size_t byte_count = kMinJsonBytes; byte_count < 1000; ++byte_count) {
    std::string output = "prefix";
    append_value(output, ValueKind::json, byte_count, random);
    ASSERT_EQ(output.size(), 6 + byte_count);
    ASSERT_TRUE(nlohmann::json::accept(output.substr(6))) << output;
  }
}

TEST(JsonValueTest, CompressesToNoLessThanFortyPercent) {
  EXPECT_THAT(measure_compressed_fraction(4096, 56, 248), AllOf(Ge(0.40), Le(0.50)));
  EXPECT_THAT(measure_compressed_fraction(4096, 4096, 4096), AllOf(Ge(0.40), Le(0.50)));
}

}  // namespace
}  // namespace tillerkv::bench
