#include "table/shard/repair/range_transfer.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

using Request = proto::CopyRequest;

// The rows of a transfer end at either limit, which bounds their memory and the work that a failure wastes.
constexpr std::uint64_t kMaxRowBytes = std::uint64_t{32} << 20;
constexpr Duration kMaxRowsDuration = 4s;
constexpr std::size_t kMaxLaterRecordBytes = std::size_t{256} << 20;
constexpr std::uint64_t kBucketFanOut = std::uint64_t{1} << PageDigests::kBitsPerLevel;

}  // namespace

RangeTransfer::RangeTransfer(Context context, KeyRange range, std::string merge_begin, bool is_history_unreadable)
    : context_(std::move(context)),
      range_(std::move(range)),
      merge_begin_(std::move(merge_begin)),
      is_history_unreadable_(is_history_unreadable),
      next_key_(range_.begin) {}

void RangeTransfer::start_step() {
  CHECK(std::exchange(state_, State::busy) == State::ready);
  if (phase_ == Phase::rows) return request_rows();
  if (phase_ == Phase::file) return send_file_request(Request::FILE_CONTENT, &RangeTransfer::handle_file_content);
  if (phase_ == Phase::patch) return send_file_request(Request::FILE_PATCH, &RangeTransfer::handle_file_patch);
  if (phase_ == Phase::changes) return request_changes();
  context_.worker.post_work([range = range_](RowStore& store) { return read_page(store, range, kLocalReadVersion); },
                            bind_weakly(this, &RangeTransfer::handle_local_page));
}

bool RangeTransfer::has_found_unreadable_history() const {
  return history_ != CopiedHistory::none && phase_ != Phase::start &&
         (failure_.code == ErrorCode::corruption || failure_.code == ErrorCode::transaction_too_old ||
          (failure_.code == ErrorCode::timeout && answered_kind_ != request_.kind()));
}

void RangeTransfer::keep_records(std::span<const LogRecordPtr> records) {
  if (phase_ != Phase::changes || (state_ != State::busy && next_key_version_ == base_version_)) return;
  for (const LogRecordPtr& record : records) later_record_bytes_ += record->get_bytes().size();
  if (later_record_bytes_ <= kMaxLaterRecordBytes) {
    later_records_.insert(later_records_.end(), records.begin(), records.end());
  }
}

void RangeTransfer::handle_local_page(Result<RowPage>& page) {
  if (!page) return fail_transfer(page.error());
  sources_ = context_.peers.list_sources(range_.begin);
  if (sources_.empty()) return fail_transfer(format_error(ErrorCode::unavailable, "the shard has no other replica"));
  range_ = page->range;
  is_distrusted_ = context_.writer.get_layout().distrusted.overlaps_range(range_);
  if (!page->rows.empty() || is_distrusted_)
    local_page_ = std::make_unique<PageDigests>(std::move(*page), digest_seed_);
  if (is_history_unreadable_) return query_source(0);
  select_copied_history(context_.peers, *context_.writer.get_layout().topology, range_.begin,
                        context_.writer.get_server_name(), bind_weakly(this, &RangeTransfer::handle_history_selection));
}

void RangeTransfer::handle_history_selection(CopiedHistory history) {
  history_ = history;
  if (history == CopiedHistory::none) count_probe("copy_of_newest_rows");
  // A source that has just timed out must not be asked first again.
  std::ranges::stable_partition(sources_, [this](const auto& name) { return !context_.peers.is_avoided(name); });
  query_source(0);
}

// A source that is behind the log offers old versions, but cannot supply their changes. So one that has failed recently
// counts as silent until it has reached the applied version.
void RangeTransfer::query_source(std::size_t source_index) {
  if (!context_.peers.is_avoided(sources_[source_index])) return request_version(source_index);
  Request request = create_request(Request::VERSION);
  request.set_version(context_.writer.get_position().point.version);
  context_.peers.send_request(sources_[source_index], std::move(request),
                              bind_weakly(this, &RangeTransfer::handle_lag_check, source_index));
}

void RangeTransfer::handle_lag_check(std::size_t source_index, Result<proto::CopyReply>& reply) {
  reply ? request_version(source_index) : handle_version(source_index, reply);
}

