#include "table/rows/rocksdb/rocks_environment.h"

#include <rocksdb/file_system.h>

#include <array>
#include <filesystem>

#include "common/logging.h"

namespace tillerkv {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

thread_local bool is_table_deletion_refused = false;

class DeferringFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Append(data, options, context);
    return IOStatus::OK();
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo& /*info*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }
  // A range sync that waits consumes a writeback error, which a later fsync would then not report.
  IOStatus RangeSync(std::uint64_t offset, std::uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    if (status_.ok()) status_ = target()->RangeSync(offset, size, options, context);
    return IOStatus::OK();
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Sync(options, context);
    return status_;
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Fsync(options, context);
    return status_;
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    const IOStatus close_status = target()->Close(options, context);
    return status_.ok() ? close_status : status_;
  }

 private:
  IOStatus status_;
};

class DeferringFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "tillerkv.DeferringFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<DeferringFile>(std::move(*file));
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
    if ((is_table_deletion_refused && path.ends_with(".sst")) || may_be_current_manifest(path)) {
      return IOStatus::IOError("the database may need this file", path);
    }
    return target()->DeleteFile(path, options, context);
  }

 private:
  bool may_be_current_manifest(const std::filesystem::path& path) {
    const std::string name = path.filename();
    if (!name.starts_with("MANIFEST-")) return false;
    std::string current_name;
    const IOStatus status = rocksdb::ReadFileToString(target(), path.parent_path() / "CURRENT", &current_name);
    return status.ok() ? current_name == name + "\n" : !status.IsPathNotFound();
  }
};

class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    LOG_ERROR("RocksDB: {}", text.data());
  }
};

}  // namespace

rocksdb::Env* get_rocks_environment() {
  // Never destroyed, because RocksDB's background threads outlive static objects.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<DeferringFileSystem>(rocksdb::FileSystem::Default())).release();
  return environment;
}

std::shared_ptr<rocksdb::Logger> create_rocks_logger() { return std::make_shared<ForwardingLogger>(); }

TableDeletionGuard::TableDeletionGuard() { is_table_deletion_refused = true; }

TableDeletionGuard::~TableDeletionGuard() { is_table_deletion_refused = false; }

}  // namespace tillerkv
