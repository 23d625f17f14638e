#pragma once

#include "table/rows/copyable_files.h"
#include "table/rows/rocksdb/row_database.h"

namespace tillerkv {

// The tables of a RowDatabase as CopyableFiles. A row of a table is current unless another table, a write buffer or a
// later flush has an entry for its key, so finding the differences reads nothing of the table itself.
class CopyableTables final : public CopyableFiles {
 public:
  // Returns the newest view, or transaction_too_old if that lacks the version.
  using ViewSource = std::function<Result<std::shared_ptr<const ReadView>>(Version)>;

  CopyableTables(RowDatabase& database, ViewSource get_view) : database_(database), get_view_(std::move(get_view)) {}

  void set_boundary_keys(std::vector<std::string> keys) override { database_.set_boundary_keys(std::move(keys)); }
  Result<CopyableFile> find_file(const KeyRange& range, std::uint64_t min_bytes) override;
  Result<std::string> read_file(const std::string& name, std::uint64_t offset) override;
  Result<FileDifferences> list_differences(const std::string& name, const KeyRange& range, Version version) override;

 private:
  // Another open of the database may give the same file number to another table.
  std::string format_name(std::uint64_t file_number) const;
  Result<std::string> get_path(const std::string& name) const;

  RowDatabase& database_;
  const ViewSource get_view_;
};

}  // namespace tillerkv
