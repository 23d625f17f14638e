#include "client/subscription/range_loader.h"

#include "client/client_core.h"
#include "protocol/rows.h"

namespace tillerkv::client {
namespace {

// The replies of commits share the connection, and wait behind at most this many replies of 1 MiB.
constexpr std::size_t kMaxReadCount = 16;
// After a server's failure every client reloads at once, and nobody waits for those ranges.
constexpr std::size_t kMaxRecoveryReadCount = 2;
// Doubles with each RangeState::slow_load_count, so that a load ends on a link of any speed.
constexpr Duration kReadTimeout = 5s;

// Returns whether the rows of `reply` ascend inside [begin, end), and its resume key follows them.
bool is_valid_reply(const proto::RangeReply& reply, std::string_view begin, std::string_view end) {
  if (reply.has_resume_key() && (reply.resume_key() < begin || reply.resume_key() > end)) return false;
  if (reply.has_resume_key()) end = reply.resume_key();
  ByteReader rows(reply.rows());
  for (bool is_first = true; !rows.is_at_end(); is_first = false) {
    const std::string_view key = rows.read_string();
    rows.read_string();
    if ((is_first ? key < begin : key <= begin) || key >= end) return false;
    begin = key;
  }
  return rows.is_valid();
}

}  // namespace

RangeLoader::RangeLoader(ClientCore& core, const RangeTable& ranges, Listener& listener)
    : core_(core), ranges_(ranges), listener_(listener), queue_(ranges) {}

bool RangeLoader::has_work() const {
  return read_count_ < kMaxReadCount && queue_.has_ranges(read_count_ < kMaxRecoveryReadCount);
}

void RangeLoader::start_reads() {
  while (has_work() && !core_.is_closed()) {
    std::vector<Scan> scans;
    while (scans.size() < kMaxRangesPerRead) {
      const RangeState* range = queue_.pop_range(read_count_ < kMaxRecoveryReadCount);
      if (!range) break;
      scans.push_back({range->attempt_id, range->bounds.begin});
    }
    send_read(std::move(scans), /*version=*/0);
  }
}

void RangeLoader::send_read(std::vector<Scan> scans, Version version) {
  std::erase_if(scans, [this](const Scan& scan) { return !ranges_.find_range(scan.attempt_id); });
  if (scans.empty()) return;
  proto::Message message;
  message.mutable_read_request()->set_version(version);
  // The version of a first read is unknown until its reply has arrived, and a pin also keeps the later versions.
  Version pinned_version = version;
  Duration timeout = kReadTimeout;
  for (const Scan& scan : scans) {
    const RangeState& range = *ranges_.find_range(scan.attempt_id);
    proto::RangeRequest& request = *message.mutable_read_request()->add_ranges();
    request.set_begin(scan.next_key);
    request.set_end(range.bounds.end);
    pinned_version = std::max(pinned_version, range.base_version);
    timeout = std::max(timeout, kReadTimeout * (1 << range.slow_load_count));
  }
  ++read_count_;
  core_.add_pin(pinned_version, /*is_urgent=*/false);
  core_.get_dispatcher().submit_request(std::move(message), core_.get_loop().get_time() + timeout,
                                        [this, pinned_version, scans = std::move(scans)](Response& response) mutable {
                                          --read_count_;
                                          if (core_.is_closed()) return;
                                          handle_response(scans, response);
                                          core_.remove_pin(pinned_version);
                                          listener_.handle_load_reply();
                                        });
}

void RangeLoader::handle_response(std::vector<Scan>& scans, const Response& response) {
  const proto::ReadReply& reply = response.error ? proto::ReadReply::default_instance() : response.reply->read_reply();
  // For a read without a reply, may_have_committed means that a node had received it and had not answered.
  const bool is_slow = response.error && (response.error->code == ErrorCode::transaction_too_old ||
                                          (!response.reply && response.may_have_committed));
  std::vector<Scan> remaining_scans;
  for (int index = 0; index < std::ssize(scans); ++index) {
    Scan& scan = scans[index];
    RangeState* range = ranges_.find_range(scan.attempt_id);
    if (!range) continue;
    const proto::RangeReply* rows = index < reply.ranges_size() ? &reply.ranges(index) : nullptr;
    if (reply.ranges().empty() || reply.version() < range->base_version ||
        (rows && !is_valid_reply(*rows, scan.next_key, range->bounds.end))) {
      listener_.handle_load_failure(*range, is_slow);
      continue;
    }
    if (rows) {
      range->rows.append_rows(rows->rows());
      listener_.handle_loaded_rows(*range, reply.version(), /*is_complete=*/!rows->has_resume_key());
      if (!rows->has_resume_key()) continue;
      scan.next_key = rows->resume_key();
    }
    remaining_scans.push_back(std::move(scan));
  }
  send_read(std::move(remaining_scans), reply.version());
}

}  // namespace tillerkv::client
