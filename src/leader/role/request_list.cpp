#include "leader/role/request_list.h"

#include <lz4.h>

#include "runtime/event_loop.h"

namespace tillerkv {
namespace {

// LZ4 cannot exceed it, so a short frame cannot cause a large allocation.
constexpr std::size_t kMaxCompressionRatio = 255;

}  // namespace

void encode_request_list(std::string_view list, bool may_compress, std::string& field) {
  field.clear();
  if (list.empty()) return;
  if (may_compress) {
    append_varint(field, list.size());
    const std::size_t header_bytes = field.size();
    const std::size_t max_block_bytes = list.size() - list.size() / 8;
    field.resize(header_bytes + max_block_bytes);
    const int block_bytes = LZ4_compress_default(list.data(), field.data() + header_bytes,
                                                 static_cast<int>(list.size()), static_cast<int>(max_block_bytes));
    if (block_bytes > 0) return field.resize(header_bytes + block_bytes);
    field.clear();
  }
  append_varint(field, 0);
  field += list;
}

Result<std::string_view> decode_request_list(std::string_view field, std::string& buffer) {
  ByteReader reader(field);
  const std::uint64_t list_bytes = reader.read_varint();
  const std::string_view block = reader.get_remaining();
  if (field.empty() || (reader.is_valid() && list_bytes == 0)) return block;
  if (reader.is_valid() && list_bytes <= std::min(kMaxFrameBytes, kMaxCompressionRatio * block.size())) {
    buffer.resize(list_bytes);
    const int size = static_cast<int>(list_bytes);
    if (LZ4_decompress_safe(block.data(), buffer.data(), static_cast<int>(block.size()), size) == size) return buffer;
  }
  return make_error(ErrorCode::protocol_error, "{} bytes of requests do not expand to {} bytes", block.size(),
                    list_bytes);
}

}  // namespace tillerkv