void RangeTransfer::request_version(std::size_t source_index) {
  const Version applied_version = context_.writer.get_position().point.version;
  Request request = create_request(Request::VERSION);
  request.set_version(history_ == CopiedHistory::none ? applied_version : context_.writer.get_min_copy_version(range_));
  if (history_ == CopiedHistory::pinned) request.set_last_version(applied_version);
  context_.peers.send_request(sources_[source_index], std::move(request),
                              bind_weakly(this, &RangeTransfer::handle_version, source_index));
}

// Selects the first source that has all versions, or else the one with the most, unless a silent one may have more.
void RangeTransfer::handle_version(std::size_t source_index, Result<proto::CopyReply>& reply) {
  if (reply && (!offer_ || !reply->lacks_history() || reply->version() < offer_->version())) {
    offer_ = *reply;
    std::swap(sources_.front(), sources_[source_index]);
  }
  if ((!offer_ || offer_->lacks_history()) && source_index + 1 < sources_.size()) {
    return query_source(source_index + 1);
  }
  if (!offer_) return fail_transfer(reply.error());
  const auto may_return = [this](const std::string& name) { return context_.peers.may_return_soon(name); };
  if (offer_->lacks_history() && history_ != CopiedHistory::none && std::ranges::any_of(sources_, may_return)) {
    return fail_transfer(format_error(ErrorCode::unavailable, "no source that has replied holds the versions below {}",
                                      offer_->version()));
  }
  if (offer_->lacks_history()) count_probe("copy_without_history");
  range_.end = offer_->end();
  base_version_ = next_key_version_ =
      context_.state.retention.hold_version(offer_->version(), context_.loop.get_time());
  phase_ = !local_page_ && can_copy_file() ? Phase::file : Phase::rows;
  if (phase_ == Phase::file) return send_file_request(Request::FILE, &RangeTransfer::handle_file_offer);
  if (!local_page_) return request_rows();
  Request request = create_request(Request::DIGESTS);
  request.add_buckets(0);
  send_request(std::move(request), &RangeTransfer::handle_digests);
}

void RangeTransfer::request_rows() {
  phase_ = Phase::rows;
  send_request(create_request(Request::ROWS), &RangeTransfer::handle_rows);
}

Result<void> RangeTransfer::handle_rows(proto::CopyReply& reply) {
  RETURN_IF_ERROR(count_rows(reply));
  if (!file_rows_.empty() || (row_bytes_ == 0 && reply.rows().size() >= context_.options.min_copy_file_bytes)) {
    if (file_rows_.empty() && reply.rows().size() >= kReadReplyBytes)
      file_rows_.reserve(kMaxRowBytes + 3 * kReadReplyBytes);
    file_rows_ += reply.rows();
  } else {
    RETURN_IF_ERROR(write_rows({next_key_, reply.end()}, reply.rows()));
  }
  next_key_ = reply.end();
  row_bytes_ += reply.rows().size();
  // On a nearly full disk, no hold keeps the base version beyond the retention period.
  const Duration max_duration = std::min(kMaxRowsDuration, context_.options.version_retention / 2);
  if (next_key_ < range_.end && row_bytes_ < kMaxRowBytes && context_.loop.get_time() < start_time_ + max_duration) {
    end_step(State::ready);
    return {};
  }
  range_.end = std::exchange(next_key_, range_.begin);
  if (file_rows_.empty()) {
    request_changes();
    return {};
  }
  const std::string name = draw_staged_name();
  const auto rows = std::make_shared<const std::string>(std::exchange(file_rows_, {}));
  context_.worker.post_work([name, rows](RowStore& store) { return store.get_staged_files().write_file(name, *rows); },
                            bind_weakly(this, &RangeTransfer::handle_file, name, rows));
  return {};
}

Result<void> RangeTransfer::write_rows(const KeyRange& range, std::string_view rows) {
  std::string mutations;
  append_row_mutations(mutations, rows);
  return check_write(context_.writer.write_missing_rows(range, {{base_version_, mutations}}));
}

void RangeTransfer::handle_file(const std::string& name, const std::shared_ptr<const std::string>& rows,
                                Result<void>& file_result) {
  Result<void> result = check_base_version();
  if (result && !file_result) {
    // Unlike a staged file, a flush reports a full or failing disk to the leader, which then selects another target.
    result = write_rows(range_, *rows);
  } else if (result) {
    count_probe("copy_file_ingested");
    result = ingest_staged_file(name);
  }
  remove_staged_file(name);
  result ? request_changes() : fail_transfer(result.error());
}

