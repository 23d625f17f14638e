#include "import/published_part_lookup.h"

#include <algorithm>

#include "common/bytes.h"
#include "protocol/published_parts.h"

namespace tillerkv {
namespace {

constexpr Duration kRetryDelay = 5ms;

Future<proto::RangeReply> read_current_page(JobClient& client, KeyRange range) {
  for (std::optional<Instant> deadline;;) {
    Result<Version> version = co_await client.get_raw_client().confirm_version();
    CO_RETURN_IF_ERROR(version);
    Result<proto::RangeReply> page = co_await client.get_raw_client().read_page(*version, range);
    if (page || page.error().code != ErrorCode::transaction_too_old) co_return page;
    if (!deadline) deadline = client.compute_deadline(page.error());
    CO_RETURN_IF_ERROR(co_await client.wait_for_retry(page.error(), *deadline, kRetryDelay));
  }
}

Future<std::optional<proto::PublishedPart>> read_published_part(JobClient& client, std::string key) {
  const KeyRange range{key, get_successor_key(key)};
  Result<proto::RangeReply> page = co_await read_current_page(client, range);
  CO_RETURN_IF_ERROR(page);
  if (page->row_count() == 0) co_return std::optional<proto::PublishedPart>();
  ByteReader reader(page->rows());
  reader.read_string();
  const std::string_view row = reader.read_string();
  proto::PublishedPart part;
  if (part.ParseFromArray(row.data(), static_cast<int>(row.size()))) co_return std::optional(std::move(part));
  co_return make_error(ErrorCode::corruption, "the row {} is no PublishedPart", quote_key(key));
}

// Yields the last version after `after_version` at which a prefix restore or a refill replaced rows of `range`, or 0.
Future<Version> find_replacement_version(JobClient& client, KeyRange range, Version after_version) {
  Version version = 0;
  KeyRange keys = get_prefix_range(std::string(kReplacedRangePrefix));
  for (keys.begin = make_replaced_range_key(after_version + 1); keys.begin < keys.end;) {
    Result<proto::RangeReply> page = co_await read_current_page(client, keys);
    CO_RETURN_IF_ERROR(page);
    for (ByteReader reader(page->rows()); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      const std::string_view row = reader.read_string();
      proto::KeyRange replaced;
      if (!replaced.ParseFromArray(row.data(), static_cast<int>(row.size()))) {
        co_return make_error(ErrorCode::corruption, "the row {} is no KeyRange", quote_key(key));
      }
      if (replaced.begin() < range.end && range.begin < replaced.end()) version = parse_replaced_range_key(key);
    }
    keys.begin = page->has_resume_key() ? page->resume_key() : keys.end;
  }
  co_return version;
}

// Yields RestoreState::first_version. Only this step of a restore needs no admin role, and it advances past version 0.
Future<Version> read_first_version(JobClient& client) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  request.mutable_admin()->mutable_restore()->set_step(proto::AdminRequest::Restore::ADVANCE_VERSION);
  request.mutable_admin()->mutable_restore()->set_backup_id(1);
  Result<proto::CommitReply> reply = co_await client.get_raw_client().send_commit(std::move(request));
  CO_RETURN_IF_ERROR(reply);
  co_return reply->restore_state().first_version();
}

}  // namespace

Future<PublishedInput> find_published_input(JobClient& client, proto::ImportJob job, proto::ImportPart part) {
  const std::shared_ptr<const proto::ImportReply> state = client.get_state();
  const std::string key = make_published_part_key(job, part);
  PublishedInput input;
  for (const proto::ImportPart& other : state->job().parts()) {
    if (make_published_part_key(state->job(), other) == key) input.part = describe_published_part(state->job(), other);
  }
  // A cluster refuses reads during a full restore.
  if (job.end() > kSystemKeyBegin) co_return input;
  // While the records are lost, only a refill proceeds, and only if the leader's list of jobs replaces them.
  if (!input.part && overlaps_lost_range(*state, get_prefix_range(std::string(kPublishedPartPrefix))) &&
      overlaps_lost_range(*state, get_job_range(job))) {
    if (!state->may_record_other_job()) co_return input;
    co_return make_error(ErrorCode::range_lost,
                         "import job {} may have published this input before, and the records of imports are lost; "
                         "nothing was changed. Run `restore --lost-shards` first",
                         quote_key(job.name()));
  }
  if (!input.part) {
    auto stored = co_await read_published_part(client, key);
    CO_RETURN_IF_ERROR(stored);
    input.part = std::move(*stored);
  }
  Result<std::optional<proto::PublishedPart>> staged;
  if (!input.part) staged = co_await read_published_part(client, make_staged_part_key(job, part));
  CO_RETURN_IF_ERROR(staged);
  if (!input.part && !*staged) co_return input;
  Result<Version> first_version = co_await read_first_version(client);
  CO_RETURN_IF_ERROR(first_version);
  input.is_staged_in_backup = *staged && (*staged)->version() != *first_version;
  if (!input.part) co_return input;
  input.is_from_backup = input.part->version() < *first_version;
  Result<Version> replacement_version =
      co_await find_replacement_version(client, get_job_range(job), input.part->version());
  CO_RETURN_IF_ERROR(replacement_version);
  input.replacement_version = *replacement_version;
  // An import into a shorter prefix has also found this one empty.
  for (std::size_t length = 0; length <= job.begin().size(); ++length) {
    const std::string range_key = make_imported_range_key(get_prefix_range(job.begin().substr(0, length)));
    auto last = co_await read_published_part(client, range_key);
    CO_RETURN_IF_ERROR(last);
    if (*last && (*last)->version() > input.part->version()) {
      input.replacement_version = std::max(input.replacement_version, (*last)->version());
    }
  }
  co_return input;
}

}  // namespace tillerkv
