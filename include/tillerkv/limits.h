// Size limits. An operation beyond one fails with ErrorCode::too_large.
#pragma once

#include <cstddef>

namespace tillerkv {

inline constexpr std::size_t kMaxKeyBytes = 10'000;
inline constexpr std::size_t kMaxValueBytes = std::size_t{1} << 20;
// The sum of all keys, values and range bounds that a transaction writes, and of its read ranges.
inline constexpr std::size_t kMaxTransactionBytes = std::size_t{10} << 20;
// Per transaction. A commit is applied as a whole, so these bound the time for which it delays other commits and reads.
inline constexpr std::size_t kMaxMutationCount = 100'000;
inline constexpr std::size_t kMaxClearRangeCount = 10'000;
inline constexpr std::size_t kMaxAddCount = 10'000;  // Includes set_max and set_min.
// The distinct keys and ranges that a transaction with writes, or one from `begin`, has read.
inline constexpr std::size_t kMaxReadRangeCount = 500'000;
inline constexpr std::size_t kMaxClientIdBytes = 255;
inline constexpr std::size_t kMaxAnnotationBytes = 256;
// Per session; see SessionOptions.
inline constexpr std::size_t kMaxCacheRangeCount = 64;
inline constexpr std::size_t kMaxPipelineDepth = 256;
// Owner leases. The count is that of a cluster's live ones.
inline constexpr std::size_t kMaxLeaseNameBytes = 255;
inline constexpr std::size_t kMaxLeaseValueBytes = 4096;
inline constexpr std::size_t kMaxLeaseCount = 10'000;

}  // namespace tillerkv
