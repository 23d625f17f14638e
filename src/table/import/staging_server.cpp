#include "table/import/staging_server.h"

#include "protocol/conversions.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Request = proto::StagingRequest;

// One builds a file while the others wait for their syncs.
constexpr int kWriteLoopCount = kStagingWriterCount - 1;
// A file is refused before it is sent, so that its resends take no time from a server that is behind.
constexpr std::size_t kSlotCount = 24;
// Covers the relays before this server.
constexpr Duration kSlotDuration = 30s;
// Only senders without a slot can exceed it.
constexpr std::size_t kMaxQueuedBytes = 2 * kSlotCount * kMaxStagedFileBytes;
constexpr Duration kStallTimeout = 60s;
// An importer continues without a server on which one disk operation takes this long.
constexpr Duration kDiskTimeout = 10s;
constexpr Duration kDiskCheckInterval = 1s;
// The sender of a WRITE cannot tell which server of the chain has failed. That one therefore refuses all requests for
// this duration, which exceeds the delay of a retry.
constexpr Duration kWriteErrorDuration = 3s;
constexpr std::size_t kCallOverheadBytes = 4096;

Result<const proto::ImportJob*> find_active_job(const ShardView& view, std::uint64_t job_id) {
  const proto::ImportJob* job = view.store && view.layout.topology ? find_job(*view.layout.topology, job_id) : nullptr;
  if (job && is_job_active(*job)) return job;
  return make_error(ErrorCode::unavailable, "import job {} is not active in the topology that it has applied", job_id);
}

}  // namespace

Result<void> validate_staged_rows(const Request& request, const proto::Topology& topology, const proto::ImportJob& job,
                                  std::string_view server_name) {
  RowTotals totals;
  std::string_view last_key;
  for (ByteReader reader(request.rows()); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    if (!reader.is_valid() || (totals.row_count > 0 && key <= last_key)) {
      return make_error(ErrorCode::invalid_argument, "the staged row after {} is malformed or out of order",
                        quote_key(last_key));
    }
    RETURN_IF_ERROR(validate_restored_row(key, value));
    totals.add_row(key, value);
    last_key = key;
  }
  const std::string_view first_key = ByteReader(request.rows()).read_string();
  if (totals.row_count == 0 || request.rows().size() > kMaxStagedFileBytes || first_key < job.begin() ||
      last_key >= job.end()) {
    return make_error(ErrorCode::invalid_argument, "a staged file of {} bytes is empty, too large or outside {}",
                      request.rows().size(), quote_range(get_job_range(job)));
  }
  const std::optional<StagedName> name = StagedName::parse_name(request.file_name());
  if (!name || name->job_id != job.id() || name->totals != totals) {
    return make_error(ErrorCode::corruption, "the rows of the staged file {} have another checksum",
                      quote_key(request.file_name()));
  }
  const int shard_index = find_shard_index(topology, first_key);
  if (last_key >= get_shard_end(topology, shard_index) ||
      !is_staging_server(topology.shards(shard_index), server_name)) {
    return make_error(ErrorCode::wrong_shard, "none of its shards holds the keys from {} through {}",
                      quote_key(first_key), quote_key(last_key));
  }
  return {};
}

StagingServer::StagingServer(Host& host, ShardState& state, const Identity& identity)
    : loop_(host.create_loop("import")),
      sealer_loop_(host.create_loop("import-seal")),
      state_(state),
      server_name_(identity.name),
      sealer_(sealer_loop_, state, identity),
      replicator_(sealer_loop_, state, sealer_, identity.name),
      connections_(loop_, identity),
      server_(host, loop_, Service::staging, identity, kStagingIdleTimeout, Role::read_write,
              {.handle_message = std::bind_front(&StagingServer::handle_message, this)}),
      stall_timer_(loop_.create_timer([this] { fail_stalled_calls(); })),
      disk_queues_(kWriteLoopCount + 1) {
  for (int index = 0; index < kWriteLoopCount; ++index)
    write_loops_.push_back(&host.create_loop(fmt::format("import-write-{}", index)));
}

