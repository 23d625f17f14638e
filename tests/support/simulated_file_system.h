#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "tests/support/simulated_scheduler.h"

namespace tillerkv {

// Paths below this directory are in memory: no fault applies, no time passes, and a power loss erases them.
inline constexpr std::string_view kVolatileDirectory = "/dev/shm";

// What a power loss does to unsynced writes and directory operations.
enum class PowerLossMode {
  random,  // One of the following.
  drop_all,
  keep_all,
  keep_prefix,  // In the order of writing; the last write that is kept may be torn.
  keep_subset,  // Any subset of the 512-byte sectors of each write.
};

struct DiskFaults {
  // A write that extends a file, and the creation of a file, fail with out_of_space.
  bool is_full = false;
  // Every operation that is called on a loop blocks until this is cleared.
  bool is_stalled = false;
  // Each makes that many of the next calls fail with io_error. A failed write stores a prefix. After a failed sync,
  // some of the unsynced data stays readable but never becomes durable.
  int write_error_count = 0;
  int sync_error_count = 0;
  int read_error_count = 0;
  // Every read that covers this path and offset fails with io_error.
  std::optional<std::pair<std::string, std::uint64_t>> unreadable_sector;
  // Optional. Called for each read, which fails if it returns true.
  std::function<bool()> should_fail_read;
  // The power fails during the modifying operation after this many: every call then fails until lose_power.
  std::optional<int> operations_until_power_cut;
  DelayDistribution access_latency{.minimum = 5us, .maximum = 100us};
  DelayDistribution sync_latency{.minimum = 100us, .maximum = 600us};
};

// The disk of one machine. On a loop each operation takes simulated time, and a crash may interrupt it.
class SimulatedFileSystem : public FileSystem {
 public:
  // Durable files, by path.
  using Image = std::map<std::string, std::string>;

  explicit SimulatedFileSystem(SimulatedScheduler& scheduler) : random_(scheduler.get_random()) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, bool is_direct) override;
  Result<void> create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> rename_file(const std::string& source_path, const std::string& target_path) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;

  DiskFaults& get_faults() { return faults_; }
  std::int64_t count_open_files() const { return open_file_token_.use_count() - 1; }
  // Blocks the running loop for `latency`, and for as long as the disk is stalled.
  void wait_for_disk(const DelayDistribution& latency);

  // The following require that the machine's process has crashed. Only lose_power changes the volatile directory.
  void lose_power(PowerLossMode mode = PowerLossMode::random);
  void restore_image(const Image& image);
  void erase_disk();

  Image copy_image() const;
  // Inverts one bit of the file, in the cache and on the disk.
  void flip_bit(const std::string& path, std::uint64_t bit_index);

 private:
  struct Inode;
  class SimulatedFile;
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // A creation has no source_path, and a removal no target_path.
  struct DirectoryOperation {
    std::string source_path;
    std::string target_path;
    std::shared_ptr<Inode> inode;

    void apply_to(Entries& entries) const;
  };

  Result<void> begin_operation(const std::string& path, bool is_modifying);
  Result<void> require_directory(const std::string& path) const;
  void record_operation(DirectoryOperation operation);
  void persist_writes(Inode& inode, PowerLossMode mode);

  SimulatedRandom& random_;
  DiskFaults faults_;
  bool is_power_cut_ = false;
  std::shared_ptr<int> open_file_token_ = std::make_shared<int>();  // Each open file holds a copy.
  std::set<std::string> directories_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<DirectoryOperation> unsynced_operations_;
};

}  // namespace tillerkv
