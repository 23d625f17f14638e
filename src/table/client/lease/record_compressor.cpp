#include "table/client/lease/record_compressor.h"

#include <lz4.h>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A block above this share of its record is not worth the CPU time of the replicas.
constexpr double kMaxBlockRatio = 0.75;
// Incompressible records then take the worker's time, and wait for it, only this often.
constexpr Duration kRetryDelay = 100ms;
// The worker must not limit a log whose links are faster than it. One record may exceed this.
constexpr std::size_t kMaxPendingBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxBlockBytes = std::size_t{32} << 20;

// Returns an empty string if `bytes` do not shrink enough.
std::string compress_bytes(const std::string& bytes) {
  std::string block;
  const auto max_bytes = static_cast<int>(kMaxBlockRatio * static_cast<double>(bytes.size()));
  block.resize_and_overwrite(max_bytes, [&](char* output, std::size_t /*capacity*/) {
    return LZ4_compress_default(bytes.data(), output, static_cast<int>(bytes.size()), max_bytes);
  });
  block.shrink_to_fit();
  return block;
}

}  // namespace

void RecordCompressor::submit_record(const LogRecordPtr& record) {
  const std::size_t record_bytes = record->get_bytes().size();
  if (record_bytes < min_record_bytes_ || pending_bytes_ >= kMaxPendingBytes || loop_.get_time() < resume_time_ ||
      !blocks_.try_emplace(record->get_header().index).second) {
    return;
  }
  pending_bytes_ += record_bytes;
  worker_loop_.post([&loop = loop_, self = std::weak_ptr(self_), record, record_bytes] {
    loop.post([self, index = record->get_header().index, record_bytes,
               block = compress_bytes(record->get_bytes())]() mutable {
      if (const auto compressor = self.lock()) (*compressor)->handle_block(index, record_bytes, std::move(block));
    });
  });
}

void RecordCompressor::handle_block(std::uint64_t index, std::size_t record_bytes, std::string block) {
  pending_bytes_ -= record_bytes;
  if (block.empty()) {
    blocks_.erase(index);
    resume_time_ = loop_.get_time() + kRetryDelay;
  } else {
    count_probe("log_record_compressed");
    success_time_ = loop_.get_time();
    block_bytes_ += block.size();
    blocks_.at(index) = std::move(block);
    completed_indexes_.push_back(index);
  }
  for (; block_bytes_ > kMaxBlockBytes; completed_indexes_.pop_front()) {
    block_bytes_ -= blocks_.extract(completed_indexes_.front()).mapped().size();
  }
  handle_progress_();
}

bool RecordCompressor::is_pending(std::uint64_t index) const {
  const auto block = blocks_.find(index);
  return block != blocks_.end() && block->second.empty();
}

void RecordCompressor::add_to_request(std::uint64_t index, const std::string& bytes, BorrowedStrings& records,
                                      proto::AppendRequest& request) const {
  const auto block = blocks_.find(index);
  const bool is_compressed = block != blocks_.end() && !block->second.empty();
  if (is_compressed || request.uncompressed_bytes_size() > 0) {
    request.mutable_uncompressed_bytes()->Resize(request.records_size(), 0);
    request.add_uncompressed_bytes(is_compressed ? bytes.size() : 0);
  }
  records.add_string(is_compressed ? block->second : bytes);
}

}  // namespace tillerkv
