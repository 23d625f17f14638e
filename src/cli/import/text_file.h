#pragma once

#include <zlib.h>

#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace tillerkv::cli {

// Reads a file that is plain, or consists wholly of gzip members. zlib's gzread would ignore whatever follows a member.
class TextFile {
 public:
  static Result<std::unique_ptr<TextFile>> open_file(const std::string& path);
  TextFile(std::string path, std::FILE* file) : path_(std::move(path)), file_(file, std::fclose) {}
  TextFile(const TextFile&) = delete;
  TextFile& operator=(const TextFile&) = delete;
  ~TextFile() { inflateEnd(&stream_); }

  // Returns the next kChunkBytes of text, and fewer only at the end. They are valid until the next call.
  Result<std::string_view> read_chunk();

  static constexpr std::size_t kChunkBytes = std::size_t{1} << 20;

 private:
  // Reads further input unless some remains. Afterwards, there is none only at the end of the file.
  Result<void> fill_input();
  Result<std::string_view> inflate_chunk();

  std::string path_;
  std::unique_ptr<std::FILE, decltype(&std::fclose)> file_;
  std::vector<Bytef> input_ = std::vector<Bytef>(kChunkBytes);
  std::string output_;  // Empty for a plain file.
  z_stream stream_{};
  bool is_inside_member_ = false;
};

}  // namespace tillerkv::cli
