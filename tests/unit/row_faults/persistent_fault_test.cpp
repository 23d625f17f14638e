// Damage, newer formats and full disks.
#include <fstream>
#include <set>

#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

class PersistentFaultTest : public ModelledStoreTest {
 protected:
  PersistentFaultTest() {
    options_.cache_bytes = options_.write_buffer_bytes = std::size_t{1} << 20;
    reopen_store();
  }

  std::set<fs::path> list_files(const std::string& subdirectory, std::string_view extension) const {
    std::set<fs::path> paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/" + subdirectory)) {
      if (entry.path().extension() == extension) paths.insert(entry.path());
    }
    return paths;
  }

  // Writes rows of kLargeValueBytes, with keys from "large/100" on.
  void write_large_rows(Version version, int row_count) {
    std::string mutations;
    for (int index = 0; index < row_count; ++index) {
      append_mutation(mutations, {MutationType::set, fmt::format("large/{}", 100 + index),
                                  make_compressible_value(kLargeValueBytes, 0)});
    }
    write_version(version, mutations);
  }

  // Creates a database of one table with 100 rows, and returns a selector that fails the reads of a sector in row 50.
  FaultSelector create_unreadable_sector() {
    write_large_rows(1, 100);
    require_success(store_->flush_writes());
    store_.reset();
    return [path = *list_files("newest", ".sst").begin()](const FileCall& call) {
      constexpr std::uint64_t kOffset = 50 * kLargeValueBytes + kLargeValueBytes / 2;
      const bool covers_sector = call.offset <= kOffset && kOffset < call.offset + call.size;
      return call.function == "pread" && call.path == path && covers_sector ? EIO : 0;
    };
  }

  Result<void> read_key(std::string_view key, Version version) {
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), key);
    proto::ReadReply reply;
    return store_->read_rows(request, version, reply);
  }

  // Returns the table that holds most rows.
  fs::path find_largest_table() const {
    return std::ranges::max(list_files("newest", ".sst"), {}, [](const fs::path& path) { return fs::file_size(path); });
  }

  // An obsolete manifest may still exist.
  fs::path find_current_manifest() const {
    std::string name;
    std::ifstream(options_.directory + "/newest/CURRENT") >> name;
    return options_.directory + "/newest/" + name;
  }

  // Removes the files of the database whose names start with `prefix`.
  void remove_files(std::string_view prefix) const {
    for (const fs::path& path : list_files("newest", "")) {
      if (path.filename().string().starts_with(prefix)) fs::remove(path);
    }
  }

  Result<void> scan_large_rows(Version version, proto::ReadReply& reply, const KeyRange& range = {"large/", "large0"},
                               bool is_reverse = false) {
    proto::ReadRequest request;
    proto::RangeRequest& range_request = *request.add_ranges();
    range_request.set_begin(range.begin);
    range_request.set_end(range.end);
    range_request.set_is_reverse(is_reverse);
    return store_->read_rows(request, version, reply);
  }

  static ErrorCode get_code(const Result<void>& result) { return result ? ErrorCode{} : result.error().code; }

  static constexpr std::size_t kLargeValueBytes = 200'000;
};

TEST_F(PersistentFaultTest, ReportsUnreadableSectorAndServesOtherRows) {
  {
    const ScopedFileFaults faults(options_.directory, create_unreadable_sector());
    reopen_store();
    EXPECT_EQ(get_code(read_key("large/150", 1)), ErrorCode::corruption);
    EXPECT_TRUE(store_->get_damage());
    EXPECT_TRUE(read_key("large/120", 1));
    write_version(2, pack_mutations({{MutationType::set, "new", "value"}}));
    EXPECT_TRUE(store_->flush_writes());
  }
  EXPECT_TRUE(wait_until([&] { return !store_->get_damage(); }));
}

TEST_F(PersistentFaultTest, ReportsUnreadableSectorThatOnlyCompactionsReadAndKeepsFlushing) {
  const ScopedFileFaults faults(options_.directory, create_unreadable_sector());
  reopen_store();
  write_version(2, pack_mutations({{MutationType::clear_range, "large/100", "large/145"}}));
  require_success(store_->flush_writes());
  ASSERT_TRUE(wait_until([&] { return store_->get_damage().has_value(); }));
  write_version(3, pack_mutations({{MutationType::clear, "large/150"}, {MutationType::set, "new", "value"}}));
  EXPECT_TRUE(store_->flush_writes());
  EXPECT_TRUE(read_key("large/160", 3));
}

