#include "table/shard/repair/copy_source.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 10s;
// How long a request waits for the log to reach its version.
constexpr Duration kMaxApplyWait = 500ms;
constexpr Duration kPollInterval = 1ms;
constexpr std::size_t kMaxRequestCount = 4096;
constexpr std::size_t kMaxCachedPageCount = 16;

Version get_required_version(const proto::CopyRequest& request) {
  return std::max(request.version(), request.last_version());
}

// Sets the end of the prefix that `view` holds from one version on, and that version.
Result<void> select_prefix(const ShardView& view, Version min_version, const proto::CopyRequest& request,
                           proto::CopyReply& reply) {
  const AvailableRanges& available = view.layout.available;
  const std::optional<Availability> first = available.find_range(request.begin(), get_successor_key(request.begin()));
  if (!first) return make_error(ErrorCode::wrong_shard, "the replica does not hold {}", quote_key(request.begin()));
  reply.set_version(std::max({min_version, first->readable_from, view.store->get_gc_watermark()}));
  std::string_view end = request.begin();
  while (const auto next = end < request.end() ? available.find_readable_end(end, reply.version()) : std::nullopt) {
    end = *next;
  }
  reply.set_end(std::string(std::min<std::string_view>(end, request.end())));
  return {};
}

// Ends `reply` before the first of `damaged_ranges`.
Result<void> exclude_ranges(const std::vector<KeyRange>& damaged_ranges, const proto::CopyRequest& request,
                            proto::CopyReply& reply) {
  for (const KeyRange& range : damaged_ranges) {
    if (range.end > request.begin() && range.begin < reply.end()) reply.set_end(range.begin);
  }
  if (request.begin() < reply.end()) return {};
  return make_error(ErrorCode::corruption, "the replica is repairing damage at {}", quote_key(request.begin()));
}

// Ends `reply` before the first keys that a restart, or a return to the erased rows, would leave missing.
Result<void> exclude_unflushed_copies(const ShardView& view, bool may_restore_erased_rows,
                                      const proto::CopyRequest& request, proto::CopyReply& reply) {
  const ShardPosition durable = decode_position(view.store->get_durable_metadata()).value_or(ShardPosition{});
  for (const AvailableRanges::Entry& part : view.layout.available.list_parts({request.begin(), reply.end()})) {
    if (!may_restore_erased_rows && part.availability.copy_sequence <= durable.copy_sequence) continue;
    reply.set_end(part.begin);
    break;
  }
  if (request.begin() < reply.end()) return {};
  return make_error(ErrorCode::wrong_shard, "the replica's copy of {} is not durable", quote_key(request.begin()));
}

}  // namespace

Result<void> validate_copy_request(const proto::CopyRequest& request) {
  const bool are_buckets_ascending =
      std::ranges::adjacent_find(request.buckets(), std::greater_equal<>()) == request.buckets().end();
  if (proto::CopyRequest::Kind_IsValid(request.kind()) && request.begin() < request.end() &&
      request.end() <= kKeySpaceEnd && request.level() <= PageDigests::kMaxLevel && are_buckets_ascending &&
      (request.kind() != proto::CopyRequest::CHANGES || request.version() <= request.last_version())) {
    return {};
  }
  return make_error(ErrorCode::protocol_error, "copy request of kind {} has an invalid range, version or bucket",
                    static_cast<int>(request.kind()));
}

CopySource::CopySource(Host& host, EventLoop& loop, ShardState& state, const Identity& identity,
                       const ShardOptions& options, Handlers handlers)
    : loop_(loop),
      state_(state),
      min_file_bytes_(options.min_copy_file_bytes),
      handlers_(std::move(handlers)),
      server_(host, loop, Service::repair, identity, kIdleTimeout, Role::admin,
              {.handle_message = std::bind_front(&CopySource::handle_message, this),
               .handle_close = handlers_.cancel_scrub}),
      timer_(loop.create_timer([this] { serve_requests(); })) {}

void CopySource::send_scrub_report(ChannelId id, const proto::ScrubReport& report) {
  proto::Message message;
  *message.mutable_scrub_report() = report;
  loop_.post([this, id, message = std::move(message)] { server_.send_message(id, message); });
}