Result<void> StagingServer::handle_message(ChannelId channel_id, Channel& channel, proto::Message& message) {
  if (!message.has_staging_request() || !Request::Kind_IsValid(message.staging_request().kind()))
    return reject_message(message);
  const auto call = std::make_shared<Call>(channel_id, std::make_shared<proto::Message>(std::move(message)));
  call->arrival_time = loop_.get_time();
  call->byte_count = call->message->ByteSizeLong() + kCallOverheadBytes;
  queued_bytes_ += call->byte_count;
  if (const Result<void> result = start_call(call, channel.get_peer_role()); !result)
    complete_step(*call, std::unexpected(result.error()));
  return {};
}

Result<void> StagingServer::start_call(const std::shared_ptr<Call>& call, Role role) {
  Request& request = *call->message->mutable_staging_request();
  if (request.server_name() != server_name_)
    return make_error(ErrorCode::unavailable, "its address belongs to {}", server_name_);
  RETURN_IF_ERROR(check_disk_progress());
  if (write_error_ && loop_.get_time() < write_error_time_ + kWriteErrorDuration) return std::unexpected(*write_error_);
  if (queued_bytes_ > kMaxQueuedBytes)
    return make_error(ErrorCode::overloaded, "it has {} bytes to stage", queued_bytes_);
  const ShardViewPtr view = state_.view.get_value();
  Result<const proto::ImportJob*> job = find_active_job(*view, request.job_id());
  RETURN_IF_ERROR(job);
  RETURN_IF_ERROR(validate_role(role, get_required_role(**job)));
  if (request.kind() == Request::FIND) RETURN_IF_ERROR(grant_slot(request.file_name()));
  if (request.kind() == Request::WRITE && request.rows().empty()) {
    complete_step(*call, proto::StagingReply());
    return {};
  }
  if (request.kind() == Request::WRITE) slot_expiry_times_[request.file_name()] = Instant::max();
  if (request.kind() == Request::WRITE && !request.relay_servers().empty()) {
    const proto::Server* next = find_server(*view->layout.topology, request.relay_servers(0));
    if (!next) return make_error(ErrorCode::unavailable, "it knows no server {}", quote_key(request.relay_servers(0)));
    request.set_server_name(next->name());
    request.mutable_relay_servers()->DeleteSubrange(0, 1);
    ++call->pending_count;
    connections_.send_request(next->address(), call->message, [this, call](Result<proto::StagingReply> reply) {
      if (reply) {
        add_transfer_delay(loop_.get_time() - call->arrival_time, *reply);
        std::ranges::copy(reply->delays_us(), std::back_inserter(call->delays_us));
      }
      if (!reply)
        reply.error().message =
            fmt::format("its relay {}: {}", call->message->staging_request().server_name(), reply.error().message);
      complete_step(*call, std::move(reply));
    });
  }
  if (request.kind() == Request::WRITE) {
    sealer_loop_.post([this, job_id = request.job_id(), key = std::string(ByteReader(request.rows()).read_string())] {
      replicator_.handle_write(job_id, key);
    });
  }
  post_call(call);
  return {};
}

void StagingServer::post_call(const std::shared_ptr<Call>& call) {
  const bool is_for_sealer = call->message->staging_request().kind() != Request::WRITE;
  const std::size_t index = is_for_sealer ? write_loops_.size() : ++call_count_ % write_loops_.size();
  if (!has_disk_calls()) stall_timer_->start(kDiskCheckInterval);
  DiskQueue& queue = disk_queues_[index];
  if (queue.calls.empty()) queue.progress_time = loop_.get_time();
  queue.calls.push_back(call);
  (is_for_sealer ? sealer_loop_ : *write_loops_[index]).post([this, call, &queue] {
    loop_.post([this, call, &queue, reply = execute_request(call->message->staging_request())] {
      std::erase(queue.calls, call);
      queue.progress_time = loop_.get_time();
      if (!reply && reply.error().code == ErrorCode::io_error &&
          call->message->staging_request().kind() == Request::WRITE) {
        write_error_ = reply.error();
        write_error_time_ = loop_.get_time();
      }
      call->delays_us.front() = (loop_.get_time() - call->arrival_time) / 1us;
      complete_step(*call, reply);
    });
  });
}

