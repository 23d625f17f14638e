#include "import/part_importer.h"

#include "common/bytes.h"
#include "common/test_hooks.h"
#include "import/published_part_lookup.h"
#include "import/publisher.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using Request = proto::ImportRequest;

constexpr int kRunNumberBits = 48;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 1s;

proto::ImportJob describe_job(const ImportPlan& plan) {
  proto::ImportJob job;
  job.set_name(plan.job_name);
  job.set_begin(plan.range.begin);
  job.set_end(plan.range.end);
  job.set_part_count(plan.part_count);
  job.set_replaces_rows(plan.replaces_rows);
  job.set_kind(plan.kind);
  job.set_backup_id(plan.backup_id);
  job.set_source_version(plan.backup_version);
  return job;
}

// Returns a range with short bounds that contains the plan's keys, apart from those just below a long plan.range.end.
// It affects only the placement.
KeyRange compute_span(const ImportPlan& plan) {
  if (plan.sampled_bytes == 0) return {plan.range.begin, plan.range.begin};
  const std::size_t max_bytes = plan.range.begin.size() + kMaxSpanSuffixBytes;
  const std::string end = plan.last_key.size() < max_bytes ? get_successor_key(plan.last_key)
                                                           : get_prefix_range(plan.last_key.substr(0, max_bytes)).end;
  return {plan.first_key.substr(0, max_bytes), std::min(end, plan.range.end).substr(0, max_bytes)};
}

// A sample key can be a shard's bound, which is up to one byte longer than a key.
std::string pack_sample(const std::vector<std::string>& sample_keys, const KeyRange& span) {
  std::vector<std::string_view> keys;
  for (const std::string_view sample_key : sample_keys) {
    const std::string_view key = sample_key.substr(0, kMaxKeyBytes);
    if (span.begin <= key && key < span.end) keys.push_back(key);
  }
  for (std::size_t stride = 1;; stride *= 2) {
    std::string packed;
    for (std::size_t index = stride / 2; index < keys.size(); index += stride) append_string(packed, keys[index]);
    if (packed.size() <= kMaxImportSampleBytes) return packed;
  }
}

std::vector<std::string> list_servers(const proto::ImportReply& state, std::string_view key) {
  const auto shard =
      std::ranges::partition_point(state.shards(), [&](const auto& other) { return other.end() <= key; });
  if (shard == state.shards().end()) return {};
  return {shard->servers().begin(), shard->servers().end()};
}

}  // namespace

PartImporter::PartImporter(const Database& database, ImportPlan plan, Duration timeout)
    : plan_(std::move(plan)), client_(database, describe_job(plan_), timeout, plan_.cursor_condition) {}

PartImporter::Status PartImporter::get_status() const {
  const proto::ImportJob& job = client_.get_state()->job();
  const proto::ImportPart* part = find_part(job, plan_.part_index);
  return {job.id(), part && part->is_staged() ? std::optional(decode_totals(part->totals())) : std::nullopt,
          are_all_parts_staged(job), job.version()};
}

Future<PartImporter::Status> PartImporter::begin_part() {
  return client_.run_on_loop<Status>([this] { return reserve_and_place(); });
}

Future<PartImporter::Status> PartImporter::reserve_and_place() {
  Result<void> reserved = co_await reserve_range();
  while (!reserved && reserved.error().code == ErrorCode::conflict) reserved = co_await reserve_range();
  CO_RETURN_IF_ERROR(reserved);
  if (published_part_) {
    co_return Status{published_part_->job_id(), RowTotals{published_part_->row_count()}, /*are_all_parts_staged=*/true,
                     published_part_->version()};
  }
  const proto::ImportJob job = client_.get_state()->job();
  if (get_job_range(job) != plan_.range || job.part_count() != plan_.part_count ||
      job.replaces_rows() != plan_.replaces_rows) {
    co_return make_error(ErrorCode::invalid_argument, "the active import job {} has the range {} and {} part(s)",
                         quote_key(job.name()), quote_range(get_job_range(job)), job.part_count());
  }
  if (!plan_.has_source_of(job)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "another command has begun job {} with version {} of backup {:016x}", quote_key(job.name()),
                         job.source_version(), job.backup_id());
  }
  client_.adopt_job(job.id());
  if (!find_part(job, plan_.part_index)) CO_RETURN_IF_ERROR(co_await register_part());
  CO_RETURN_IF_ERROR(client_.check_job());
  const proto::ImportPart* part = find_part(client_.get_state()->job(), plan_.part_index);
  if (!part || part->fingerprint() != plan_.fingerprint) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "part {} of import job {} has begun with other input; pass the same, or end the job with --abort",
        plan_.part_index, quote_key(plan_.job_name));
  }
  for (const proto::ImportShard& shard : client_.get_state()->shards()) shard_ends_.push_back(shard.end());
  co_return get_status();
}