void CopySource::send_purge_reply(ChannelId id, const proto::PurgeReply& reply) {
  proto::Message message;
  *message.mutable_purge_reply() = reply;
  loop_.post([this, id, message = std::move(message)] {
    --purge_request_count_;
    server_.send_message(id, message);
  });
}

Result<void> CopySource::handle_purge(ChannelId id, const proto::PurgeRequest& request) {
  if (request.begin() >= request.end() || request.end() > kKeySpaceEnd) {
    return make_error(ErrorCode::protocol_error, "the purge request has the invalid range {}",
                      quote_range({request.begin(), request.end()}));
  }
  if (purge_request_count_ == kMaxRequestCount) {
    return make_error(ErrorCode::overloaded, "{} purge requests are waiting", purge_request_count_);
  }
  ++purge_request_count_;
  handlers_.advance_purge(id, request);
  return {};
}

Result<void> CopySource::handle_message(ChannelId id, const Channel& channel, proto::Message& message) {
  if (message.has_scrub_request()) {
    handlers_.start_scrub(id, {message.scrub_request().begin(), message.scrub_request().end()});
    return {};
  }
  if (message.has_purge_request()) return handle_purge(id, message.purge_request());
  if (!message.has_copy_request()) return reject_message(message);
  if (channel.get_peer_role() < Role::server) {
    return make_error(ErrorCode::permission_denied, "only a server may copy from a shard replica");
  }
  RETURN_IF_ERROR(validate_copy_request(message.copy_request()));
  if (requests_.size() == kMaxRequestCount) {
    return make_error(ErrorCode::overloaded, "{} copy requests are waiting", requests_.size());
  }
  requests_.push_back({id, loop_.get_time() + kMaxApplyWait, std::move(*message.mutable_copy_request())});
  timer_->start(Duration::zero());
  return {};
}

// Serves one request in each loop iteration, so that its reply is sent during the next read.
void CopySource::serve_requests() {
  std::erase_if(requests_, [this](const WaitingRequest& entry) { return !server_.find_channel(entry.channel_id); });
  const Version applied_version = state_.applied_point.load_point().version;
  const auto entry = std::ranges::find_if(requests_, [&](const WaitingRequest& waiting) {
    return applied_version == 0 || get_required_version(waiting.request) <= applied_version ||
           waiting.deadline <= loop_.get_time();
  });
  if (!requests_.empty()) timer_->start(entry == requests_.end() ? kPollInterval : Duration::zero());
  if (entry == requests_.end()) return;
  proto::Message message;
  proto::CopyReply& reply = *message.mutable_copy_reply();
  if (Result<proto::CopyReply> result = execute_request(entry->request)) {
    reply = std::move(*result);
  } else {
    encode_error(result.error(), *reply.mutable_error());
  }
  reply.set_id(entry->request.id());
  server_.send_message(entry->channel_id, message);
  requests_.erase(entry);
}

// A VERSION request needs the versions below its last_version, and those that expire soon, only for pins.
Version CopySource::find_oldest_needed_version(const proto::CopyRequest& request) const {
  const Version unpinned_version = std::max(request.last_version(), state_.retention.get_copy_start_version());
  const Version pinned_version = state_.retention.find_oldest_pin().value_or(unpinned_version);
  return std::max({request.version(), state_.retention.get_gc_watermark(), std::min(pinned_version, unpinned_version)});
}

