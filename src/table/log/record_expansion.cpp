#include "table/log/record_expansion.h"

#include <lz4.h>

#include <numeric>

#include "runtime/event_loop.h"

namespace tillerkv {

Result<void> expand_records(proto::AppendRequest& request) {
  const auto& sizes = request.uncompressed_bytes();
  const std::uint64_t total_bytes = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
  if ((!sizes.empty() && sizes.size() != request.records_size()) || total_bytes > kMaxFrameBytes) {
    return make_error(ErrorCode::protocol_error, "an append of {} records announces {} blocks of {} bytes",
                      request.records_size(), sizes.size(), total_bytes);
  }
  for (int index = 0; index < sizes.size(); ++index) {
    if (sizes[index] == 0) continue;
    std::string& block = *request.mutable_records(index);
    std::string bytes;
    bytes.resize_and_overwrite(sizes[index], [&](char* output, std::size_t /*capacity*/) {
      return std::max(
          0, LZ4_decompress_safe(block.data(), output, static_cast<int>(block.size()), static_cast<int>(sizes[index])));
    });
    if (bytes.size() != sizes[index]) {
      return make_error(ErrorCode::protocol_error, "a block of {} bytes does not expand to uncompressed_bytes={}",
                        block.size(), sizes[index]);
    }
    block = std::move(bytes);
  }
  request.clear_uncompressed_bytes();
  return {};
}

}  // namespace tillerkv
