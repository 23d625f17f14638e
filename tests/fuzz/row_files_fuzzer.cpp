// Damages the files of a row store with history. Every read must return the right rows or an error, and an error
// other than transaction_too_old must be `corruption`, which makes the replica rebuild the store.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "common/logging.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "table/rows/rocks_row_store.h"
#include "tests/fuzz/fuzz_input.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, std::string>;

constexpr Version kLastVersion = 6;
constexpr std::size_t kSectorBytes = 512;

const fs::path& get_directory() {
  static const fs::path directory = fs::temp_directory_path() / fmt::format("tillerkv-row-files-{}", getpid());
  return directory;
}

Result<std::unique_ptr<RowStore>> open_store() {
  return make_rocks_row_store_factory({get_directory(), 1 << 20, 1 << 20})(/*should_erase=*/false);
}

// Each version replaces the only row. The metadata is the version.
Files create_files() {
  auto store = open_store().value();
  for (Version version = 1; version <= kLastVersion; ++version) {
    const std::string text = std::to_string(version);
    std::string mutations;
    append_mutation(mutations, {MutationType::clear_range, "", "z"});
    append_mutation(mutations, {MutationType::set, text, text});
    const VersionedMutations entry{version, mutations};
    CHECK(store->write_mutations({&entry, 1}, text));
    if (version % 2 == 0) CHECK(store->flush_writes());
  }
  store.reset();
  Files files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_directory())) {
    if (!entry.is_regular_file()) continue;
    std::ifstream stream(entry.path());
    files[entry.path()].assign(std::istreambuf_iterator<char>(stream), {});
  }
  fs::remove_all(get_directory());
  return files;
}

Result<void> check_rows(bool has_sequence_file) {
  const auto store = open_store();
  RETURN_IF_ERROR(store);
  const Version last_version = std::stoull("0" + (*store)->get_durable_metadata());
  // Without that file a store may open in an earlier state; the replica then applies the log from there.
  if (has_sequence_file) CHECK_EQ(last_version, kLastVersion);
  for (Version version = 1; version <= last_version; ++version) {
    proto::ReadRequest request;
    request.add_ranges()->set_end("z");
    proto::ReadReply reply;
    const Result<void> result = (*store)->read_rows(request, version, reply);
    if (!result && result.error().code == ErrorCode::transaction_too_old) continue;
    RETURN_IF_ERROR(result);
    std::string expected_rows;
    append_row(expected_rows, std::to_string(version), std::to_string(version));
    CHECK_EQ(reply.ranges(0).rows(), expected_rows);
  }
  return {};
}

}  // namespace
}  // namespace tillerkv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tillerkv;
  static const Files original_files = create_files();
  Files files = original_files;
  FuzzedDataProvider input(data, size);
  for (int count = input.ConsumeIntegralInRange(1, 3); count > 0; --count) {
    const auto file = std::next(files.begin(), input.ConsumeIntegralInRange<int>(0, std::ssize(files) - 1));
    if (input.ConsumeIntegralInRange(0, 7) == 7) {
      files.erase(file);
    } else {
      damage_bytes(input, file->second, kSectorBytes);
    }
  }
  for (const auto& [path, bytes] : files) {
    fs::create_directories(path.parent_path());
    std::ofstream(path) << bytes;
  }
  const fs::path sequence_path = get_directory() / "newest/SEQUENCE";
  const Result<void> result = check_rows(files[sequence_path] == original_files.at(sequence_path));
  fs::remove_all(get_directory());
  if (!result && result.error().code != ErrorCode::corruption) fail_check(__FILE__, __LINE__, result.error().message);
  return 0;
}
