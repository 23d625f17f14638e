#include "archive/format/compression.h"

#include <xxhash.h>
#include <zstd.h>

#include <memory>

#include "common/bytes.h"
#include "common/logging.h"

namespace tillerkv {

void append_compressed(std::string& output, std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::size_t max_bytes = ZSTD_compressBound(bytes.size());
  append_bytes(output, max_bytes, [&](char* frame) {
    const std::size_t size =
        ZSTD_compressCCtx(context.get(), frame, max_bytes, bytes.data(), bytes.size(), /*compressionLevel=*/1);
    CHECK(ZSTD_isError(size) == 0);
    return frame + size;
  });
}

bool decompress_frame(std::string_view frame, std::size_t max_bytes, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  // The error values exceed every limit.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_bytes) return false;
  output.resize(size);
  return ZSTD_decompressDCtx(context.get(), output.data(), size, frame.data(), frame.size()) == size;
}

std::uint64_t compute_archive_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace tillerkv
