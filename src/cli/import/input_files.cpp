#include "cli/import/input_files.h"

#include <xxhash.h>

#include <filesystem>
#include <queue>

#include "cli/import/json_lines.h"
#include "cli/import/text_file.h"
#include "common/bytes.h"

namespace tillerkv::cli {
namespace {

// Each byte of the longest value may take six in JSON.
constexpr std::size_t kMaxLineBytes = std::size_t{8} << 20;
// Each sorted run adds a file to every shard that it overlaps, so a large input gets longer ones.
constexpr std::uint64_t kTargetRunCount = 256;
constexpr std::uint64_t kMinRunTextBytes = std::uint64_t{15} << 20;
constexpr std::uint64_t kMaxRunTextBytes = std::uint64_t{256} << 20;
constexpr std::size_t kSampleKeyCount = 32'768;

// Divides the concatenated files into the lines of sorted runs. Thread-safe.
class LineReader {
 public:
  struct Run {
    std::uint64_t number = 0;
    std::vector<LineBlock> blocks;  // Empty after the last file.
  };

  LineReader(std::span<const std::string> paths, std::size_t run_bytes) : paths_(paths), run_bytes_(run_bytes) {}

  Result<Run> read_run() {
    const std::lock_guard lock(mutex_);
    Run run{run_count_++};
    for (std::size_t size = 0; status_ && size < run_bytes_ && !paths_.empty(); size += run.blocks.back().text.size()) {
      run.blocks.push_back({paths_.front(), line_number_, std::exchange(partial_line_, {})});
      status_ = read_lines(run_bytes_ - size, run.blocks.back().text);
    }
    if (!status_) return std::unexpected(status_.error());
    return run;
  }

 private:
  // Extends `text` to the end of the file, or by about `target_bytes` to the end of a line.
  Result<void> read_lines(std::size_t target_bytes, std::string& text) {
    const std::string& path = paths_.front();
    if (!file_) {
      Result<std::unique_ptr<TextFile>> file = TextFile::open_file(path);
      RETURN_IF_ERROR(file);
      file_ = std::move(*file);
    }
    target_bytes += text.size();
    std::size_t line_offset = 0;
    while (text.size() < target_bytes) {
      const std::size_t offset = text.size();
      const Result<std::string_view> chunk = file_->read_chunk();
      RETURN_IF_ERROR(chunk);
      const std::string_view bytes = *chunk;
      if (bytes.empty()) {
        file_.reset();
        paths_ = paths_.subspan(1);
        line_number_ = 1;
        return {};
      }
      if (offset >= TextFile::kChunkBytes) text.reserve(target_bytes + TextFile::kChunkBytes);
      text += bytes;
      for (std::size_t index = 0; (index = bytes.find('\n', index) + 1) != 0; ++line_number_)
        line_offset = offset + index;
      if (text.size() - line_offset > kMaxLineBytes) {
        return make_error(ErrorCode::invalid_argument, "{}, line {}: the line exceeds {} bytes", path, line_number_,
                          kMaxLineBytes);
      }
    }
    partial_line_ = text.substr(line_offset);
    text.resize(line_offset);
    return {};
  }

  std::mutex mutex_;
  std::span<const std::string> paths_;  // From the open file on.
  std::size_t run_bytes_;
  std::unique_ptr<TextFile> file_;
  std::string partial_line_;
  std::uint64_t line_number_ = 1;
  std::uint64_t run_count_ = 0;
  Result<void> status_;
};

// Draws keys with a probability in proportion to the size of their rows. Thread-safe.
class KeySampler {
 public:
  explicit KeySampler(ImportPlan& plan) : plan_(plan) {}

  // Returns the row count.
  std::uint64_t add_sorted_run(std::string_view rows) {
    const std::lock_guard lock(mutex_);
    std::uint64_t row_count = 0;
    std::string_view key = ByteReader(rows).read_string();
    if (!rows.empty() && (plan_.sampled_bytes == 0 || key < plan_.first_key)) plan_.first_key = key;
    for (ByteReader reader(rows); !reader.is_at_end(); ++row_count) {
      key = reader.read_string();
      const std::uint64_t rank = XXH3_64bits(key.data(), key.size()) / (key.size() + reader.read_string().size() + 1);
      if (sample_.size() == kSampleKeyCount && rank >= sample_.top().first) continue;
      if (sample_.size() == kSampleKeyCount) sample_.pop();
      sample_.emplace(rank, key.substr(0, plan_.range.begin.size() + 4 * kMaxSpanSuffixBytes));
    }
    if (key > plan_.last_key) plan_.last_key = key;
    plan_.sampled_bytes += rows.size();
    return row_count;
  }

