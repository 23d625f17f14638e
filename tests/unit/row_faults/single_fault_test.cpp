// Fails the Nth call of one file function, for every N that a workload reaches. One failed call must never change a
// row, lose a flush or a retained version, or be reported as damage.
#include <atomic>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

struct Fault {
  const char* function;
  int error_number;
  const char* error_name;
  bool has_ingestion = false;
};

void PrintTo(const Fault& fault, std::ostream* stream) { *stream << fault.function << "_" << fault.error_name; }

class SingleFaultTest : public ModelledStoreTest, public testing::WithParamInterface<Fault> {
 protected:
  SingleFaultTest() { options_.cache_bytes = options_.write_buffer_bytes = std::size_t{1} << 20; }

  // Reacts to errors as a shard replica does, and repeats `operation` until it succeeds.
  void run_operation(const std::function<Result<void>()>& operation) {
    const bool is_finished = wait_until([&] {
      Result<void> result = store_ ? Result<void>() : recover_store();
      if (result) result = operation();
      if (result) return true;
      const ErrorCode code = result.error().code;
      EXPECT_TRUE(code != ErrorCode::corruption && code != ErrorCode::transaction_too_old) << result.error().message;
      if (code != ErrorCode::out_of_space) store_.reset();
      return HasFailure();
    });
    EXPECT_TRUE(is_finished);
  }

  Result<void> recover_store() {
    RETURN_IF_ERROR(open_store());
    applied_version_ = get_durable_version();
    EXPECT_GE(applied_version_, flushed_version_);
    return {};
  }

  // Replaces all rows with one staged file for each.
  Result<void> ingest_model() {
    Ingestion ingestion{kIngestedVersion, {{"", "z"}}};
    for (const auto& [key, value] : compute_model(kIngestedVersion)) {
      std::string rows;
      append_row(rows, key, value);
      ingestion.file_names.push_back(std::to_string(ingestion.file_names.size()));
      RETURN_IF_ERROR(store_->get_staged_files().write_file(ingestion.file_names.back(), rows));
    }
    return store_->ingest_files(ingestion, {}, std::to_string(kIngestedVersion));
  }

  void flush_through(Version version) {
    run_operation([&]() -> Result<void> {
      for (; applied_version_ < version; ++applied_version_) {
        const bool is_ingested = GetParam().has_ingestion && applied_version_ + 1 == kIngestedVersion;
        RETURN_IF_ERROR(is_ingested ? ingest_model() : apply_version(applied_version_ + 1));
      }
      return store_->flush_writes();
    });
    flushed_version_ = version;
  }

  // The deletions start a full compaction after most flushes.
  void run_workload() {
    for (const Version version : {2, 4, 5}) flush_through(version);
    run_operation([&] { return check_version(5); });
    store_.reset();
    for (const Version version : {5, 3, 1}) run_operation([&] { return check_version(version); });
    run_operation([&] { return store_->raise_gc_watermark(5); });
    for (const Version version : {6, 8}) flush_through(version);
    run_operation([&] { return check_version(7); });
    if (store_) EXPECT_FALSE(store_->get_damage());
    store_.reset();
  }

  static constexpr Version kIngestedVersion = 7;
  Version applied_version_ = 0;
  Version flushed_version_ = 0;
};

TEST_P(SingleFaultTest, KeepsEveryRow) {
  int failing_index = 0;
  for (bool has_failed_call = true; has_failed_call && !HasFailure(); ++failing_index) {
    std::filesystem::remove_all(options_.directory);
    applied_version_ = flushed_version_ = 0;
    std::string failed_path;
    {
      const ScopedFileFaults faults(options_.directory, [&, index = 0](const FileCall& call) mutable {
        if (call.function != GetParam().function || index++ != failing_index) return 0;
        failed_path = call.path;
        return GetParam().error_number;
      });
      run_workload();
    }
    has_failed_call = !failed_path.empty();
    Result<void> result = recover_store();
    for (Version version = 5; result && version <= 8; ++version) result = check_version(version);
    EXPECT_TRUE(result) << result.error().message;
    store_.reset();
    if (HasFailure()) ADD_FAILURE() << "after call " << failing_index << " failed for " << failed_path;
  }
  RecordProperty("failed_call_count", failing_index - 1);
  EXPECT_GT(failing_index, 1) << "the workload never calls this function";
}

#define FAULT(function, error_number) \
  Fault { #function, error_number, #error_number }

INSTANTIATE_TEST_SUITE_P(
    FileFunctions, SingleFaultTest,
    testing::Values(FAULT(open, EIO), FAULT(open, EDQUOT), FAULT(openat, EMFILE), FAULT(pread, EIO),
                    FAULT(pread, kInvertBit), FAULT(fread, EIO), FAULT(write, EIO), FAULT(write, ENOSPC),
                    FAULT(fsync, EIO), FAULT(fsync, ENOSPC), FAULT(fdatasync, EIO), FAULT(fdatasync, EDQUOT),
                    FAULT(stat, EIO), FAULT(lstat, EIO), FAULT(statvfs, EIO), FAULT(access, EACCES), FAULT(access, EIO),
                    FAULT(access, EUCLEAN), FAULT(access, ESTALE), FAULT(mkdir, ENOSPC), FAULT(link, EIO),
                    FAULT(link, ENOSPC), FAULT(rename, EIO), FAULT(rename, ENOSPC), FAULT(unlink, EIO),
                    FAULT(remove, EIO), FAULT(unlinkat, EIO), FAULT(opendir, EMFILE), FAULT(readdir, EIO)),
    testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Ingestion, SingleFaultTest,
                         testing::Values(Fault{"pread", EIO, "EIO", true}, Fault{"link", EIO, "EIO", true},
                                         Fault{"link", ENOSPC, "ENOSPC", true}, Fault{"fdatasync", EIO, "EIO", true}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tillerkv
