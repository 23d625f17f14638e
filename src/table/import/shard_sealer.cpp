#include "table/import/shard_sealer.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

using Request = proto::StagingRequest;

constexpr Duration kRemovalInterval = 1s;
// Covers a file that was still being written when its job ended.
constexpr int kListingsPerChange = 60;
// Lets the loop handle its requests between two merged files.
constexpr Duration kMergeStepDelay = 100us;
constexpr std::uint64_t kMinFreeBytes = std::uint64_t{256} << 20;

}  // namespace

Result<void> check_staging_space(const RowStoreStatistics& statistics, std::size_t file_bytes) {
  const std::uint64_t min_bytes = std::max(kMinFreeBytes, statistics.disk_bytes / 16);
  if (statistics.free_disk_bytes == 0 || statistics.free_disk_bytes >= min_bytes + kStagingWriterCount * file_bytes)
    return {};
  return make_error(ErrorCode::out_of_space, "its disk has {} free bytes, and an import leaves {} to commits",
                    statistics.free_disk_bytes, min_bytes);
}

ShardSealer::ShardSealer(EventLoop& loop, ShardState& state, const Identity& identity)
    : state_(state),
      connections_(loop, identity),
      merge_timer_(loop.create_timer([this] { advance_merge(); })),
      removal_timer_(loop.create_timer([this] { remove_obsolete_files(); })) {
  removal_timer_->start(kRemovalInterval);
}

Result<proto::StagingReply> ShardSealer::handle_request(const Request& request, const ShardViewPtr& view) {
  proto::StagingReply reply;
  if (request.kind() == Request::READ) {
    // The sender's role has been checked for this job alone.
    if (StagedName::parse_name(request.file_name()).value_or(StagedName()).job_id != request.job_id()) {
      return make_error(ErrorCode::invalid_argument, "{} is no staged file of import job {}",
                        quote_key(request.file_name()), request.job_id());
    }
    Result<std::string> rows = read_file(request.file_name());
    RETURN_IF_ERROR(rows);
    reply.set_rows(std::move(*rows));
    return reply;
  }
  const ShardId shard_id{request.job_id(), request.shard().begin()};
  const bool starts_work = request.kind() == Request::SEAL || !request.relay_servers().empty();
  if (const auto work = work_.find(shard_id); work != work_.end() && starts_work) {
    if (!work->second) return reply;
    return std::unexpected(*work_.extract(work).mapped());
  }
  StagedFiles& staged_files = view->store->get_staged_files();
  Result<std::vector<StagedFile>> all_files = staged_files.list_files();
  RETURN_IF_ERROR(all_files);
  const ShardFiles files(*all_files, request.job_id(), {request.shard().begin(), request.shard().end()});
  if (request.kind() == Request::COUNT) {
    *reply.mutable_totals() = encode_totals(std::max(files.received.totals, files.merged.totals));
    if (request.needs_file_names()) {
      for (const StagedFile& file : files.received.files) reply.add_file_names(file.name);
    }
    if (starts_work) start_copy(shard_id, *view->layout.topology, request.relay_servers(0), files.received.files);
    return reply;
  }
  const RowTotals totals = decode_totals(request.totals());
  const ShardFiles::Group* sealed = files.find_sealed_group(totals);
  if (request.kind() == Request::LIST) {
    if (!sealed) return make_error(ErrorCode::unavailable, "it lacks sealed files with {} rows", totals.row_count);
    for (const StagedFile& file : sealed->files) reply.add_file_names(file.name);
  } else if (!sealed) {
    if (files.received.totals != totals) {
      return make_error(ErrorCode::unavailable, "it holds {} of {} staged rows", files.received.totals.row_count,
                        totals.row_count);
    }
    work_[shard_id];
    merges_.emplace_back(shard_id, view, files.received, FileMerger(staged_files, files.received.files));
    merge_timer_->start(kMergeStepDelay);
  } else if (request.relay_servers().empty()) {
    reply.set_is_complete(true);
  } else {
    start_copy(shard_id, *view->layout.topology, request.relay_servers(0), sealed->files);
  }
  return reply;
}

void ShardSealer::start_copy(const ShardId& shard_id, const proto::Topology& topology, const std::string& target_name,
                             const std::vector<StagedFile>& files) {
  const proto::Server* target = find_server(topology, target_name);
  if (!target) return;
  count_probe("import_files_copied");
  work_[shard_id];
  copy_files({.job_id = shard_id.first,
              .target = *target,
              .unsent_files = files,
              .handle_end = std::bind_front(&ShardSealer::end_work, this, shard_id)});
}

void ShardSealer::copy_files(Copy copy) { advance_copy(std::make_shared<Copy>(std::move(copy)), Request::FIND); }

void ShardSealer::end_work(const ShardId& shard_id, const Result<void>& result) {
  if (result) {
    work_.erase(shard_id);
  } else {
    work_[shard_id] = result.error();
  }
}