Future<void> PartImporter::reserve_range() {
  CO_RETURN_IF_ERROR(co_await client_.send_step(Request::QUERY));
  const std::shared_ptr<const proto::ImportReply> state = client_.get_state();
  if (state->has_job() && is_job_active(state->job())) co_return {};
  if (!plan_.replaces_rows) {
    proto::ImportPart part;
    part.set_index(plan_.part_index);
    part.set_fingerprint(plan_.fingerprint);
    Result<PublishedInput> input = co_await find_published_input(client_, describe_job(plan_), std::move(part));
    CO_RETURN_IF_ERROR(input);
    const std::optional<proto::PublishedPart>& published = input->part;
    if (published && input->replacement_version != 0) {
      co_return make_error(
          ErrorCode::invalid_argument,
          "import job {} published this input at version {}, and another import at version {}, such as a restore, has "
          "replaced its rows; nothing was changed. To import it a second time, clear the prefix and "
          "pass another --job",
          quote_key(plan_.job_name), published->version(), input->replacement_version);
    }
    // This first check keeps a mistaken command from rejecting the writes to a range that is in use.
    const Result<void> emptiness = co_await check_range_is_empty();
    if (published && !input->is_from_backup && !emptiness && emptiness.error().code == ErrorCode::invalid_argument) {
      for (const proto::KeyRange& lost : state->lost_ranges()) {
        if (lost.end() <= plan_.range.begin || lost.begin() >= plan_.range.end) continue;
        co_return make_error(
            ErrorCode::range_lost,
            "this input was published at version {}, and the range {} has been lost since; nothing was "
            "changed. To import it again, clear the other keys of the prefix, and pass another --job",
            published->version(), quote_range({lost.begin(), lost.end()}));
      }
      published_part_ = published;
      co_return {};
    }
    CO_RETURN_IF_ERROR(emptiness);
    if (input->is_staged_in_backup) {
      co_return make_error(ErrorCode::invalid_argument,
                           "import job {} may have published this input before the restore or promotion of this "
                           "cluster; nothing was changed. If its rows were never served here, pass another --job",
                           quote_key(plan_.job_name));
    }
    // The repetition of an interrupted command cannot be told from a deliberate second import. Only an import
    // without any row may begin again; an empty part would let the others join it.
    if (published && (published->row_count() > 0 || plan_.part_count > 1)) {
      co_return make_error(
          ErrorCode::invalid_argument,
          "import job {} published this input at version {}, and its rows have been deleted or lost since; "
          "nothing was changed. To import it a second time, pass another --job",
          quote_key(plan_.job_name), published->version());
    }
  }
  Request request;
  request.set_last_job_id(state->last_job_id());
  co_return co_await client_.send_step(Request::RESERVE, std::move(request));
}

// Fails with invalid_argument if it finds a row.
Future<void> PartImporter::check_range_is_empty() {
  // A full restore has found the cluster empty, and has made it refuse all reads and commits since. Other imports of
  // system rows are placed like it.
  if (plan_.range.end > kSystemKeyBegin) {
    if (client_.get_state()->job().state() != proto::ImportJob::PUBLISHED) co_return {};
    co_return make_error(ErrorCode::invalid_argument, "the cluster is not empty: it holds the rows of a backup");
  }
  Result<std::vector<KeyRange>> ranges = co_await list_readable_ranges(client_.get_raw_client(), plan_.range);
  CO_RETURN_IF_ERROR(ranges);
  // A standby cluster confirms no version.
  Result<Version> version = plan_.cursor_condition.value_or(proto::CursorCondition()).read_version();
  if (!plan_.cursor_condition) version = co_await client_.get_raw_client().confirm_version();
  CO_RETURN_IF_ERROR(version);
  std::optional<Instant> deadline;
  for (KeyRange& range : *ranges) {
    while (range.begin < range.end) {
      if (plan_.part_count > 1 && !plan_.replaces_rows) {
        // Another part may have completed this check, and split the range into thousands of shards since.
        std::ignore = co_await client_.refresh_state();
        const proto::ImportJob& job = client_.get_state()->job();
        if (is_job_active(job) && !job.parts().empty()) co_return {};
      }
      Result<proto::RangeReply> page = co_await client_.get_raw_client().read_page(*version, range, /*limit=*/1);
      // Only the check under the reservation is binding, and the range has the same rows at all its versions.
      if (!page && page.error().code == ErrorCode::transaction_too_old && !plan_.cursor_condition) {
        if (!deadline) deadline = client_.compute_deadline(page.error());
        CO_RETURN_IF_ERROR(co_await client_.wait_for_retry(page.error(), *deadline, kMinRetryDelay));
        version = co_await client_.get_raw_client().confirm_version();
        CO_RETURN_IF_ERROR(version);
        continue;
      }
      CO_RETURN_IF_ERROR(page);
      deadline.reset();
      if (page->row_count() > 0) {
        co_return make_error(ErrorCode::invalid_argument, "the range {} is not empty: it holds the key {}",
                             quote_range(plan_.range), quote_key(ByteReader(page->rows()).read_string()));
      }
      range.begin = page->has_resume_key() ? page->resume_key() : range.end;
    }
  }
  co_return {};
}

