#include "table/log/storage/log_storage.h"

#include "table/log/storage/segmented_log.h"

namespace tillerkv {

Result<std::unique_ptr<LogStorage>> LogStorage::open(FileSystem& file_system, const LogStorageOptions& options,
                                                     const RecordVisitor& visit_record, Recovery& recovery) {
  if (options.segment_bytes < kBlockBytes) {
    return make_error(ErrorCode::invalid_argument, "segment_bytes={} is below the block size of {} bytes",
                      options.segment_bytes, kBlockBytes);
  }
  auto storage = std::make_unique<SegmentedLog>(file_system, options);
  auto result = storage->recover_directory(visit_record);
  RETURN_IF_ERROR(result);
  recovery = std::move(*result);
  return storage;
}

}  // namespace tillerkv
