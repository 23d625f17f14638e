#include "archive/writer/staged_row_copier.h"

#include <ranges>

#include "common/bytes.h"
#include "protocol/rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// A file ends with the first staged file that takes it past this size.
constexpr std::size_t kTargetFileBytes = std::size_t{8} << 20;
// Each check advances the version of an idle cluster.
constexpr Duration kEndCheckInterval = 30s;

Result<proto::StagingReply> send_request(JobClient& client, const std::string& server_name,
                                         const proto::StagingRequest& request) {
  const auto message = std::make_shared<proto::Message>();
  *message->mutable_staging_request() = request;
  return blocking::wait_for(
      client.run_on_loop<proto::StagingReply>([&] { return client.send_staging_request(server_name, message); }));
}

// Returns the packed rows of the file, which have the totals in its name.
Result<std::string> read_staged_file(JobClient& client, const std::string& server_name, const std::string& file_name) {
  proto::StagingRequest request;
  request.set_kind(proto::StagingRequest::READ);
  request.set_file_name(file_name);
  Result<proto::StagingReply> reply = send_request(client, server_name, request);
  RETURN_IF_ERROR(reply);
  const std::optional<StagedName> name = StagedName::parse_name(file_name);
  if (name && name->totals == compute_totals(reply->rows())) return std::move(*reply->mutable_rows());
  return make_error(ErrorCode::corruption, "the staged file {} of table server {} has another checksum",
                    quote_key(file_name), server_name);
}

}  // namespace

void StagedRowCopier::set_awaited_jobs(const proto::ImportReply& reply) {
  const std::lock_guard lock(mutex_);
  std::map<std::uint64_t, proto::StagedCopyReport> copies;
  for (const std::uint64_t job_id : reply.awaited_job_ids()) (copies[job_id] = copies_[job_id]).set_job_id(job_id);
  copies_ = std::move(copies);
}

void StagedRowCopier::describe_copies(proto::ArchiveReport& report) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [job_id, copy] : copies_) *report.add_staged_copies() = copy;
}

void StagedRowCopier::update_copy(std::uint64_t job_id, const std::function<void(proto::StagedCopyReport&)>& update) {
  const std::lock_guard lock(mutex_);
  if (const auto copy = copies_.find(job_id); copy != copies_.end()) update(copy->second);
}

void StagedRowCopier::close_copier() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  const std::shared_ptr<JobClient> client = client_;
  lock.unlock();
  if (client) std::ignore = blocking::wait_for(client->close_client());
}

Result<void> StagedRowCopier::query_job(
    std::uint64_t job_id, const std::function<Result<void>(JobClient&, const proto::ImportReply&)>& run_job) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return make_error(ErrorCode::closed, "the writer has stopped");
  const auto client = client_ = std::make_shared<JobClient>(database_, proto::ImportJob(), options_.request_timeout);
  lock.unlock();
  Result<void> result = blocking::wait_for(client->run_on_loop<void>([&] {
    client->adopt_job(job_id);
    return client->send_step(proto::ImportRequest::QUERY);
  }));
  if (result) result = run_job(*client, *client->get_state());
  std::ignore = blocking::wait_for(client->close_client());
  lock.lock();
  client_.reset();
  return result;
}

Result<void> StagedRowCopier::run_step() {
  Result<void> first_result = remove_unused_copies();
  proto::ArchiveReport report;
  describe_copies(report);
  for (const proto::StagedCopyReport& awaited : report.staged_copies()) {
    if (awaited.is_complete()) continue;
    const Result<void> result = query_job(awaited.job_id(), std::bind_front(&StagedRowCopier::copy_job, this));
    update_copy(awaited.job_id(), [&](proto::StagedCopyReport& copy) {
      copy.set_error(result ? "" : result.error().message.substr(0, kMaxCopyErrorBytes));
    });
    if (first_result) first_result = result;
  }
  return first_result;
}

