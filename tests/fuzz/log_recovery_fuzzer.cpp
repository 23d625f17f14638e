// Writes a log, damages its files, and recovers it. Recovery must return only records that were written, and may
// declare the replica verified only if it has them all.
#include <xxhash.h>

#include "common/logging.h"
#include "protocol/topology.h"
#include "table/log/log_recovery.h"
#include "table/log/storage/segment_summary.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/support/simulated_file_system.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kIncarnation = 1;

// Returns the records by index, from index 1.
std::vector<LogRecordPtr> write_log(FuzzedDataProvider& input, FileSystem& disk, const LogOptions& options) {
  Identity identity{"cluster", "a", "a:1", kIncarnation};
  RecoveredLog log = recover_log(disk, identity, options).value();
  proto::Server server;
  server.set_name("a");
  const proto::Topology topology = create_initial_topology({&server, 1}, 1);
  log.state.set_has_lost_state(false);
  std::vector<LogRecordPtr> records;
  for (int count = input.ConsumeIntegralInRange(1, 12); count > 0; --count) {
    const std::uint64_t index = records.size() + 1;
    if (index == 1 || input.ConsumeBool()) {
      log.state.set_promised_epoch(index);
      CHECK(log.storage->save_state(log.state.SerializeAsString()));
    }
    std::string entries;
    std::string mutations;
    append_mutation(mutations, {MutationType::set, "key", std::string(input.ConsumeIntegralInRange(0, 20'000), 'v')});
    append_entry(entries, index, mutations);
    records.push_back(
        LogRecord::create({log.state.promised_epoch(), index, index}, entries, index == 1 ? &topology : nullptr));
    CHECK(log.storage->append_records({&records.back(), 1}, {}));
  }
  CHECK(log.marker.write_content({kIncarnation, log.storage->get_write_count()}));
  return records;
}

void damage_files(FuzzedDataProvider& input, SimulatedFileSystem& disk) {
  SimulatedFileSystem::Image image = disk.copy_image();
  for (int count = input.ConsumeIntegralInRange(0, 6); count > 0 && !image.empty(); --count) {
    const auto file = std::next(image.begin(), input.ConsumeIntegralInRange<int>(0, std::ssize(image) - 1));
    if (input.ConsumeIntegralInRange(0, 7) == 7) {
      image.erase(file);
    } else {
      damage_bytes(input, file->second, kBlockBytes);
    }
  }
  disk.restore_image(image);
}

// Damages a summary behind a valid checksum. The decoder may reject it, but must not invent a record.
void check_summary(FuzzedDataProvider& input, const std::vector<LogRecordPtr>& records) {
  const EncodedFrame frame = encode_frame(records, {}, 0, 1, 1);
  SummaryBuilder builder;
  builder.add_frame(frame.blocks.get_bytes(), records, frame.locations, {});
  std::string body = builder.encode_summary().substr(sizeof(std::uint64_t));
  damage_bytes(input, body, 1);
  std::string bytes;
  append_fixed64(bytes, XXH3_64bits(body.data(), body.size()));
  const SegmentSummary summary = decode_summary(bytes + body).value_or(SegmentSummary());
  for (const LogRecordPtr& record : summary.records) {
    CHECK_EQ(record->get_header().epoch, records.at(record->get_header().index - 1)->get_header().epoch);
  }
}

}  // namespace
}  // namespace tillerkv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tillerkv;
  FuzzedDataProvider input(data, size);
  SimulatedScheduler scheduler;
  SimulatedFileSystem disk(scheduler);
  const LogOptions options{.storage = {.directory = "/log", .segment_bytes = 8 * kBlockBytes},
                           .marker_directory = std::string(kVolatileDirectory)};
  const std::vector<LogRecordPtr> records = write_log(input, disk, options);
  damage_files(input, disk);
  check_summary(input, records);
  // The second recovery must not forget the damage that the first one found.
  for (const std::uint64_t incarnation : {kIncarnation + 1, kIncarnation + 2}) {
    Identity identity{"cluster", "a", "a:1", incarnation};
    const RecoveredLog log = recover_log(disk, identity, options).value();
    const std::uint64_t last_index = log.index.get_last().index;
    CHECK_LE(last_index, records.size());
    CHECK(!log.is_verified ||
          (last_index == records.size() && log.state.promised_epoch() == records.back()->get_header().epoch));
    for (std::uint64_t index = log.index.get_base().index + 1; index <= last_index; ++index) {
      CHECK(log.storage->read_records(index, 1).value().front()->get_bytes() == records[index - 1]->get_bytes());
    }
  }
  return 0;
}
