#include "client/subscription/range_loader.h"

#include "client/client_core.h"
#include "protocol/rows.h"
#include "tillerkv/limits.h"

namespace tillerkv::client {
namespace {

// The replies of commits share the connection, and wait behind at most this many replies of 1 MiB.
constexpr std::size_t kMaxReadCount = 16;
// After a server's failure every client reloads at once, and nobody waits for those ranges.
constexpr std::size_t kMaxRecoveryReadCount = 2;
// Doubles with each RangeState::slow_load_count, so that a load ends on a link of any speed.
constexpr Duration kReadTimeout = 5s;
// After a slow load, replies are this small, so that they neither delay other replies nor make the node seem silent.
constexpr std::size_t kSmallReplyBytes = std::size_t{32} << 10;

// Returns the limit that follows `row_limit`, which gave a reply of `reply_bytes`.
std::uint32_t compute_row_limit(std::uint32_t row_limit, std::size_t reply_bytes) {
  const std::size_t limit = row_limit * kSmallReplyBytes / std::max(reply_bytes, kSmallReplyBytes / 2);
  return static_cast<std::uint32_t>(std::clamp<std::size_t>(limit, 1, kSmallReplyBytes));
}

// Returns whether the rows of `reply` ascend inside [begin, end), and its resume key follows them.
bool is_valid_reply(const proto::RangeReply& reply, std::string_view begin, std::string_view end) {
  if (reply.has_resume_key() && (reply.resume_key() < begin || reply.resume_key() > end)) return false;
  if (reply.has_resume_key()) end = reply.resume_key();
  ByteReader rows(reply.rows());
  for (bool is_first = true; !rows.is_at_end(); is_first = false) {
    const std::string_view key = rows.read_string();
    if (rows.read_string().size() > kMaxValueBytes || key.size() > kMaxKeyBytes) return false;
    if ((is_first ? key < begin : key <= begin) || key >= end) return false;
    begin = key;
  }
  return rows.is_valid();
}

// Returns where the scan continues, unless it is complete. A reply that reaches `row_limit` has no resume key.
std::optional<std::string> find_next_key(const proto::RangeReply& reply, std::uint32_t row_limit,
                                         std::string_view end) {
  if (reply.has_resume_key()) return reply.resume_key();
  if (row_limit == 0 || reply.row_count() < row_limit) return std::nullopt;
  std::string_view last_key;
  for (ByteReader rows(reply.rows()); !rows.is_at_end(); rows.read_string()) last_key = rows.read_string();
  std::string next_key = get_successor_key(last_key);
  if (next_key >= end) return std::nullopt;
  return next_key;
}

}  // namespace

RangeLoader::RangeLoader(ClientCore& core, const RangeTable& ranges, Listener& listener)
    : core_(core), ranges_(ranges), listener_(listener), queue_(ranges) {}

bool RangeLoader::has_work() const {
  return reads_.size() < kMaxReadCount && queue_.has_ranges(reads_.size() < kMaxRecoveryReadCount);
}

void RangeLoader::cancel_abandoned_reads() {
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const Read& read = (entry++)->second;
    if (std::ranges::none_of(read.scans, [this](const Scan& scan) { return ranges_.find_range(scan.attempt_id); })) {
      core_.get_dispatcher().cancel_request(read.request_id);
    }
  }
}

void RangeLoader::start_reads() {
  cancel_abandoned_reads();
  while (has_work() && !core_.is_closed()) {
    std::vector<Scan> scans;
    while (scans.size() < kMaxRangesPerRead) {
      const RangeState* range = queue_.pop_range(reads_.size() < kMaxRecoveryReadCount);
      if (!range) break;
      scans.push_back({range->attempt_id, range->bounds.begin, range->slow_load_count > 0 ? 1U : 0U});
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
    RangeState& range = *ranges_.find_range(scan.attempt_id);
    proto::RangeRequest& request = *message.mutable_read_request()->add_ranges();
    request.set_begin(scan.next_key);
    request.set_end(range.bounds.end);
    request.set_limit(scan.row_limit);
    if (version == 0) range.load_time = core_.get_loop().get_time();
    pinned_version = std::max(pinned_version, range.base_version);
    timeout = std::max(timeout, kReadTimeout * (1 << range.slow_load_count));
  }
  core_.add_pin(pinned_version, /*is_urgent=*/false);
  const std::uint64_t number = ++last_read_number_;
  reads_[number].scans = std::move(scans);
  const std::uint64_t request_id = core_.get_dispatcher().submit_request(
      std::move(message), core_.get_loop().get_time() + timeout, [this, pinned_version, number](Response& response) {
        std::vector<Scan> read_scans = std::move(reads_.extract(number).mapped().scans);
        if (core_.is_closed()) return;
        handle_response(read_scans, response);
        core_.remove_pin(pinned_version);
        if (!response.error || response.error->code != ErrorCode::cancelled) listener_.handle_load_reply();
      });
  if (const auto read = reads_.find(number); read != reads_.end()) read->second.request_id = request_id;
}

void RangeLoader::handle_response(std::vector<Scan>& scans, const Response& response) {
  const proto::ReadReply& reply = response.error ? proto::ReadReply::default_instance() : response.reply->read_reply();
  // For a read without a reply, may_have_committed means that a node had received it and had not answered.
  const bool is_refused = response.error && response.error->code != ErrorCode::transaction_too_old &&
                          (response.reply || !response.may_have_committed);
  std::vector<Scan> remaining_scans;
  for (int index = 0; index < std::ssize(scans); ++index) {
    Scan& scan = scans[index];
    RangeState* range = ranges_.find_range(scan.attempt_id);
    if (!range) continue;
    const proto::RangeReply* rows = index < reply.ranges_size() ? &reply.ranges(index) : nullptr;
    if (reply.ranges().empty() || reply.version() < range->base_version ||
        (rows && !is_valid_reply(*rows, scan.next_key, range->bounds.end))) {
      listener_.handle_load_failure(*range, is_refused);
      continue;
    }
    if (rows) {
      range->rows.append_rows(rows->rows());
      std::optional<std::string> next_key = find_next_key(*rows, scan.row_limit, range->bounds.end);
      listener_.handle_loaded_rows(*range, reply.version(), /*is_complete=*/!next_key);
      if (!next_key) continue;
      scan.next_key = std::move(*next_key);
      if (scan.row_limit != 0) scan.row_limit = compute_row_limit(scan.row_limit, rows->rows().size() * scans.size());
    }
    remaining_scans.push_back(std::move(scan));
  }
  send_read(std::move(remaining_scans), reply.version());
}

}  // namespace tillerkv::client