bool StagingServer::has_disk_calls() const {
  return std::ranges::any_of(disk_queues_, [](const DiskQueue& queue) { return !queue.calls.empty(); });
}

Result<void> StagingServer::check_disk_progress() const {
  // While a write of the log's records hangs, the server does not even learn of a new job.
  Instant start_time = state_.write_start_time;
  for (const DiskQueue& queue : disk_queues_) {
    if (!queue.calls.empty()) start_time = std::min(start_time, queue.progress_time);
  }
  if (start_time > loop_.get_time() - kDiskTimeout) return {};
  return make_error(ErrorCode::io_error, "an operation on its row disk has taken over {} s", to_seconds(kDiskTimeout));
}

void StagingServer::fail_stalled_calls() {
  if (has_disk_calls()) stall_timer_->start(kDiskCheckInterval);
  const Result<void> progress = check_disk_progress();
  if (progress) return;
  for (const DiskQueue& queue : disk_queues_) {
    for (const std::shared_ptr<Call>& call : queue.calls) send_reply(*call, std::unexpected(progress.error()));
  }
}

Result<void> StagingServer::grant_slot(const std::string& file_name) {
  if (!StagedName::parse_name(file_name))
    return make_error(ErrorCode::invalid_argument, "the staged file name {} is malformed", quote_key(file_name));
  const Instant now = loop_.get_time();
  std::erase_if(slot_expiry_times_, [now](const auto& slot) { return slot.second <= now; });
  if (slot_expiry_times_.size() < kSlotCount) {
    progress_time_ = now;
    slot_expiry_times_.try_emplace(file_name, now + kSlotDuration);
    return {};
  }
  return make_error(now - progress_time_ < kStallTimeout ? ErrorCode::overloaded : ErrorCode::unavailable,
                    "it has {} files to write", slot_expiry_times_.size());
}

Result<proto::StagingReply> StagingServer::execute_request(const Request& request) {
  // A task that owned the store and never ran would outlive the server.
  const ShardViewPtr view = state_.view.get_value();
  Result<const proto::ImportJob*> job = find_active_job(*view, request.job_id());
  RETURN_IF_ERROR(job);
  proto::StagingReply reply;
  if (request.kind() == Request::WRITE) {
    RETURN_IF_ERROR(validate_staged_rows(request, *view->layout.topology, **job, server_name_));
    RETURN_IF_ERROR(check_staging_space(view->store->get_statistics(), request.rows().size()));
    RETURN_IF_ERROR(view->store->get_staged_files().write_file(request.file_name(), request.rows()));
  } else if (request.kind() == Request::FIND) {
    reply.set_is_complete(view->store->get_staged_files().open_file(request.file_name()).has_value());
  } else {
    return sealer_.handle_request(request, view);
  }
  return reply;
}

void StagingServer::complete_step(Call& call, Result<proto::StagingReply> reply) {
  if (call.reply) call.reply = std::move(reply);
  if (--call.pending_count > 0) return;
  queued_bytes_ -= call.byte_count;
  const Request& request = call.message->staging_request();
  if (request.kind() != Request::FIND || !call.reply || call.reply->is_complete())
    slot_expiry_times_.erase(request.file_name());
  if (call.reply && request.kind() == Request::WRITE) {
    call.reply->mutable_delays_us()->Assign(call.delays_us.begin(), call.delays_us.end());
    call.reply->set_duration_us((loop_.get_time() - call.arrival_time) / 1us);
  }
  send_reply(call, std::move(call.reply));
}

void StagingServer::send_reply(Call& call, Result<proto::StagingReply> reply) {
  if (std::exchange(call.is_answered, true)) return;
  proto::Message message;
  if (reply) {
    *message.mutable_staging_reply() = std::move(*reply);
  } else {
    encode_error(reply.error(), *message.mutable_staging_reply()->mutable_error());
  }
  server_.send_message(call.channel_id, message);
}

}  // namespace tillerkv
