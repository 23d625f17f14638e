// Structured values from a fuzzer's input.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/stubs/logging.h>

#include <array>
#include <string>

namespace tillerkv {

// Protocol Buffers logs each string that is not UTF-8.
inline const google::protobuf::LogSilencer log_silencer;

// Mostly a small value, which is near the versions, epochs and indexes of a new cluster, or a limit.
inline std::uint64_t consume_number(FuzzedDataProvider& input) {
  constexpr std::array<std::uint64_t, 6> kLimits = {UINT32_MAX, 1ULL << 62,     INT64_MAX,
                                                    1ULL << 63, UINT64_MAX - 1, UINT64_MAX};
  const std::uint8_t choice = input.ConsumeIntegral<std::uint8_t>();
  if (choice < 208) return choice % 6;
  return choice < 248 ? kLimits[choice % kLimits.size()] : input.ConsumeIntegral<std::uint64_t>();
}

inline std::string consume_key(FuzzedDataProvider& input) {
  const std::uint8_t choice = input.ConsumeIntegral<std::uint8_t>();
  constexpr std::array kKeys = {"", "a", "b", "table0", "table1", "node0:1", "\xff", "\xff\xff", "\xff\xff\xff"};
  return choice < 224 ? kKeys[choice % kKeys.size()] : input.ConsumeBytesAsString(choice - 224);
}

// Inverts bits, truncates, or copies one part over another, as a faulty disk does.
inline void damage_bytes(FuzzedDataProvider& input, std::string& bytes, std::size_t block_bytes) {
  if (bytes.empty()) return;
  // Headers and footers are at the ends.
  const auto consume_offset = [&] {
    const auto limit = std::min(bytes.size(), std::size_t{1} << input.ConsumeIntegralInRange(4, 21));
    const auto distance = input.ConsumeIntegralInRange<std::size_t>(0, limit - 1);
    return input.ConsumeBool() ? bytes.size() - 1 - distance : distance;
  };
  const std::size_t offset = consume_offset();
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      return bytes.resize(offset);
    case 1: {
      const std::string block = bytes.substr(consume_offset() / block_bytes * block_bytes, block_bytes);
      bytes.replace(offset / block_bytes * block_bytes, block.size(), block);
      return;
    }
    default:
      bytes[offset] = static_cast<char>(bytes[offset] ^ input.ConsumeIntegral<char>());
  }
}

}  // namespace tillerkv