Future<void> PartImporter::register_part() {
  bool is_empty = true;
  // A part is registered only after this check, and the reservation has excluded all writes since.
  if (plan_.replaces_rows || client_.get_state()->job().parts().empty()) {
    Result<void> emptiness = co_await check_range_is_empty();
    is_empty = emptiness.has_value() || !is_safeguard_enabled("import_emptiness");
    if (!is_empty && emptiness.error().code != ErrorCode::invalid_argument) co_return emptiness;
    if (!is_empty && !plan_.replaces_rows) {
      Result<proto::ImportJob> job = co_await send_abort(emptiness.error().message);
      CO_RETURN_IF_ERROR(job);
      co_return job->state() == proto::ImportJob::PUBLISHED ? Result<void>() : emptiness;
    }
  }
  const KeyRange span = compute_span(plan_);
  Request request;
  request.mutable_part()->set_index(plan_.part_index);
  request.mutable_part()->set_fingerprint(plan_.fingerprint);
  request.mutable_part()->set_begin(span.begin);
  request.mutable_part()->set_end(span.end);
  // Moving a populated range would copy the rows that are about to be replaced.
  if (is_empty) request.set_sample_keys(pack_sample(plan_.sample_keys, span));
  request.set_sampled_bytes(plan_.sampled_bytes);
  const Result<void> result = co_await client_.send_step(Request::BEGIN_PART, std::move(request));
  if (!result && result.error().code == ErrorCode::too_large) std::ignore = co_await send_abort(result.error().message);
  co_return result;
}

Future<RowTotals> PartImporter::stage_sorted_run(std::uint64_t run_number, std::string_view rows) {
  std::vector<std::shared_ptr<proto::Message>> messages;
  RowTotals run_totals;
  while (!rows.empty()) {
    const std::string_view first_key = ByteReader(rows).read_string();
    const auto shard_end = std::ranges::upper_bound(shard_ends_, first_key);
    if (first_key < plan_.range.begin || shard_end == shard_ends_.end()) {
      co_return make_error(ErrorCode::invalid_argument, "the key {} is outside {}", quote_key(first_key),
                           quote_range(plan_.range));
    }
    RowTotals totals;
    std::size_t file_bytes = 0;
    for (ByteReader reader(rows); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      const std::string_view value = reader.read_string();
      const std::size_t end_offset = rows.size() - reader.get_remaining().size();
      if (key >= *shard_end || end_offset > kMaxStagedFileBytes) break;
      totals.add_row(key, value);
      file_bytes = end_offset;
    }
    proto::StagingRequest& request =
        *messages.emplace_back(std::make_shared<proto::Message>())->mutable_staging_request();
    request.set_rows(rows.data(), file_bytes);
    *request.mutable_totals() = encode_totals(totals);
    rows.remove_prefix(file_bytes);
    run_totals += totals;
  }
  const std::uint64_t source = (std::uint64_t{plan_.part_index} + 1) << kRunNumberBits | run_number;
  const auto stage_files = [&] {
    std::vector<Future<void>> futures;
    for (std::shared_ptr<proto::Message>& message : messages) {
      proto::StagingRequest& request = *message->mutable_staging_request();
      request.set_file_name(
          StagedName{client_.get_state()->job().id(), source, decode_totals(request.totals())}.format_name());
      futures.push_back(stage_file(std::move(message)));
    }
    return wait_for_all(std::move(futures));
  };
  CO_RETURN_IF_ERROR(co_await client_.run_on_loop<void>(stage_files));
  co_return run_totals;
}

Future<void> PartImporter::stage_file(std::shared_ptr<proto::Message> message) {
  const std::string_view first_key = ByteReader(message->staging_request().rows()).read_string();
  std::optional<Instant> deadline;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    CO_RETURN_IF_ERROR(client_.check_job());
    const std::vector<std::string> server_names = list_servers(*client_.get_state(), first_key);
    std::ignore = co_await client_.acquire_slots(server_names);
    // A slow server may have been reported during that wait.
    if (server_names != list_servers(*client_.get_state(), first_key)) {
      client_.release_slots(server_names);
      continue;
    }
    const Result<void> result = co_await write_file(message, server_names);
    client_.release_slots(server_names);
    if (result) co_return {};
    // An overloaded server is writing other files.
    if (!deadline || result.error().code == ErrorCode::overloaded) deadline = client_.compute_deadline(result.error());
    client_.start_refresh();
    if (const Result<void> retry = co_await client_.wait_for_retry(result.error(), *deadline, delay); !retry) {
      co_return co_await client_.stop_staging(retry.error());
    }
  }
}

