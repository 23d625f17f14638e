#include "table/log/log_page_server.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 3s;
// Bounds the messages of a consumer that keeps up, and the bytes of one that catches up to 500 MB/s.
constexpr Duration kRoundInterval = 2ms;
// The cursor of an idle range advances at this interval.
constexpr Duration kEmptyPageDelay = 100ms;
// A cursor is old if a later version was committed more than one to two of these ago.
constexpr Duration kRecentInterval = 1s;
// Limits the pages that one chunk may fill, and those that a channel has not sent.
constexpr std::size_t kMaxBufferedBytes = std::size_t{32} << 20;
// Clients parse the pages, and are deployed independently of the cluster version.
constexpr ClusterVersion kPageRecordFormat = 3;

// Returns `record` with `entries`, and of its topology only the job that it publishes.
std::string encode_page_record(const LogRecord& record, std::string_view entries) {
  RecordHeader header = record.get_header();
  header.cluster_version = kPageRecordFormat;
  const proto::ImportJob* job = record.find_publication();
  if (!job) return LogRecord::create(header, entries, nullptr)->get_bytes();
  proto::Topology topology;
  *topology.add_imports() = *job;
  return LogRecord::create_difference(header, proto::Topology(), topology, entries)->get_bytes();
}

}  // namespace

LogPageServer::LogPageServer(Host& host, EventLoop& log_loop, const Identity& identity, ChunkLoader load_chunk)
    : log_loop_(log_loop),
      load_chunk_(std::move(load_chunk)),
      loop_(host.create_loop("log-feed")),
      round_timer_(loop_.create_timer([this] { start_round(); })),
      reply_timer_(loop_.create_timer([this] { send_finished_pages(); })),
      channels_(host, loop_, Service::feed, identity, kIdleTimeout, Role::server,
                {.handle_message = [this](ChannelId id, Channel& /*channel*/, proto::Message& message) {
                  return handle_message(id, message);
                }}) {}

void LogPageServer::notify_commit() {
  if (std::exchange(needs_commit_notification_, false)) loop_.post([this] { schedule_round(); });
}

Result<void> LogPageServer::handle_message(ChannelId id, const proto::Message& message) {
  const proto::LogPageRequest& query = message.log_page_request();
  if (!message.has_log_page_request() || query.range().begin() > query.range().end()) return reject_message(message);
  Request request{.channel_id = id,
                  .filter = {.ranges = std::vector{KeyRange{query.range().begin(), query.range().end()}},
                             .keeps_commit_metadata = true},
                  .until_version = query.until_version(),
                  .reply_time = loop_.get_time() + kEmptyPageDelay};
  request.reply.set_id(query.id());
  request.reply.set_version(query.after_version());
  request.request_class = classify_request(request);
  requests_.push_back(std::move(request));
  schedule_round();
  return {};
}

void LogPageServer::schedule_round() {
  needs_round_ = true;
  if (is_in_round_ || round_timer_->is_pending() || requests_.empty()) return;
  round_timer_->start(std::max(Duration::zero(), next_round_time_ - loop_.get_time()));
}

void LogPageServer::start_round() {
  is_in_round_ = true;
  needs_round_ = false;
  next_round_time_ = loop_.get_time() + kRoundInterval;
  step_index_ = 0;
  for (Request& request : requests_) {
    request.request_class = classify_request(request);
    request.is_due = true;
  }
  load_next_chunk();
}

LogPageServer::RequestClass LogPageServer::classify_request(const Request& request) const {
  if (request.filter.ranges->front().end > kSystemKeyBegin) return RequestClass::system;
  return request.reply.version() >= recent_version_ ? RequestClass::recent : RequestClass::old;
}

std::optional<Version> LogPageServer::select_cursor(const Step& step) const {
  std::optional<Version> cursor;
  for (const Request& request : requests_) {
    if (!request.is_due || request.request_class != step.request_class) continue;
    const Channel* channel = channels_.find_channel(request.channel_id);
    if (channel && channel->get_queued_bytes() > kMaxBufferedBytes) continue;
    cursor = std::min(cursor.value_or(UINT64_MAX), request.reply.version());
    if (!step.selects_lowest_cursor) break;
  }
  return cursor;
}