// As on ext4, a write of a part of the unreadable block fails too, and a write of all of it ends the fault.
TEST_F(PersistentFaultTest, RestoresTailWithUnreadableLastBlock) {
  constexpr std::uint64_t kBlockBytes = 4096;
  write_large_rows(1, 3);
  require_success(store_->flush_writes());
  store_.reset();
  fs::remove_all(options_.directory + "/history");
  const fs::path path = find_largest_table();
  ASSERT_NE(fs::file_size(path) % kBlockBytes, 0);
  const std::uint64_t offset = fs::file_size(path) / kBlockBytes * kBlockBytes;
  bool is_repaired = false;
  const ScopedFileFaults faults(options_.directory, [&](const FileCall& call) {
    if (call.path != path || call.offset + call.size <= offset) return 0;
    is_repaired |=
        call.function == "pwrite" && call.offset <= offset && call.offset + call.size >= offset + kBlockBytes;
    return is_repaired ? 0 : EIO;
  });
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(read_key("large/102", 1));
  EXPECT_FALSE(store_->get_damage());
}

TEST_F(PersistentFaultTest, ReportsDamagedInodeOfTableAsCorruption) {
  write_large_rows(1, 3);
  require_success(store_->flush_writes());
  store_.reset();
  fs::remove_all(options_.directory + "/history");
  const fs::path path = find_largest_table();
  for (const int error_number : {EBADMSG, EUCLEAN}) {
    const ScopedFileFaults faults(options_.directory,
                                  [&](const FileCall& call) { return call.path == path ? error_number : 0; });
    EXPECT_EQ(get_code(open_store()), ErrorCode::corruption);
  }
}

TEST_F(PersistentFaultTest, DiskThatFailsEveryReadIsNotDamage) {
  write_large_rows(1, 100);
  require_success(store_->flush_writes());
  reopen_store();
  const ScopedFileFaults faults(options_.directory,
                                [](const FileCall& call) { return call.function == "pread" ? EIO : 0; });
  EXPECT_EQ(get_code(read_key("large/150", 1)), ErrorCode::io_error);
  EXPECT_FALSE(store_->get_damage());
  EXPECT_EQ(get_code(open_store()), ErrorCode::io_error);
}

TEST_F(PersistentFaultTest, DamagedHistoryCostsOnlyOldVersions) {
  for (const char* const name : {"1-1.versions", "0-0.checkpoint/CURRENT"}) {
    store_.reset();
    fs::remove_all(options_.directory);
    reopen_store();
    require_success(apply_version(1));
    flush_versions(2, 3);
    store_.reset();
    const fs::path path = options_.directory + "/history/" + name;
    ASSERT_TRUE(fs::exists(path));
    std::fstream(path) << "damage";
    reopen_store();
    EXPECT_EQ(get_code(check_version(1)), ErrorCode::transaction_too_old) << name;
    EXPECT_FALSE(store_->get_damage());
    EXPECT_TRUE(check_version(3));
    flush_versions(4, 5);
    EXPECT_TRUE(check_version(4));
  }
}

TEST_F(PersistentFaultTest, ReturnsRowsBeforeDamage) {
  const ScopedFileFaults faults(options_.directory, create_unreadable_sector());
  for (const bool is_reverse : {false, true}) {
    reopen_store();
    KeyRange range{"large/148", "large/153"};
    proto::ReadReply reply;
    ASSERT_TRUE(scan_large_rows(1, reply, range, is_reverse));
    // A reverse iterator reads one row ahead.
    EXPECT_EQ(reply.ranges(0).row_count(), is_reverse ? 1 : 2);
    EXPECT_EQ(reply.ranges(0).resume_key(), is_reverse ? "large/152" : get_successor_key("large/149"));
    EXPECT_TRUE(store_->get_damage());
    (is_reverse ? range.end : range.begin) = reply.ranges(0).resume_key();
    // The next reply reaches the damaged row itself.
    ASSERT_TRUE(scan_large_rows(1, reply, range, is_reverse));
    EXPECT_EQ(reply.ranges(0).row_count(), is_reverse ? 1 : 0);
    EXPECT_EQ(reply.ranges(0).resume_key(), is_reverse ? get_successor_key("large/150") : "large/150");
    (is_reverse ? range.end : range.begin) = reply.ranges(0).resume_key();
    EXPECT_EQ(get_code(scan_large_rows(1, reply, range, is_reverse)), ErrorCode::corruption);
  }

  proto::ReadRequest request;
  for (const char* key : {"large/149", "large/150", "large/151"}) append_string(*request.mutable_keys(), key);
  request.add_ranges()->set_end("z");
  proto::ReadReply reply;
  ASSERT_TRUE(store_->read_rows(request, 1, reply));
  std::string expected_values;
  append_optional_value(expected_values, make_compressible_value(kLargeValueBytes, 0));
  EXPECT_TRUE(reply.values() == expected_values);
  EXPECT_TRUE(reply.ranges(0).has_resume_key() && reply.ranges(0).resume_key().empty());
}