std::string RangeTransfer::draw_staged_name() const {
  return fmt::format("{}{:016x}", kCopyFilePrefix, context_.loop.draw_random());
}

Result<void> RangeTransfer::ingest_staged_file(const std::string& name) {
  Result<void> result = context_.writer.ingest_missing_rows(
      {base_version_, {range_}, {name}, /*has_outdated_rows=*/phase_ == Phase::file});
  // Only the new file was read, so the store is not known to be damaged.
  if (!result && result.error().code == ErrorCode::corruption) result.error().code = ErrorCode::io_error;
  return check_write(result);
}

void RangeTransfer::remove_staged_file(const std::string& name) {
  context_.worker.post_work([name](RowStore& store) { return store.get_staged_files().remove_file(name); },
                            [](const Result<void>& /*result*/) {});
}

Result<void> RangeTransfer::handle_digests(proto::CopyReply& reply) {
  truncate_local_page(reply.end());
  Request request = create_request(Request::DIFFERENCE);
  request.set_level(request_.level());
  for (int index = 0; index < request_.buckets_size(); ++index) {
    const std::uint64_t bucket = request_.buckets(index);
    if (local_page_->compute_digest(request.level(), bucket) != reply.digests(index)) request.add_buckets(bucket);
  }
  if (request.buckets().empty() || !is_safeguard_enabled("copy_differing_rows")) {
    count_probe("copy_page_equal");
    return write_difference("");
  }
  const std::vector<std::uint64_t> digests = local_page_->list_row_digests(request.level(), request.buckets());
  if (digests.size() <= kBucketFanOut * request.buckets().size() || request.level() == PageDigests::kMaxLevel) {
    request.mutable_row_digests()->Add(digests.begin(), digests.end());
    send_request(std::move(request), &RangeTransfer::handle_difference);
    return {};
  }
  Request next_level = create_request(Request::DIGESTS);
  next_level.set_level(request.level() + 1);
  for (const std::uint64_t bucket : request.buckets()) {
    for (std::uint64_t child = 0; child < kBucketFanOut; ++child)
      next_level.add_buckets(bucket * kBucketFanOut + child);
  }
  send_request(std::move(next_level), &RangeTransfer::handle_digests);
  return {};
}

Result<void> RangeTransfer::handle_difference(proto::CopyReply& reply) {
  count_probe("copy_page_different");
  RETURN_IF_ERROR(count_rows(reply));
  truncate_local_page(reply.end());
  return write_difference(local_page_->build_mutations(reply));
}

Result<void> RangeTransfer::write_difference(const std::string& difference) {
  std::string mutations;
  if (is_distrusted_) {
    append_mutation(mutations, {MutationType::clear_range, range_.begin, range_.end});
    append_row_mutations(mutations, local_page_->get_page().rows);
  }
  mutations += difference;
  RETURN_IF_ERROR(check_write(context_.writer.write_missing_rows(
      range_, {{base_version_, mutations, /*has_unconditional_clears=*/is_distrusted_}})));
  request_changes();
  return {};
}

void RangeTransfer::request_changes() {
  phase_ = Phase::changes;
  Request request = create_request(Request::CHANGES);
  request.set_version(next_key_version_);
  request.set_last_version(context_.writer.get_position().point.version);
  if (next_key_version_ != base_version_) {
    request.set_end(get_successor_key(next_key_));
    request.set_last_version(request_.last_version());
  }
  send_request(std::move(request), &RangeTransfer::handle_changes);
}

