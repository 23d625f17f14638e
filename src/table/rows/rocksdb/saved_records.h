// The files in the directory of an erased database that hold the log after it; see rows_directory.h.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace tillerkv {

inline constexpr std::string_view kSavedRecordsPrefix = "RECORDS-";

// Adds one file, atomically and durably.
Result<void> write_saved_records(const std::filesystem::path& directory, std::uint64_t last_index,
                                 std::string_view records);
// Returns the highest `last_index` in `directory`, or 0.
Result<std::uint64_t> find_saved_index(const std::filesystem::path& directory);
// Returns the `records` with the lowest `last_index` that is at least `index`, or an empty string.
Result<std::string> read_saved_records(const std::filesystem::path& directory, std::uint64_t index);

}  // namespace tillerkv