// A scan first attempts to load its range into the cache, in ascending order.
TEST_F(PersistentFaultTest, ReverseScanReturnsRowsAboveDamagedStartOfRange) {
  const ScopedFileFaults faults(options_.directory, create_unreadable_sector());
  reopen_store();
  proto::ReadReply reply;
  ASSERT_TRUE(scan_large_rows(1, reply, {"large/150", "large0"}, /*is_reverse=*/true));
  EXPECT_EQ(ByteReader(reply.ranges(0).rows()).read_string(), "large/199");
}

// The history shares the table by a hard link.
TEST_F(PersistentFaultTest, ReportsDamageOfCachedRowsThatOldReadFinds) {
  std::string mutations;
  for (int index = 1000; index < 3000; ++index) {
    append_mutation(mutations, {MutationType::set, fmt::format("large/{}", index), make_compressible_value(50, index)});
  }
  write_version(1, mutations);
  flush_versions(2, 2);
  // The second flush ends the reads of the first buffer.
  flush_versions(3, 3);
  const fs::path path = find_largest_table();
  std::fstream(path).seekp(static_cast<std::streamoff>(fs::file_size(path) / 2)) << "damage";
  proto::ReadReply reply;
  std::ignore = scan_large_rows(1, reply);
  EXPECT_TRUE(store_->get_damage());
  EXPECT_EQ(store_->get_gc_watermark(), 0);
  // The damage is checked again after 5 s.
  std::this_thread::sleep_for(7s);
  EXPECT_TRUE(store_->get_damage());
}

TEST_F(PersistentFaultTest, KeepsHistoryThroughRepeatedReadErrors) {
  write_version(1, pack_mutations({{MutationType::set, "zone", "value"}}));
  require_success(apply_version(1));
  flush_versions(2, 3);
  reopen_store();
  {
    const ScopedFileFaults faults(options_.directory, [](const FileCall& call) {
      return call.function == "pread" && call.path.ends_with(".versions") ? EIO : 0;
    });
    EXPECT_EQ(get_code(check_version(1)), ErrorCode::corruption);
    // This value needs no history. The range must not pass for an empty one.
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), "zone");
    request.add_ranges()->set_end("z");
    proto::ReadReply reply;
    ASSERT_TRUE(store_->read_rows(request, 1, reply));
    EXPECT_TRUE(reply.ranges(0).has_resume_key());
  }
  EXPECT_FALSE(store_->get_damage());
  EXPECT_TRUE(check_version(1));
}

TEST_F(PersistentFaultTest, RecoversEveryFlushWithoutManifestOrCurrentFile) {
  const std::vector<std::function<void(const fs::path&)>> faults = {
      [](const fs::path& path) { fs::remove(path); }, [](const fs::path& path) { fs::resize_file(path, 0); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) / 2); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) - 1); },
      [](const fs::path& path) { std::fstream(path).seekp(10) << "99"; }};
  Version version = 0;
  for (const auto& damage_file : faults) {
    for (const bool is_manifest : {false, true}) {
      flush_versions(version + 1, version + 2);
      version += 2;
      store_.reset();
      damage_file(is_manifest ? find_current_manifest() : fs::path(options_.directory) / "newest/CURRENT");
      ASSERT_TRUE(open_store()) << "version " << version;
      ASSERT_EQ(get_durable_version(), version);
      for (const Version read_version : {Version{1}, version}) EXPECT_TRUE(check_version(read_version));
    }
  }
}

// A power loss keeps the new size of the files, and only the first part of the appended bytes.
TEST_F(PersistentFaultTest, DiscardsTornAppendToManifestAndMirror) {
  // A header that declares a whole record of 100 bytes.
  const std::string record = std::string("csum\x64\x00\x01", 7) + std::string(100, 'r');
  Version version = 0;
  for (const std::size_t kept_bytes : {0, 3, 5, 7, 50}) {
    ++version;
    flush_versions(version, version);
    store_.reset();
    for (const fs::path& path : list_files("newest", "")) {
      if (!path.string().contains("/MANIFEST-") && !path.string().contains("/MIRROR-")) continue;
      const std::uintmax_t size = fs::file_size(path);
      std::ofstream(path, std::ios::app) << record.substr(0, kept_bytes);
      fs::resize_file(path, size + record.size());
    }
    ASSERT_TRUE(open_store()) << "kept_bytes=" << kept_bytes;
    ASSERT_EQ(get_durable_version(), version);
    EXPECT_TRUE(check_version(version));
  }
}