void LogPageServer::load_next_chunk() {
  while (step_index_ < kRoundSteps.size()) {
    const Step step = kRoundSteps[step_index_++];
    const std::optional<Version> cursor = select_cursor(step);
    if (!cursor) continue;
    return log_loop_.post([this, step, version = *cursor] {
      needs_commit_notification_ = true;
      load_chunk_(version, [this, step, version](Chunk chunk) {
        loop_.post(
            [this, step, version, chunk = std::move(chunk)] { handle_chunk(step.request_class, version, chunk); });
      });
    });
  }
  // The rest of the interval serves the requests that are still due. Waiting would limit the loads of each class.
  const auto has_due_request = [this](const Step& step) { return select_cursor(step).has_value(); };
  if (loop_.get_time() < next_round_time_ && std::ranges::any_of(kRoundSteps, has_due_request)) {
    step_index_ = 0;
    return load_next_chunk();
  }
  is_in_round_ = false;
  if (needs_round_ || std::ranges::any_of(requests_, &Request::is_due)) schedule_round();
}

void LogPageServer::handle_chunk(RequestClass request_class, Version after_version, const Chunk& chunk) {
  if (loop_.get_time() >= sample_time_ + kRecentInterval) {
    sample_time_ = loop_.get_time();
    recent_version_ = std::exchange(sampled_version_, chunk.newest_committed.last_version);
  }
  const std::span<const LogRecordPtr> records = chunk.records ? *chunk.records : std::span<const LogRecordPtr>();
  // The chunk answers the requests whose cursors are in [after_version, max_cursor].
  Version max_cursor = chunk.records ? UINT64_MAX : after_version;
  if (!records.empty()) max_cursor = records.back()->get_header().last_version - 1;
  std::size_t chunk_bytes = 0;
  for (const LogRecordPtr& record : records) chunk_bytes += record->get_bytes().size();

  std::vector<Request*> group;
  std::list<Request> scanned_requests;
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto position = next++;
    Request& request = *position;
    proto::LogPageReply& reply = request.reply;
    if (request.request_class != request_class || reply.version() < after_version || reply.version() > max_cursor)
      continue;
    if (group.size() * chunk_bytes > kMaxBufferedBytes) break;
    scanned_requests.splice(scanned_requests.end(), requests_, position);
    const Result<void> cursor_check = chunk.restore.check_version(reply.version());
    cursor_check ? group.push_back(&request) : encode_error(cursor_check.error(), *reply.mutable_error());
    request.is_due = false;
    request.is_scanned = true;
    encode_point(chunk.newest_committed.get_point(), *reply.mutable_known_point());
    if (!chunk.records) encode_error(chunk.records.error(), *reply.mutable_error());
    if (reply.version() == chunk.newest_committed.last_version) {
      reply.set_commit_time_ms(chunk.newest_committed.commit_time_ms);
    }
  }
  requests_.splice(requests_.end(), scanned_requests);
  if (!records.empty()) {
    if (group.size() > 1) count_probe("log_chunk_shared_by_pages");
    fill_pages(group, records);
    needs_round_ |= records.back()->get_header().index < chunk.newest_committed.index;
  }
  send_finished_pages();
  load_next_chunk();
}

void LogPageServer::fill_pages(std::span<Request* const> requests, std::span<const LogRecordPtr> records) {
  std::vector<const RecordFilter*> filters;
  for (const Request* request : requests) filters.push_back(&request->filter);
  RecordSplitter splitter(filters);
  std::vector<bool> is_selected(requests.size());
  for (const LogRecordPtr& record : records) {
    const RecordHeader& header = record->get_header();
    for (std::size_t index = 0; index < requests.size(); ++index) {
      proto::LogPageReply& reply = requests[index]->reply;
      is_selected[index] = reply.version() < std::min(header.last_version, requests[index]->until_version);
      if (!is_selected[index]) continue;
      reply.set_version(header.last_version);
      reply.set_commit_time_ms(header.commit_time_ms);
    }
    for (const auto& [index, entries] : splitter.split_entries(record->get_entries(), is_selected)) {
      requests[index]->reply.add_records(encode_page_record(*record, entries));
    }
  }
}

void LogPageServer::send_finished_pages() {
  const Instant now = loop_.get_time();
  std::erase_if(requests_, [&](Request& request) {
    proto::LogPageReply& reply = request.reply;
    const bool is_finished = reply.has_error() || !reply.records().empty() ||
                             reply.version() >= request.until_version || now >= request.reply_time;
    if (!(is_finished && request.is_scanned) && channels_.find_channel(request.channel_id)) return false;
    proto::Message message;
    *message.mutable_log_page_reply() = std::move(reply);
    channels_.send_message(request.channel_id, message);
    return true;
  });
  Instant next_time = Instant::max();
  for (const Request& request : requests_) {
    if (request.reply_time > now) next_time = std::min(next_time, request.reply_time);
  }
  if (next_time != Instant::max()) reply_timer_->start(next_time - now);
}

}  // namespace tillerkv
