#pragma once

#include <rocksdb/file_system.h>

namespace tillerkv {

// Wraps `base` so that its files for random reads together keep at most a quarter of RLIMIT_NOFILE open, however many
// databases, checkpoints and flush files there are. Beyond that, a file that was not read recently is closed, and
// is opened again by its next read. That read fails if the file has been renamed or deleted meanwhile.
std::shared_ptr<rocksdb::FileSystem> create_descriptor_pool(const std::shared_ptr<rocksdb::FileSystem>& base);

}  // namespace tillerkv
