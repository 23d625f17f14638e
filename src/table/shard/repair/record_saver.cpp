#include "table/shard/repair/record_saver.h"

#include "common/logging.h"
#include "table/shard/available_ranges.h"

namespace tillerkv {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{8} << 20;

}  // namespace

RecordSaver::RecordSaver(EventLoop& loop, const ReplicaDiscovery& directory, RowStore& store, std::uint64_t last_index,
                         const TopologyPtr& topology, Duration write_interval)
    : loop_(loop),
      directory_(directory),
      store_(store),
      last_index_(last_index),
      write_interval_(write_interval),
      write_timer_(loop.create_timer([this] { write_buffer(); })) {
  follow_log(topology);
}

void RecordSaver::follow_log(const TopologyPtr& topology) {
  topology_ = topology;
  LogFollower::Options options{.next_index = last_index_ + 1, .server_name = directory_.get_identity().name};
  if (topology) options.filter = get_assigned_ranges(*topology, options.server_name);
  follower_ = std::make_unique<LogFollower>(
      loop_, directory_, std::move(options),
      LogFollower::Handlers{
          .handle_gap = [this](const proto::LogBase& /*base*/) { follower_.reset(); },
          .handle_records = [this](std::span<const LogRecordPtr> records) { handle_records(records); }});
}

void RecordSaver::handle_records(std::span<const LogRecordPtr> records) {
  if (!write_timer_->is_pending()) write_timer_->start(write_interval_);
  for (const LogRecordPtr& record : records) {
    append_string(buffer_, record->get_bytes());
    last_index_ = record->get_header().index;
    // The remaining records were filtered for the old assignment.
    if (record->changes_topology()) return follow_log(record->apply_topology(topology_).value_or(nullptr));
  }
  if (buffer_.size() >= kBufferBytes) write_buffer();
}

void RecordSaver::write_buffer() {
  if (buffer_.empty()) return;
  if (const Result<void> result = store_.save_records(last_index_, std::exchange(buffer_, {})); !result) {
    LOG_WARNING("cannot save the log through index {} with the damaged rows: {}", last_index_, result.error().message);
    last_index_ = store_.get_saved_index();
    follower_.reset();
  }
}

Result<std::vector<LogRecordPtr>> load_saved_records(const RowStore& store, std::uint64_t next_index) {
  const Result<std::string> content = store.read_saved_records(next_index);
  if (!content && content.error().code != ErrorCode::corruption) return std::unexpected(content.error());
  const std::string bytes = content.value_or("");
  std::vector<LogRecordPtr> records;
  for (ByteReader reader(bytes); !reader.is_at_end();) {
    Result<LogRecordPtr> record = LogRecord::parse(std::string(reader.read_string()));
    if (!record) break;
    if ((*record)->get_header().index == next_index + records.size()) records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace tillerkv