Result<proto::CopyReply> CopySource::execute_request(const proto::CopyRequest& request) {
  const ShardViewPtr view = state_.view.get_value();
  if (!view->store) return make_error(ErrorCode::unavailable, "the row store is not open");
  if (const Version version = state_.applied_point.load_point().version; version < get_required_version(request)) {
    return make_error(ErrorCode::unavailable, "version {} is above the applied version {}",
                      get_required_version(request), version);
  }
  if (request.held_version() != 0) state_.retention.hold_version(request.held_version(), loop_.get_time());
  const bool accepts_later_version = request.kind() == proto::CopyRequest::VERSION;
  const Version min_version = accepts_later_version ? find_oldest_needed_version(request) : request.version();
  proto::CopyReply reply;
  reply.set_is_confirmed(!state_.needs_scrub);
  // It is higher if the replica has discarded min_version.
  const Version held_version = state_.retention.hold_version(min_version, loop_.get_time());
  RETURN_IF_ERROR(select_prefix(*view, held_version, request, reply));
  if (accepts_later_version) {
    reply.set_lacks_history(reply.version() > std::max(min_version, state_.retention.get_gc_watermark()));
    return reply;
  }
  if (reply.version() != request.version()) {
    return make_error(held_version > min_version ? ErrorCode::transaction_too_old : ErrorCode::unavailable,
                      "the replica lacks the versions below {}", reply.version());
  }
  if (request.needs_intact_files()) {
    RETURN_IF_ERROR(exclude_ranges(state_.damaged_ranges.get_value(), request, reply));
    RETURN_IF_ERROR(exclude_unflushed_copies(*view, state_.erased_index != 0, request, reply));
  }
  if (const Result<void> result = read_range(*view->store, request, reply); !result) {
    if (result.error().code == ErrorCode::io_error)
      handlers_.handle_store_error(view->store_generation, result.error());
    return std::unexpected(result.error());
  }
  if (state_.revocation_count > view->revocation_count) {
    return make_error(ErrorCode::unavailable, "a range was removed during the read");
  }
  return reply;
}

Result<void> CopySource::read_range(RowStore& store, const proto::CopyRequest& request, proto::CopyReply& reply) {
  const KeyRange range{request.begin(), reply.end()};
  if (request.kind() == proto::CopyRequest::CHANGES) {
    Result<RowChanges> changes = store.read_changes(range, request.version(), request.last_version());
    RETURN_IF_ERROR(changes);
    reply.set_end(std::move(changes->end));
    reply.set_version(changes->last_version);
    reply.set_changes(std::move(changes->entries));
  } else if (request.kind() == proto::CopyRequest::FILE) {
    if (state_.is_purging(loop_.get_time())) return {};
    Result<CopyableFile> file = store.get_copyable_files().find_file(range, min_file_bytes_);
    RETURN_IF_ERROR(file);
    reply.set_end(std::move(file->end));
    reply.set_file_name(std::move(file->name));
    reply.set_file_size(file->bytes);
  } else if (request.kind() == proto::CopyRequest::FILE_CONTENT) {
    Result<std::string> content = store.get_copyable_files().read_file(request.file_name(), request.file_offset());
    RETURN_IF_ERROR(content);
    reply.set_file_content(std::move(*content));
  } else if (request.kind() == proto::CopyRequest::FILE_PATCH) {
    return read_file_patch(store, request.file_name(), range, request.version(), reply);
  } else if (request.kind() == proto::CopyRequest::ROWS) {
    Result<RowPage> page = read_page(store, range, request.version(), request.row_limit());
    RETURN_IF_ERROR(page);
    reply.set_end(std::move(page->range.end));
    reply.set_rows(std::move(page->rows));
  } else {
    const Result<const PageDigests*> digests = load_digests(store, request, range);
    RETURN_IF_ERROR(digests);
    reply.set_end((*digests)->get_page().range.end);
    if (request.kind() == proto::CopyRequest::DIFFERENCE) {
      (*digests)->compute_difference(request, reply);
      return {};
    }
    for (const std::uint64_t bucket : request.buckets()) {
      reply.add_digests((*digests)->compute_digest(request.level(), bucket));
    }
  }
  return {};
}

Result<const PageDigests*> CopySource::load_digests(RowStore& store, const proto::CopyRequest& request,
                                                    const KeyRange& range) {
  for (const CachedPage& page : pages_) {
    if (page.version == request.version() && page.seed == request.digest_seed() &&
        page.digests->get_page().range == range) {
      return page.digests.get();
    }
  }
  Result<RowPage> page = read_page(store, range, request.version(), request.row_limit());
  RETURN_IF_ERROR(page);
  if (pages_.size() == kMaxCachedPageCount) pages_.pop_back();
  pages_.push_front({request.version(), request.digest_seed(),
                     std::make_unique<PageDigests>(std::move(*page), request.digest_seed())});
  return pages_.front().digests.get();
}

}  // namespace tillerkv