Future<void> PartImporter::write_file(std::shared_ptr<proto::Message> message, std::vector<std::string> server_names) {
  const auto send_without_rows = [&](proto::StagingRequest::Kind kind, const std::string& name) {
    const auto request = std::make_shared<proto::Message>();
    request->mutable_staging_request()->set_kind(kind);
    request->mutable_staging_request()->set_file_name(message->staging_request().file_name());
    return client_.send_staging_request(name, request);
  };
  std::vector<Future<proto::StagingReply>> replies;
  replies.reserve(server_names.size());
  for (const std::string& name : server_names) replies.push_back(send_without_rows(proto::StagingRequest::FIND, name));
  std::vector<std::string> target_names;
  Result<void> admission;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    Result<proto::StagingReply> reply = co_await std::move(replies[index]);
    if (reply && !reply->is_complete()) target_names.push_back(server_names[index]);
    if (!reply && (admission || admission.error().code == ErrorCode::overloaded))
      admission = std::unexpected(reply.error());
  }
  if (!admission) {
    // Slots that waited for a slow server would make the other replicas slow too.
    for (const std::string& name : target_names)
      std::ignore = co_await send_without_rows(proto::StagingRequest::WRITE, name);
    co_return admission;
  }
  if (target_names.empty()) {
    count_probe("import_file_skipped");
    co_return {};
  }
  // The last server of the chain relays nothing, so the servers take turns.
  std::ranges::rotate(target_names,
                      target_names.begin() + static_cast<std::ptrdiff_t>(++file_count_ % target_names.size()));
  message->mutable_staging_request()->mutable_relay_servers()->Assign(target_names.begin() + 1, target_names.end());
  const Instant start_time = client_.get_time();
  Result<proto::StagingReply> reply = co_await client_.send_staging_request(target_names.front(), message);
  CO_RETURN_IF_ERROR(reply);
  record_delays(target_names, *reply, start_time);
  co_return {};
}

void PartImporter::record_delays(std::span<const std::string> chain_names, proto::StagingReply& reply,
                                 Instant start_time) {
  SlowServerDetector::Delays delays;
  add_transfer_delay(client_.get_time() - start_time, reply);
  for (int index = 0; index < std::min<int>(std::ssize(chain_names), reply.delays_us_size()); ++index) {
    delays[chain_names[index]] = reply.delays_us(index) * 1us;
  }
  const std::optional<std::string> slow_name = slow_server_detector_.add_file(delays, client_.get_time());
  if (slow_name) client_.report_slow_server(*slow_name);
}

Future<PartImporter::Status> PartImporter::finish_part(RowTotals totals) {
  return client_.run_on_loop<Status>([this, totals] { return record_totals(totals); });
}

Future<PartImporter::Status> PartImporter::record_totals(RowTotals totals) {
  Request request;
  request.mutable_part()->set_index(plan_.part_index);
  *request.mutable_part()->mutable_totals() = encode_totals(totals);
  CO_RETURN_IF_ERROR(co_await client_.send_step(Request::FINISH_PART, std::move(request)));
  CO_RETURN_IF_ERROR(client_.check_job());
  co_return get_status();
}

Future<Version> PartImporter::publish_job(std::function<void(std::string_view)> report_wait) {
  return client_.run_on_loop<Version>(
      [this, report_wait = std::move(report_wait)] { return publish_staged_job(client_, report_wait); });
}

Future<proto::ImportJob> PartImporter::abort_job(std::string reason, std::uint64_t job_id) {
  return client_.run_on_loop<proto::ImportJob>([this, reason = std::move(reason), job_id] {
    if (job_id != 0) client_.adopt_job(job_id);
    return send_abort(reason);
  });
}

Future<proto::ImportJob> PartImporter::send_abort(std::string reason) {
  CO_RETURN_IF_ERROR(co_await client_.send_step(Request::QUERY));
  if (client_.get_state()->has_job() && is_job_active(client_.get_state()->job())) {
    client_.adopt_job(client_.get_state()->job().id());
    Request request;
    request.set_abort_reason(reason.substr(0, kMaxAbortReasonBytes));
    CO_RETURN_IF_ERROR(co_await client_.send_step(Request::ABORT, std::move(request)));
  }
  co_return client_.get_state()->job();
}

}  // namespace tillerkv
