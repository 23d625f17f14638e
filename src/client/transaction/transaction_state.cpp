// The writes and reads of a transaction.
#include "client/transaction/transaction_state.h"

#include <bit>

#include "client/session/session_pipeline.h"
#include "client/transaction/run_step.h"
#include "common/test_hooks.h"
#include "protocol/validation.h"

namespace tillerkv::client {
namespace {

constexpr std::size_t kInitialMutationBytes = 512;

}  // namespace

TransactionState::~TransactionState() {
  release_watches(/*is_committed=*/false);
  if (run_ && !is_sealed_) run_->release_turn(*core_);
  if (call_ && !is_sealed_) core_->post_task([call = call_] { SessionPipeline::abandon_run(call); });
  if (run_call_ && !is_sealed_ && !core_->post_task([call = run_call_] { RunStep::abandon_run(*call); })) {
    core_->finish_after_close({run_call_, &run_call_->acceptance});
  }
  if (!is_snapshot_) return;
  core_->post_task([core = core_, version = get_snapshot_version()] { core->remove_pin(version); });
}

std::shared_ptr<TransactionState> TransactionState::create_snapshot(std::shared_ptr<ClientCore> core, Version version,
                                                                    Timeout timeout, bool may_be_old) {
  core->add_pin(version, may_be_old);
  auto snapshot = std::make_shared<TransactionState>(std::move(core), nullptr,
                                                     BeginOptions{.allow_stale = true, .timeout = timeout});
  snapshot->is_snapshot_ = true;
  snapshot->snapshot_version_ = version;
  return snapshot;
}

AcceptedCall& TransactionState::get_acceptance() const { return call_ ? call_->acceptance : run_call_->acceptance; }

Instant TransactionState::compute_deadline(std::optional<Timeout> timeout) const {
  return run_ ? run_->deadline : core_->compute_deadline(timeout.value_or(timeout_));
}

Result<std::unique_lock<std::mutex>> TransactionState::lock_unsealed() {
  // Another thread may have held the mutex at the time of the fork.
  if (core_->is_lost_by_fork()) return std::unexpected(core_->get_closed_error());
  std::unique_lock lock(mutex_);
  if (is_sealed_) return make_error(ErrorCode::invalid_argument, "the transaction has ended: begin a new one");
  return lock;
}

// The continuation of a read runs on the loop, before the commit that waits for that read is submitted. If its call is
// refused, the commit would apply only a part of what the caller meant.
Result<std::unique_lock<std::mutex>> TransactionState::lock_for_call() {
  auto lock = lock_unsealed();
  if (!lock) has_refused_call_ = true;
  if (!lock && core_->is_on_loop() && !has_submitted_ && !write_error_) {
    write_error_ = std::make_unique<Error>(format_error(
        ErrorCode::invalid_argument, "the transaction was used after its commit began: await every read first"));
  }
  return lock;
}

Error TransactionState::record_invalid_call(Error error) {
  if (const auto lock = lock_unsealed(); lock && !write_error_) write_error_ = std::make_unique<Error>(error);
  return error;
}

Result<void> TransactionState::add_mutation(const Mutation& mutation, std::optional<CommitToken> token) {
  auto lock = lock_for_call();
  RETURN_IF_ERROR(lock);
  TransactionSize size = mutation_size_;
  size.add_mutation(mutation);
  Result<void> result = validate_mutation(mutation);
  if (result) result = validate_transaction_size(size);
  if (!result) {
    if (!write_error_) write_error_ = std::make_unique<Error>(result.error());
    return result;
  }
  if (mutations_.empty()) mutations_.reserve(kInitialMutationBytes);
  append_mutation(mutations_, mutation);
  // The operand ends the packed mutation.
  if (token) commit_tokens_.push_back({mutations_.size() - mutation.operand.size() + token->offset, token->index});
  mutation_size_ = size;
  return {};
}

Result<void> TransactionState::set_versionstamped_key(std::string_view key, std::uint32_t offset,
                                                      std::string_view value, std::optional<CommitToken> token) {
  std::string key_with_offset(key);
  key_with_offset.append(reinterpret_cast<const char*>(&offset), sizeof(offset));
  return add_mutation({MutationType::set_versionstamped_key, key_with_offset, value}, token);
}

Result<void> TransactionState::append_row(std::string_view prefix, std::uint32_t index, std::string_view value,
                                          std::optional<CommitToken> token) {
  index = std::byteswap(index);
  std::string key(prefix);
  key.append(sizeof(Version), '\0').append(reinterpret_cast<const char*>(&index), sizeof(index));
  return set_versionstamped_key(key, prefix.size(), value, token);
}

Result<void> TransactionState::add_atomic_mutation(MutationType type, std::string_view key, std::int64_t number) {
  std::string operand;
  append_fixed64(operand, static_cast<std::uint64_t>(number));
  return add_mutation({type, key, operand});
}

Result<void> TransactionState::set_annotation(std::string_view annotation) {
  auto lock = lock_for_call();
  RETURN_IF_ERROR(lock);
  Result<void> result = validate_annotation(annotation);
  if (result) {
    annotation_ = annotation;
  } else if (!write_error_) {
    write_error_ = std::make_unique<Error>(result.error());
  }
  return result;
}

Result<void> TransactionState::add_conflict_range(std::string_view begin, std::string_view end) {
  if (Result<void> valid = validate_range(begin, end); !valid) {
    return std::unexpected(record_invalid_call(std::move(valid.error())));
  }
  auto lock = lock_for_call();
  RETURN_IF_ERROR(lock);
  if (!conflict_ranges_) {
    conflict_ranges_ = std::make_unique<ReadRanges>();
    conflict_range_version_ = std::max<Version>(core_->get_dispatcher().get_known_version(), 1);
  }
  if (begin < end) conflict_ranges_->add_range({begin, end});
  return {};
}

void TransactionState::merge_conflict_ranges() {
  const std::unique_ptr<ReadRanges> ranges = std::move(conflict_ranges_);
  if (!ranges) return;
  visit_read_ranges(ranges->get_packed(), [this](const ReadRange& range) {
    cached_reads_ ? cached_reads_->add_conflict_range(range, conflict_range_version_) : read_ranges_.add_range(range);
  });
}

Result<std::size_t> TransactionState::prepare_read(const ReadSet& reads) {
  if (Result<void> valid = ReadOperation::validate_reads(reads); !valid) {
    return std::unexpected(record_invalid_call(std::move(valid.error())));
  }
  auto lock = lock_for_call();
  RETURN_IF_ERROR(lock);
  return mutations_.size();
}

std::shared_ptr<void> TransactionState::register_coroutine() {
  std::shared_ptr<Transaction> handle = get_handle();
  if (!handle) return nullptr;
  const auto lock = lock_unsealed();
  if (!lock) return handle;
  std::shared_ptr<void> token = coroutine_token_.lock();
  if (!token) coroutine_token_ = token = std::make_shared<std::shared_ptr<Transaction>>(std::move(handle));
  return token;
}

void TransactionState::unregister_coroutines() {
  if (const auto lock = lock_unsealed()) coroutine_token_.reset();
}

bool TransactionState::refuse_unawaited_coroutine(const std::shared_ptr<void>& token) {
  if (core_->is_lost_by_fork()) return false;
  const std::lock_guard lock(mutex_);
  if (!is_sealed_ || coroutine_token_.lock() != token) return false;
  has_refused_call_ = true;
  return true;
}

// The check waits for a later task, because a coroutine may have resumed the function as its last action.
void TransactionState::check_coroutines() {
  if (coroutine_token_.expired() && !has_refused_call_) return;
  const bool is_posted =
      core_->post_operation([self = shared_from_this()] { self->fail_if_coroutine_is_unfinished(); });
  if (!is_posted && core_->is_on_loop()) fail_if_coroutine_is_unfinished();
}

void TransactionState::fail_if_coroutine_is_unfinished() {
  if (write_error_ || (coroutine_token_.expired() && !has_refused_call_)) return;
  write_error_ = std::make_unique<Error>(format_error(
      ErrorCode::invalid_argument,
      "the function of run returned before a coroutine that has its transaction as an argument: co_await it"));
}

bool TransactionState::seal_transaction() {
  const auto lock = lock_unsealed();
  if (lock) is_sealed_ = true;
  return lock.has_value();
}

void TransactionState::refuse_commit(Error error) {
  core_->post_operation([self = shared_from_this(), error = std::make_unique<Error>(std::move(error))]() mutable {
    if (!self->has_submitted_) self->write_error_ = std::move(error);
  });
}

std::optional<CommitId> TransactionState::get_commit_id() const {
  if (core_->is_lost_by_fork()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return commit_id_;
}

std::optional<Result<Version>> TransactionState::get_commit_result() const {
  if (core_->is_lost_by_fork()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return commit_result_;
}

RunOutcome TransactionState::get_committed_outcome() const {
  const std::lock_guard lock(mutex_);
  return {true, commit_id_, commit_result_ ? commit_result_->value_or(0) : 0};
}

void TransactionState::start_read(ReadSet reads, std::size_t mutation_offset, Instant deadline, ReadCallback callback) {
  // Another thread's commit overtook this read on the way to the loop.
  if (has_submitted_)
    return callback(make_error(ErrorCode::invalid_argument, "the transaction has ended: begin a new one"));
  if (call_ && !has_turn_) {
    return callback(make_error(ErrorCode::invalid_argument, "a read was started before wait_for_turn succeeded"));
  }
  auto read = std::make_unique<PendingRead>(shared_from_this(), ReadOperation(std::move(reads)), mutation_offset,
                                            deadline, std::move(callback));
  if (waiting_reads_.empty() && can_start_read(*read)) return activate_read(std::move(read));
  waiting_reads_.push_back(std::move(read));
}

// The first read chooses the snapshot for the others, unless each names its own version. In a cached session, the first
// read without conflicts does (R6). The index must not change under an active read.
bool TransactionState::can_start_read(const PendingRead& read) const {
  if (active_read_count_ == 0) return true;
  const bool has_version =
      cached_reads_ ? cached_reads_->has_snapshot_version() || (!read.operation.is_snapshot() && !is_choosing_snapshot_)
                    : get_snapshot_version() != 0;
  return has_version && read.mutation_offset <= indexed_offset_;
}

void TransactionState::activate_read(std::unique_ptr<PendingRead> read) {
  if (read->mutation_offset > indexed_offset_) {
    if (!writes_) writes_ = std::make_unique<WriteIndex>();
    const std::lock_guard lock(mutex_);
    visit_mutations(std::string_view(mutations_).substr(indexed_offset_, read->mutation_offset - indexed_offset_),
                    [this](const Mutation& mutation) { writes_->apply_mutation(mutation); });
    indexed_offset_ = read->mutation_offset;
  }
  ++active_read_count_;
  is_choosing_snapshot_ = read->operation.is_snapshot();
  read->operation.start_read({.writes = writes_.get(),
                              .read_ranges = is_snapshot_ ? nullptr : &read_ranges_,
                              .cached_reads = cached_reads_ ? &*cached_reads_ : nullptr});
  continue_read(std::move(read));
}

// The reply advances the dispatcher's known point, and a node never chooses an older snapshot. The read therefore
// still leaves the choice to the node, which may first delay it under load.
void TransactionState::confirm_version(std::unique_ptr<PendingRead> read) {
  proto::Message message;
  message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  const Instant deadline = read->deadline;
  core_->get_dispatcher().submit_request(std::move(message), deadline,
                                         [this, read = std::move(read)](Response& response) mutable {
                                           if (response.error) return handle_read_response(std::move(read), response);
                                           needs_confirmation_ = false;
                                           confirmed_version_ = response.reply->commit_reply().version();
                                           continue_read(std::move(read));
                                         });
}

void TransactionState::continue_read(std::unique_ptr<PendingRead> read) {
  if (discard_error_) return finish_read(std::move(read), std::unexpected(*discard_error_));
  ReadDependency dependency = ReadDependency::servers;
  if (cached_reads_ && !read->operation.is_snapshot()) {
    dependency = read->operation.read_from_cache();
  } else if (cached_reads_ && cached_reads_->get_cache().get_overlay().get_newest_pending() != nullptr) {
    dependency = ReadDependency::pending_commit;
  }
  if (dependency == ReadDependency::pending_commit) {
    count_probe("read_waits_for_pending_commit");
    return blocked_reads_.push_back(std::move(read));
  }
  proto::Message message;
  if (dependency == ReadDependency::none || !read->operation.fill_request(*message.mutable_read_request())) {
    Result<ReadResult> result = read->operation.take_result();
    return finish_read(std::move(read), std::move(result));
  }
  if (needs_confirmation_) return confirm_version(std::move(read));
  proto::ReadRequest& request = *message.mutable_read_request();
  // A node chooses no version older than min_version, or else than the commits whose replies this client has received.
  // After a read without conflicts, only commits without writes can still land (R6).
  const Version min_version = cached_reads_ ? cached_reads_->get_cache().get_min_server_version() : 0;
  const bool needs_version = cached_reads_ && !cached_reads_->has_snapshot_version() &&
                             (get_snapshot_version() < min_version || read->operation.is_snapshot());
  request.set_version(needs_version ? 0 : get_snapshot_version());
  if (accepts_older_rows_ && request.version() == 0 && !read->operation.is_snapshot()) {
    request.set_min_version(is_safeguard_enabled("read_min_version") ? std::max<Version>(min_version, 1) : 1);
  }
  request.set_starts_transaction(needs_admission_ && get_snapshot_version() == 0);
  const Instant deadline = read->deadline;
  core_->get_dispatcher().submit_request(
      std::move(message), deadline,
      [this, read = std::move(read)](Response& response) mutable { handle_read_response(std::move(read), response); });
}

void TransactionState::resume_blocked_reads() {
  for (std::unique_ptr<PendingRead>& read : std::exchange(blocked_reads_, {})) continue_read(std::move(read));
}

void TransactionState::handle_read_response(std::unique_ptr<PendingRead> read, Response& response) {
  if (discard_error_) return continue_read(std::move(read));
  if (response.error) {
    return finish_read(std::move(read), std::unexpected(classify_unapplied_error(std::move(*response.error))));
  }
  const proto::ReadReply& reply = response.reply->read_reply();
  if (reply.version() < confirmed_version_) {
    return finish_read(std::move(read),
                       make_error(ErrorCode::protocol_error, "the node read version {}, below the confirmed version {}",
                                  reply.version(), confirmed_version_));
  }
  const Version requested_version = response.request.read_request().version();
  if (requested_version == 0 && reply.version() > get_snapshot_version()) {
    snapshot_version_.store(reply.version(), std::memory_order_relaxed);
  }
  if (reply.version() == 0 || (requested_version != 0 && reply.version() != requested_version)) {
    return finish_read(std::move(read), make_error(ErrorCode::protocol_error, "the node read version {} instead of {}",
                                                   reply.version(), requested_version));
  }
  if (cached_reads_ && read->operation.is_snapshot()) cached_reads_->set_snapshot_version(reply.version());
  if (Result<void> merged = read->operation.merge_reply(reply); !merged) {
    return finish_read(std::move(read), std::unexpected(std::move(merged.error())));
  }
  continue_read(std::move(read));
}

void TransactionState::finish_read(std::unique_ptr<PendingRead> read, Result<ReadResult>&& result) {
  --active_read_count_;
  if (!result && !read_error_) read_error_ = std::make_unique<Error>(result.error());
  read->callback(std::move(result));
  // Reads that end at once would otherwise recurse without bound.
  if (std::exchange(is_starting_reads_, true)) return;
  while (!waiting_reads_.empty() && can_start_read(*waiting_reads_.front())) {
    std::unique_ptr<PendingRead> next = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    activate_read(std::move(next));
  }
  is_starting_reads_ = false;
  if (reads_finished_task_ && !has_pending_reads()) {
    core_->get_delays().cancel_task(reads_finished_timeout_);
    std::exchange(reads_finished_task_, nullptr)();
  }
}

void TransactionState::wait_for_reads(Instant deadline, Task task) {
  if (!must_wait_for_reads()) return task();
  // The commit of a cached session may have stopped waiting, and been called again.
  core_->get_delays().cancel_task(reads_finished_timeout_);
  reads_finished_task_ = std::move(task);
  reads_finished_timeout_ =
      core_->get_delays().schedule_task(deadline, [this] { std::exchange(reads_finished_task_, nullptr)(); });
}

}  // namespace tillerkv::client
