// The input is a size in two bytes, and an LZ4 block.
#include "common/logging.h"
#include "table/log/record_expansion.h"

using namespace tillerkv;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const std::size_t uncompressed_bytes = 1 + data[0] + 256 * data[1];
  proto::AppendRequest request;
  request.add_uncompressed_bytes(uncompressed_bytes);
  request.add_records(data + 2, size - 2);
  if (expand_records(request)) CHECK(request.records(0).size() == uncompressed_bytes);
  return 0;
}