// An earlier release did not sync the sequence file.
TEST_F(PersistentFaultTest, ReadErrorsNeverDiscardFlushAboveSequenceFile) {
  const fs::path sequence_path = options_.directory + "/newest/SEQUENCE";
  for (const Version version : {1, 2}) {
    if (version == 2) fs::copy_file(sequence_path, directory_ + "/SEQUENCE");
    write_version(version, pack_mutations({{MutationType::set, make_key(version), "value"}}));
    require_success(store_->flush_writes());
  }
  store_.reset();
  fs::rename(directory_ + "/SEQUENCE", sequence_path);
  const std::string table_name = list_files("newest", ".sst").rbegin()->filename();
  fs::copy(options_.directory, directory_ + "/image", fs::copy_options::recursive);
  for (const std::string_view name : {table_name.c_str(), "/MANIFEST-", "/M", ""}) {
    for (int error_count = 1; error_count <= 12; ++error_count) {
      store_.reset();
      fs::remove_all(options_.directory);
      fs::copy(directory_ + "/image", options_.directory, fs::copy_options::recursive);
      {
        const ScopedFileFaults faults(options_.directory, [&, count = 0](const FileCall& call) mutable {
          return call.function.ends_with("read") && call.path.contains(name) && ++count <= error_count ? EIO : 0;
        });
        std::ignore = open_store();
      }
      reopen_store();
      ASSERT_EQ(get_durable_version(), 2) << "name=" << name << " error_count=" << error_count;
      ASSERT_EQ(read_value(*store_, make_key(2), 2), "value");
    }
  }
}

TEST_F(PersistentFaultTest, ReportsNothingDurableBeforeSequenceFileIsSynced) {
  flush_versions(1, 1);
  {
    const ScopedFileFaults faults(options_.directory, [](const FileCall& call) {
      return call.function.ends_with("sync") && call.path.ends_with("/SEQUENCE") ? EIO : 0;
    });
    require_success(apply_version(2));
    EXPECT_EQ(get_code(store_->flush_writes()), ErrorCode::io_error);
    EXPECT_EQ(get_durable_version(), 1);
    EXPECT_FALSE(open_store());
  }
  reopen_store();
  EXPECT_TRUE(check_version(2));
}

TEST_F(PersistentFaultTest, OpensFromIntactMirrorWithoutSequenceFile) {
  flush_versions(1, 2);
  store_.reset();
  remove_files("SEQUENCE");
  std::fstream(find_current_manifest()).seekp(-6, std::ios::end) << "damage";
  ASSERT_TRUE(open_store());
  EXPECT_EQ(get_durable_version(), 2);
  EXPECT_TRUE(check_version(2));
}

TEST_F(PersistentFaultTest, KeepsTablesWhenEndOfManifestIsLost) {
  flush_versions(1, 1);
  const fs::path path = find_current_manifest();
  const std::uintmax_t earlier_size = fs::file_size(path);
  flush_versions(2, 2);
  store_.reset();
  remove_files("MIRROR-");
  const std::uintmax_t size = fs::file_size(path);
  // The store could otherwise ingest the second flush again. This link to its table also outlasts a compaction.
  const fs::path table_path = options_.directory + "/history/2-2.rows";
  fs::resize_file(table_path, fs::file_size(table_path) + 1);
  const std::set<fs::path> table_paths = list_files("newest", ".sst");
  fs::copy_file(path, directory_ + "/MANIFEST");
  for (const std::uintmax_t intact_size : {earlier_size, earlier_size + 9}) {
    // The second size replaces the end with zeros.
    for (const std::uintmax_t damaged_size : {intact_size, size}) {
      fs::resize_file(path, intact_size);
      fs::resize_file(path, damaged_size);
      ASSERT_EQ(get_code(open_store()), ErrorCode::corruption) << intact_size << " of " << damaged_size << " bytes";
      ASSERT_EQ(list_files("newest", ".sst"), table_paths);
      fs::copy_file(directory_ + "/MANIFEST", path, fs::copy_options::overwrite_existing);
    }
  }
  fs::resize_file(table_path, fs::file_size(table_path) - 1);
  reopen_store();
  EXPECT_TRUE(check_version(2));
}