Result<void> RangeTransfer::handle_changes(proto::CopyReply& reply) {
  const KeyRange range{next_key_, reply.end()};
  const bool is_complete = reply.version() == request_.last_version();
  if (!is_complete && (range.end != get_successor_key(range.begin) || reply.version() <= next_key_version_ ||
                       reply.version() > request_.last_version())) {
    return make_error(ErrorCode::protocol_error, "the changes end at version {}", reply.version());
  }
  if (later_record_bytes_ > kMaxLaterRecordBytes) {
    return make_error(ErrorCode::overloaded, "{} bytes of log were applied during one request", later_record_bytes_);
  }
  auto changes = parse_changes(reply.changes(), range, next_key_version_, reply.version());
  RETURN_IF_ERROR(changes);
  step_bytes_ += reply.changes().size();
  if (is_complete) {
    count_probe(later_records_.empty() ? "copy_installed" : "copy_installed_with_replay");
    RETURN_IF_ERROR(check_write(
        context_.writer.install_range({range, base_version_, std::move(*changes), later_records_, merge_begin_})));
    next_key_ = range.end;
    later_records_.clear();
    later_record_bytes_ = 0;
  } else {
    count_probe("copy_of_key_continued");
    RETURN_IF_ERROR(check_write(context_.writer.write_missing_rows(range, std::move(*changes))));
  }
  next_key_version_ = is_complete ? base_version_ : reply.version();
  end_step(next_key_ == range_.end ? State::complete : State::ready);
  return {};
}

Request RangeTransfer::create_request(Request::Kind kind) const {
  Request request;
  request.set_kind(kind);
  request.set_begin(next_key_);
  request.set_end(range_.end);
  request.set_version(base_version_);
  // The leader would take a long wait for the row limit for a stalled copy.
  request.set_row_limit(context_.options.copy_rows_per_second);
  request.set_digest_seed(digest_seed_);
  return request;
}

void RangeTransfer::send_request(Request request, ReplyHandler handler) {
  if (const Result<void> result = check_base_version(); !result) return fail_transfer(result.error());
  context_.state.retention.hold_version(base_version_, context_.loop.get_time());
  request_ = std::move(request);
  request_.set_held_version(base_version_);
  // Only the selected source has the file.
  const bool needs_file = phase_ == Phase::file || phase_ == Phase::patch;
  context_.peers.send_to_any(needs_file ? std::vector{sources_.front()} : sources_, request_,
                             bind_weakly(this, &RangeTransfer::dispatch_reply, handler));
}

void RangeTransfer::dispatch_reply(ReplyHandler handler, Result<proto::CopyReply>& reply) {
  if (reply) answered_kind_ = request_.kind();
  if (reply && !reply->is_confirmed()) context_.writer.require_scrub();
  Result<void> result = reply ? check_base_version() : std::unexpected(reply.error());
  if (result) result = (this->*handler)(*reply);
  if (!result) phase_ == Phase::file ? abandon_file(result.error()) : fail_transfer(result.error());
}

void RangeTransfer::truncate_local_page(const std::string& end) {
  range_.end = end;
  if (end == local_page_->get_page().range.end) return;
  RowPage page = local_page_->get_page();
  page.truncate_range(end);
  local_page_ = std::make_unique<PageDigests>(std::move(page), digest_seed_);
}

Result<void> RangeTransfer::count_rows(const proto::CopyReply& reply) {
  const Result<std::uint32_t> row_count = validate_rows(reply.rows(), {next_key_, reply.end()});
  RETURN_IF_ERROR(row_count);
  step_row_count_ += *row_count;
  step_bytes_ += reply.rows().size();
  return {};
}

Result<void> RangeTransfer::check_base_version() const {
  const ShardWriter& writer = context_.writer;
  const KeyRange remaining{phase_ == Phase::changes ? next_key_ : range_.begin, range_.end};
  if (writer.get_oldest_version() <= base_version_ && base_version_ <= writer.get_position().point.version &&
      writer.get_min_copy_version(remaining) <= next_key_version_) {
    return {};
  }
  return make_error(ErrorCode::transaction_too_old, "the store does not accept rows of version {}", base_version_);
}

Result<void> RangeTransfer::check_write(Result<void> result) const {
  if (!result) context_.handle_write_error(result.error());
  return result;
}

void RangeTransfer::end_step(State state) {
  state_ = state;
  context_.handle_step_end(*this, std::exchange(step_bytes_, 0), std::exchange(step_row_count_, 0));
}

void RangeTransfer::fail_transfer(const Error& error) {
  count_probe("copy_abandoned");
  failure_ = error;
  if (phase_ == Phase::file && !file_.staged_name.empty()) remove_staged_file(file_.staged_name);
  end_step(State::failed);
}

}  // namespace tillerkv