void ShardSealer::advance_merge() {
  const Result<bool> is_complete = write_merged_file(merges_.front());
  if (!is_complete || *is_complete) {
    end_work(merges_.front().shard_id, is_complete ? Result<void>() : std::unexpected(is_complete.error()));
    merges_.pop_front();
  }
  if (!merges_.empty()) merge_timer_->start(kMergeStepDelay);
}

Result<bool> ShardSealer::write_merged_file(Merge& merge) {
  const ShardViewPtr view = state_.view.get_value();
  const proto::ImportJob* job =
      view->store == merge.view->store ? find_job(*view->layout.topology, merge.shard_id.first) : nullptr;
  if (!job || !is_job_active(*job)) return true;
  StagedFiles& staged_files = view->store->get_staged_files();
  Result<std::string> rows = merge.merger.read_rows(kMaxStagedFileBytes);
  RETURN_IF_ERROR(rows);
  if (!rows->empty()) {
    RETURN_IF_ERROR(check_staging_space(view->store->get_statistics(), rows->size()));
    const StagedName name{.job_id = job->id(), .totals = compute_totals(*rows)};
    RETURN_IF_ERROR(staged_files.write_file(name.format_name(), *rows));
    merge.written_totals += name.totals;
    return false;
  }
  if (merge.written_totals != merge.input.totals) {
    return make_error(ErrorCode::corruption, "the merged rows of shard {} have another checksum than their files",
                      quote_key(merge.shard_id.second));
  }
  count_probe("import_files_merged");
  for (const StagedFile& file : merge.input.files) RETURN_IF_ERROR(staged_files.remove_file(file.name));
  return true;
}

Result<std::string> ShardSealer::read_file(const std::string& name) const {
  const ShardViewPtr view = state_.view.get_value();
  if (!view->store) return make_error(ErrorCode::unavailable, "its row store is closed");
  const StagedFile file{.name = name};
  return FileMerger(view->store->get_staged_files(), {&file, 1}).read_rows(kMaxStagedFileBytes);
}

void ShardSealer::advance_copy(const std::shared_ptr<Copy>& copy, Request::Kind kind) {
  if (copy->unsent_files.empty()) return copy->handle_end({});
  const auto message = std::make_shared<proto::Message>();
  Request& request = *message->mutable_staging_request();
  request.set_kind(kind);
  request.set_job_id(copy->job_id);
  request.set_server_name(copy->target.name());
  request.set_file_name(copy->unsent_files.back().name);
  if (kind == Request::WRITE) {
    Result<std::string> rows = read_file(request.file_name());
    if (!rows) return copy->handle_end(std::unexpected(rows.error()));
    request.set_rows(std::move(*rows));
  }
  connections_.send_request(copy->target.address(), message, [this, copy, kind](Result<proto::StagingReply> reply) {
    if (!reply) {
      return copy->handle_end(
          make_error(ErrorCode::unavailable, "table server {}: {}", copy->target.name(), reply.error().message));
    }
    if (kind == Request::FIND && !reply->is_complete()) return advance_copy(copy, Request::WRITE);
    if (kind == Request::WRITE) copy->handle_write();
    copy->unsent_files.pop_back();
    advance_copy(copy, Request::FIND);
  });
}

void ShardSealer::remove_obsolete_files() {
  removal_timer_->start(kRemovalInterval);
  const ShardViewPtr view = state_.view.get_value();
  if (!view->store || !view->layout.topology) return;
  const proto::Topology& topology = *view->layout.topology;
  std::string jobs;
  for (const proto::ImportJob& job : topology.imports()) {
    if (!is_job_active(job)) append_varint(jobs, job.id());
  }
  if (std::exchange(listed_jobs_, jobs) != jobs) remaining_listing_count_ = kListingsPerChange;
  if (remaining_listing_count_ == 0 && end_indexes_.empty()) return;
  const Result<std::vector<StagedFile>> files = view->store->get_staged_files().list_files();
  if (!files) return;
  remaining_listing_count_ = std::max(remaining_listing_count_ - 1, 0);
  const std::uint64_t durable_index =
      decode_position(view->store->get_durable_metadata()).value_or(ShardPosition{}).point.index;
  auto previous_indexes = std::exchange(end_indexes_, {});
  for (const StagedFile& file : *files) {
    const std::optional<StagedName> name = StagedName::parse_name(file.name);
    const proto::ImportJob* job = name ? find_job(topology, name->job_id) : nullptr;
    if (!name || name->job_id > get_last_job_id(topology) || (job && is_job_active(*job))) continue;
    const std::uint64_t end_index = previous_indexes.try_emplace(name->job_id, topology.index()).first->second;
    // A restart applies the publication again, unless it is flushed.
    const bool is_needed = durable_index < end_index && !(job && job->state() == proto::ImportJob::ABORTED);
    if (is_needed || !view->store->get_staged_files().remove_file(file.name)) end_indexes_[name->job_id] = end_index;
    if (is_needed) state_.requested_flush_index = std::max(state_.requested_flush_index.load(), end_index);
  }
}

}  // namespace tillerkv