Result<void> StagedRowCopier::copy_job(JobClient& client, const proto::ImportReply& state) {
  const proto::ImportJob& job = state.job();
  const std::vector<RowTotals> shard_totals = decode_shard_totals(state.sealed_totals());
  // The job has ended, or its importer has not reached this leader or sealed the present shards yet.
  if (shard_totals.empty() || std::ssize(shard_totals) != state.shards_size()) return {};
  const auto list_slices = [&](const ArchiveManifest& manifest) {
    return assign_slices(get_job_range(job), manifest.list_staged_files(job.id()));
  };
  RETURN_IF_ERROR(writer_.publish_staged_files());
  std::vector<std::pair<int, KeyRange>> parts;  // Each lies in the shard with that index.
  for (const FileSlice& slice : writer_.inspect_manifest(list_slices)) {
    if (slice.file) {
      update_copy(job.id(), [](proto::StagedCopyReport& copy) { copy.set_has_files(true); });
      continue;
    }
    const auto& shards = state.shards();
    auto shard = std::ranges::upper_bound(shards, slice.range.begin, {}, &proto::ImportShard::end);
    for (; shard != shards.end() && shard->begin() < slice.range.end; ++shard) {
      parts.emplace_back(shard - shards.begin(), KeyRange{std::max(slice.range.begin, shard->begin()),
                                                          std::min(slice.range.end, shard->end())});
    }
  }
  Transfer transfer(options_, "copied", /*expected_bytes=*/0);
  RETURN_IF_ERROR(transfer.run_tasks(parts.size(), [&](std::size_t part_index) {
    auto [shard_index, range] = parts[part_index];
    const proto::ImportShard& shard = state.shards(shard_index);
    proto::StagingRequest request;
    request.set_kind(proto::StagingRequest::LIST);
    request.mutable_shard()->set_begin(shard.begin());
    request.mutable_shard()->set_end(shard.end());
    *request.mutable_totals() = encode_totals(shard_totals[shard_index]);
    Result<void> result = make_error(ErrorCode::unavailable, "no table server stages {}", quote_range(range));
    for (int attempt = 0; attempt < shard.servers_size() && !result; ++attempt) {
      const std::string& server_name = shard.servers((shard_index + attempt) % shard.servers_size());
      result = copy_range(client, job.id(), server_name, request, range, transfer);
    }
    return result;
  }));
  // The files must have the history that the manifest names.
  RETURN_IF_ERROR(writer_.get_history_guard().confirm_history(client.get_raw_client()));
  RETURN_IF_ERROR(writer_.publish_staged_files());
  const auto has_rows = [&](const ArchiveManifest& manifest) {
    return manifest.has_staged_rows(job.id(), get_job_range(job), sum_part_totals(job));
  };
  if (writer_.inspect_manifest(has_rows)) {
    update_copy(job.id(), [](proto::StagedCopyReport& copy) { copy.set_is_complete(true); });
    return {};
  }
  RETURN_IF_ERROR(writer_.remove_staged_files(job.id()));
  return make_error(ErrorCode::corruption, "the copied rows of import job {} have another checksum than its parts",
                    quote_key(job.name()));
}

Result<void> StagedRowCopier::copy_range(JobClient& client, std::uint64_t job_id, const std::string& server_name,
                                         const proto::StagingRequest& list_request, KeyRange& range,
                                         Transfer& transfer) {
  const Result<proto::StagingReply> listing = send_request(client, server_name, list_request);
  RETURN_IF_ERROR(listing);
  std::string rows;
  const auto store_rows = [&](std::string_view end) -> Result<void> {
    RETURN_IF_ERROR(writer_.add_staged_file(job_id, {range.begin, std::string(end)}, rows));
    range.begin = end;
    rows.clear();
    update_copy(job_id, [](proto::StagedCopyReport& copy) {
      copy.set_has_files(true);
      copy.clear_error();
    });
    return {};
  };
  for (const std::string& file_name : listing->file_names()) {
    const Result<std::string> file_rows = read_staged_file(client, server_name, file_name);
    RETURN_IF_ERROR(file_rows);
    TransferTotals totals{.byte_count = file_rows->size()};
    bool is_full = rows.size() >= kTargetFileBytes;
    for (ByteReader reader(*file_rows); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      const std::string_view value = reader.read_string();
      if (key < range.begin || key >= range.end) continue;
      if (std::exchange(is_full, false)) RETURN_IF_ERROR(store_rows(key));
      append_row(rows, key, value);
      ++totals.row_count;
    }
    if (totals.row_count > 0) RETURN_IF_ERROR(transfer.add_progress(totals));
  }
  return store_rows(range.end);
}

// A publication takes its files when the archive's log reaches it. Those that remain after that are unused.
Result<void> StagedRowCopier::remove_unused_copies() {
  const std::vector<std::uint64_t> job_ids = writer_.inspect_manifest(&ArchiveManifest::list_staged_job_ids);
  std::erase_if(end_checks_, [&](const auto& entry) { return !std::ranges::binary_search(job_ids, entry.first); });
  for (const std::uint64_t job_id : job_ids) {
    bool is_awaited = false;
    update_copy(job_id, [&](const proto::StagedCopyReport& /*copy*/) { is_awaited = true; });
    if (is_awaited) {
      end_checks_.erase(job_id);
      continue;
    }
    EndCheck& check = end_checks_.try_emplace(job_id, blocking::get_time()).first->second;
    if (!check.version && blocking::get_time() >= check.time) {
      RETURN_IF_ERROR(query_job(job_id, [&](JobClient& client, const proto::ImportReply& state) -> Result<void> {
        if (state.has_job() && is_job_active(state.job())) return {};
        const Result<Version> version = blocking::wait_for(client.get_raw_client().confirm_version());
        RETURN_IF_ERROR(version);
        check.version = *version;
        return {};
      }));
      check.time = blocking::get_time() + kEndCheckInterval;
    }
    if (check.version && writer_.inspect_manifest(&ArchiveManifest::get_state).last_version() >= *check.version) {
      RETURN_IF_ERROR(writer_.remove_staged_files(job_id));
    }
  }
  return {};
}

}  // namespace tillerkv