  void finish_sample() {
    for (; !sample_.empty(); sample_.pop()) plan_.sample_keys.push_back(sample_.top().second);
    std::ranges::sort(plan_.sample_keys);
  }

 private:
  std::mutex mutex_;
  ImportPlan& plan_;
  std::priority_queue<std::pair<std::uint64_t, std::string>> sample_;
};

struct InputSummary {
  bool operator==(const InputSummary&) const = default;

  std::uint64_t fingerprint = 0;
  Version max_snapshot_version = 0;
  Version max_estimated_version = 0;
};

struct InputFiles {
  std::vector<std::string> paths;
  KeyRange range;
  StringFormat format;
  std::size_t run_bytes = 0;
  int thread_count = 0;

  Result<InputSummary> read_sorted_runs(Transfer& transfer, const SortedRunSink& sink) const {
    LineReader reader(paths, run_bytes);
    std::mutex mutex;
    InputSummary summary;
    RETURN_IF_ERROR(transfer.run_tasks(thread_count, [&](std::size_t /*index*/) -> Result<void> {
      while (true) {
        Result<LineReader::Run> run = reader.read_run();
        RETURN_IF_ERROR(run);
        if (run->blocks.empty()) return {};
        Result<ParsedRun> parsed = parse_sorted_run(std::move(run->blocks), range, format);
        RETURN_IF_ERROR(parsed);
        const std::uint64_t hash = XXH3_64bits_withSeed(parsed->rows.data(), parsed->rows.size(), run->number);
        RETURN_IF_ERROR(sink(run->number, std::move(parsed->rows)));
        const std::lock_guard lock(mutex);
        summary.fingerprint += hash;
        summary.max_snapshot_version = std::max(summary.max_snapshot_version, parsed->max_snapshot_version);
        summary.max_estimated_version = std::max(summary.max_estimated_version, parsed->max_estimated_version);
      }
    }));
    return summary;
  }
};

}  // namespace

Result<ImportSource> scan_input_files(const std::vector<std::string>& paths, StringFormat format,
                                      const TransferOptions& options, ImportPlan& plan) {
  std::uint64_t file_bytes = 0;
  for (const std::string& path : paths) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error)) {
      return make_error(ErrorCode::invalid_argument, "cannot import {}: {}", path,
                        error ? error.message() : "it must be a regular file, because it is read twice");
    }
    file_bytes += std::filesystem::file_size(path, error);
  }
  const InputFiles files{paths, plan.range, format,
                         std::clamp(file_bytes / kTargetRunCount, kMinRunTextBytes, kMaxRunTextBytes),
                         options.thread_count};
  TransferOptions unlimited_options = options;
  unlimited_options.max_bytes_per_second = 0;
  Transfer check(unlimited_options, "checked", /*expected_bytes=*/0);
  KeySampler sampler(plan);
  Result<InputSummary> summary = files.read_sorted_runs(check, [&](std::uint64_t /*number*/, const std::string& rows) {
    return check.add_progress({sampler.add_sorted_run(rows), rows.size()});
  });
  RETURN_IF_ERROR(summary);
  sampler.finish_sample();
  plan.fingerprint = summary->fingerprint;
  plan.source_version = std::max(summary->max_snapshot_version, summary->max_estimated_version);
  return ImportSource{plan.sampled_bytes,
                      [files, expected = *summary](Transfer& transfer, const SortedRunSink& sink) -> Result<void> {
                        Result<InputSummary> actual = files.read_sorted_runs(transfer, sink);
                        RETURN_IF_ERROR(actual);
                        if (*actual != expected)
                          return make_error(ErrorCode::invalid_argument, "an input file has changed during the import");
                        return {};
                      }};
}

}  // namespace tillerkv::cli