TEST_F(PersistentFaultTest, OpensWithTruncatedManifestAndMirror) {
  flush_versions(1, 1);
  const std::uintmax_t earlier_size = fs::file_size(find_current_manifest());
  flush_versions(2, 2);
  store_.reset();
  for (const fs::path& path : list_files("newest", "")) {
    if (path.string().contains("/MANIFEST-") || path.string().contains("/MIRROR-")) fs::resize_file(path, earlier_size);
  }
  ASSERT_TRUE(open_store());
  EXPECT_EQ(get_durable_version(), 2);
  EXPECT_TRUE(check_version(2));
}

TEST_F(PersistentFaultTest, OpensWithDamagedSequenceFile) {
  flush_versions(1, 2);
  store_.reset();
  std::fstream(options_.directory + "/newest/SEQUENCE").seekp(10) << "damage";
  reopen_store();
  EXPECT_TRUE(check_version(2));
}

// A write of less than a page also fails, because the kernel first reads that page.
FaultSelector create_unreadable_sequence_file() {
  return [is_deleted = false](const FileCall& call) mutable {
    if (!call.path.ends_with("/newest/SEQUENCE")) return 0;
    is_deleted |= call.function == "remove";
    return !is_deleted && (call.function.ends_with("read") || call.function.ends_with("write")) ? EIO : 0;
  };
}

TEST_F(PersistentFaultTest, ReplacesUnreadableSequenceFileOnlyIfManifestEqualsMirror) {
  flush_versions(1, 1);
  const fs::path path = find_current_manifest();
  const std::uintmax_t earlier_size = fs::file_size(path);
  flush_versions(2, 2);
  store_.reset();
  const ScopedFileFaults faults(options_.directory, create_unreadable_sequence_file());
  fs::copy_file(path, directory_ + "/MANIFEST");
  fs::resize_file(path, earlier_size);
  EXPECT_EQ(get_code(open_store()), ErrorCode::corruption);
  fs::rename(directory_ + "/MANIFEST", path);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(get_durable_version(), 2);
  flush_versions(3, 3);
  EXPECT_TRUE(check_version(3));
}

// Release 7d41fee wrote no mirror.
TEST_F(PersistentFaultTest, ReplacesUnreadableSequenceFileWithoutMirrorIfManifestHasEveryFlush) {
  flush_versions(1, 1);
  const fs::path path = find_current_manifest();
  const std::uintmax_t earlier_size = fs::file_size(path);
  flush_versions(2, 2);
  store_.reset();
  remove_files("MIRROR-");
  std::ofstream(options_.directory + "/newest/000099.sst") << "output of an interrupted compaction";
  const ScopedFileFaults faults(options_.directory, create_unreadable_sequence_file());
  fs::copy_file(path, directory_ + "/MANIFEST");
  fs::resize_file(path, earlier_size);
  EXPECT_EQ(get_code(open_store()), ErrorCode::corruption);
  fs::rename(directory_ + "/MANIFEST", path);
  ASSERT_TRUE(open_store());
  EXPECT_EQ(get_durable_version(), 2);
  flush_versions(3, 3);
  EXPECT_TRUE(check_version(3));
}

// Without the sequence file, no manifest is known to be complete.
TEST_F(PersistentFaultTest, KeepsTablesWhenCurrentFileIsMissing) {
  flush_versions(1, 2);
  store_.reset();
  remove_files("SEQUENCE");
  const fs::path path = options_.directory + "/newest/CURRENT";
  fs::rename(path, directory_ + "/CURRENT");
  EXPECT_EQ(get_code(open_store()), ErrorCode::corruption);
  fs::rename(directory_ + "/CURRENT", path);
  reopen_store();
  EXPECT_TRUE(check_version(2));
}

