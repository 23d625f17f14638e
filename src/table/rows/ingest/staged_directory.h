#pragma once

#include <map>
#include <mutex>

#include "table/rows/disk_budget.h"
#include "table/rows/ingest/ingested_rows.h"

namespace tillerkv {

// Begins the temporary name of a staged file, under which reads open it between its ingestion and the next flush.
inline constexpr std::string_view kStagedLinkPrefix = "staged-";

// The staged files as RocksDB tables in one directory; see rows_directory.h.
class StagedDirectory final : public StagedFiles {
 public:
  // `rows_options` and `budget` must outlive it. Each open of the store must delete the unknown content of
  // `temporary_directory`.
  StagedDirectory(const rocksdb::Options& rows_options, DiskBudget& budget, std::filesystem::path directory,
                  std::filesystem::path temporary_directory)
      : rows_options_(rows_options),
        budget_(budget),
        directory_(std::move(directory)),
        temporary_directory_(std::move(temporary_directory)) {}

  Result<void> write_file(std::string_view name, std::string_view rows) override;
  Result<void> write_file_part(std::string_view name, std::uint64_t offset, std::string_view content,
                               std::uint64_t file_bytes) override;
  Result<std::unique_ptr<StagedFileReader>> open_file(std::string_view name) override;
  Result<std::vector<StagedFile>> list_files() override;
  Result<void> remove_file(std::string_view name) override;

  // Returns the files of `ingestion`, or the error that RowStore::ingest_files documents.
  Result<std::vector<StagedFile>> describe_ingestion(const Ingestion& ingestion);
  // The result has its own links to the files.
  Result<std::shared_ptr<const IngestedRows>> link_ingestion(const Ingestion& ingestion);

 private:
  std::filesystem::path get_path(std::string_view name) const;
  Result<void> check_space(std::string_view name, std::uint64_t bytes);
  Result<void> create_directory() const;
  std::filesystem::path allocate_temporary_path();
  Result<StagedFile> describe_file(std::string_view name);

  const rocksdb::Options& rows_options_;
  DiskBudget& budget_;
  const std::filesystem::path directory_;
  const std::filesystem::path temporary_directory_;
  std::atomic<std::uint64_t> temporary_path_count_ = 0;

  // Held while a name changes its file.
  std::mutex mutex_;
  // The files that were written or examined since the store was opened.
  std::map<std::string, StagedFile, std::less<>> known_files_;
};

}  // namespace tillerkv
