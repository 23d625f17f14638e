#include "cli/import/text_file.h"

#include "runtime/descriptor.h"

namespace tillerkv::cli {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b";
constexpr int kGzipWindowBits = 16 + MAX_WBITS;

std::string_view get_input(const z_stream& stream) {
  return {reinterpret_cast<const char*>(stream.next_in), stream.avail_in};
}

}  // namespace

Result<std::unique_ptr<TextFile>> TextFile::open_file(const std::string& path) {
  std::FILE* const handle = std::fopen(path.c_str(), "rbe");
  if (handle == nullptr) return make_error(ErrorCode::io_error, "cannot open {}: {}", path, describe_errno(errno));
  auto file = std::make_unique<TextFile>(path, handle);
  RETURN_IF_ERROR(file->fill_input());
  if (!get_input(file->stream_).starts_with(kGzipMagic)) return file;
  file->output_.resize(kChunkBytes);
  if (const int status = inflateInit2(&file->stream_, kGzipWindowBits); status != Z_OK) {
    return make_error(ErrorCode::io_error, "cannot decompress {}: {}", path, zError(status));
  }
  return file;
}

Result<void> TextFile::fill_input() {
  if (stream_.avail_in > 0 || std::feof(file_.get()) != 0) return {};
  stream_.next_in = input_.data();
  stream_.avail_in = std::fread(input_.data(), 1, input_.size(), file_.get());
  if (std::ferror(file_.get()) == 0) return {};
  return make_error(ErrorCode::io_error, "cannot read {}: {}", path_, describe_errno(errno));
}

Result<std::string_view> TextFile::read_chunk() {
  if (!output_.empty()) return inflate_chunk();
  RETURN_IF_ERROR(fill_input());
  const std::string_view text = get_input(stream_);
  stream_.avail_in = 0;
  return text;
}

Result<std::string_view> TextFile::inflate_chunk() {
  stream_.next_out = reinterpret_cast<Bytef*>(output_.data());
  stream_.avail_out = output_.size();
  while (stream_.avail_out > 0) {
    RETURN_IF_ERROR(fill_input());
    if (stream_.avail_in == 0 && !is_inside_member_) break;
    if (!is_inside_member_) inflateReset(&stream_);
    const int status = inflate(&stream_, Z_NO_FLUSH);
    is_inside_member_ = status != Z_STREAM_END;
    if (status == Z_OK || status == Z_STREAM_END) continue;
    const char* const cause = status == Z_BUF_ERROR ? "unexpected end of file" : stream_.msg;
    return make_error(ErrorCode::invalid_argument, "damaged gzip file {}: {}, at byte {}", path_,
                      cause ? cause : zError(status), std::ftell(file_.get()) - stream_.avail_in);
  }
  return std::string_view(output_).substr(0, output_.size() - stream_.avail_out);
}

}  // namespace tillerkv::cli