TEST_F(PersistentFaultTest, WritesTableFormatVersion5AndRefusesNewerOneWithoutDamage) {
  flush_versions(1, 1);
  store_.reset();
  const fs::path path = *list_files("newest", ".sst").begin();
  // The store would otherwise repair the footer.
  remove_files("TAIL-");
  // The footer ends with the format version and an 8-byte magic number.
  const auto offset = static_cast<std::streamoff>(fs::file_size(path) - 12);
  ASSERT_EQ(std::fstream(path).seekg(offset).get(), 5);
  fs::copy_file(path, directory_ + "/table");
  for (const char format_version : {'\6', '\7', '\15'}) {
    std::fstream(path).seekp(offset).put(format_version);
    EXPECT_EQ(get_code(open_store()), ErrorCode::corruption);
  }
  // From version 6 on, the 40 bytes before the format version start with a second magic number.
  std::fstream(path).seekp(offset - 40).write("\x3e\x00\x7a\x00", 4);
  EXPECT_EQ(get_code(open_store()), ErrorCode::invalid_argument);
  fs::copy_file(directory_ + "/table", path, fs::copy_options::overwrite_existing);
  reopen_store();
  EXPECT_TRUE(check_version(1));
}

TEST_F(PersistentFaultTest, QuotaAndExhaustedInodesKeepReadsWorkingUntilFlushesResume) {
  const std::vector<FaultSelector> selectors = {
      [](const FileCall& call) { return call.function == "write" ? EDQUOT : 0; },
      [](const FileCall& call) { return call.is_creation && !call.path.ends_with("/LOCK") ? ENOSPC : 0; }};
  Version version = 0;
  for (const FaultSelector& selector : selectors) {
    ++version;
    flush_versions(version, version);
    {
      const ScopedFileFaults faults(options_.directory, [&](const FileCall& call) {
        // A failed write of the manifest, by a compaction, would require reopening the store.
        return call.path.contains("/MANIFEST-") || call.path.contains("/MIRROR-") ? 0 : selector(call);
      });
      require_success(apply_version(++version));
      for (int attempt = 0; attempt < 10; ++attempt) {
        EXPECT_EQ(get_code(store_->flush_writes()), ErrorCode::out_of_space);
        EXPECT_TRUE(check_version(version));
        std::this_thread::sleep_for(20ms);
      }
    }
    ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
    EXPECT_EQ(get_durable_version(), version);
  }
  reopen_store();
  for (Version old_version = 1; old_version <= version; ++old_version) EXPECT_TRUE(check_version(old_version));
}

TEST_F(PersistentFaultTest, FlushesResumeDuringCompactionOfDeletion) {
  write_large_rows(1, 100);
  require_success(store_->flush_writes());
  std::atomic<bool> is_full = false;
  std::atomic<bool> is_compaction_blocked = false;
  const ScopedFileFaults faults(options_.directory, [&](const FileCall& call) {
    if (call.function != "write") return 0;
    if (!call.path.ends_with(".sst")) return is_full && call.path.contains("/history/") ? ENOSPC : 0;
    is_compaction_blocked = true;
    return kBlockCall;
  });
  write_version(2, pack_mutations({{MutationType::clear_range, "large/", "large/140"}}));
  require_success(store_->flush_writes());
  ASSERT_TRUE(wait_until([&] { return is_compaction_blocked.load(); }));
  is_full = true;
  write_version(3, pack_mutations({{MutationType::set, "new", "value"}}));
  ASSERT_EQ(get_code(store_->flush_writes()), ErrorCode::out_of_space);
  is_full = false;
  EXPECT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
}

TEST_F(PersistentFaultTest, FullDiskFlushesOnlyDeletionsIntoTheReserve) {
  write_large_rows(1, 100);
  require_success(store_->flush_writes());
  // A reserve that grew with the buffer shrinks to four files after the flush. That removal must not end the fault.
  ASSERT_TRUE(wait_until(
      [&] { return fs::exists(options_.directory + "/reserve/1") && !fs::exists(options_.directory + "/reserve/4"); }));
  const ScopedFileFaults faults(options_.directory, [is_full = true](const FileCall& call) mutable {
    if (call.function == "remove" && call.path.contains("/reserve/")) is_full = false;
    return is_full && call.function == "write" ? ENOSPC : 0;
  });
  write_version(2, pack_mutations({{MutationType::set, "new", "value"}, {MutationType::clear, "absent"}}));
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_EQ(get_code(store_->flush_writes()), ErrorCode::out_of_space);
    std::this_thread::sleep_for(20ms);
  }
  write_version(3, pack_mutations({{MutationType::clear_range, "large/", "large0"}}));
  ASSERT_TRUE(wait_until([&] { return store_->flush_writes().has_value(); }));
  require_success(store_->raise_gc_watermark(3));
  EXPECT_TRUE(wait_until([&] { return store_->get_statistics().disk_bytes < kLargeValueBytes; }));
  EXPECT_EQ(read_value(*store_, "new", 3), "value");
}

}  // namespace
}  // namespace tillerkv
