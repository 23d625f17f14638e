#include "client/feed/log_page.h"

#include "client/client_core.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

ChangeMutation::Type convert_type(MutationType type) {
  using enum ChangeMutation::Type;
  switch (type) {
    case MutationType::set:
    case MutationType::set_versionstamped_key:
      return set;
    case MutationType::clear:
      return clear;
    case MutationType::clear_range:
      return clear_range;
    case MutationType::add:
    case MutationType::truncating_add:
      return add;
    case MutationType::set_max:
      return set_max;
    case MutationType::set_min:
      return set_min;
  }
  std::unreachable();
}

}  // namespace

void append_clipped_mutation(const Mutation& mutation, const KeyRange& range, bool is_import,
                             std::vector<ChangeMutation>& mutations) {
  const ChangeMutation::Type type = convert_type(mutation.type);
  if (type == ChangeMutation::Type::clear_range) {
    const std::string_view begin = std::max<std::string_view>(mutation.key, range.begin);
    const std::string_view end = std::min<std::string_view>(mutation.operand, range.end);
    if (begin >= end) return;
    mutations.push_back(
        {.type = is_import ? ChangeMutation::Type::import : type, .key = std::string(begin), .end = std::string(end)});
  } else if (mutation.key >= range.begin && mutation.key < range.end) {
    ChangeMutation& added = mutations.emplace_back(type, std::string(mutation.key));
    if (is_atomic(mutation.type)) {
      added.delta = static_cast<std::int64_t>(ByteReader(mutation.operand).read_fixed64());
    } else {
      added.value = mutation.operand;
    }
  }
}

proto::Message encode_log_query(const LogQuery& query) {
  proto::Message message;
  proto::LogPageRequest& request = *message.mutable_log_page_request();
  request.mutable_range()->set_begin(query.range.begin);
  request.mutable_range()->set_end(query.range.end);
  request.set_after_version(query.after_version);
  request.set_until_version(query.until_version);
  return message;
}

Result<LogPage> decode_log_page(Response& response) {
  if (response.error) return std::unexpected(std::move(*response.error));
  proto::LogPageReply& reply = *response.reply->mutable_log_page_reply();
  LogPage page{.version = reply.version(), .commit_time_ms = reply.commit_time_ms()};
  for (std::string& bytes : *reply.mutable_records()) {
    Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    page.records.push_back(std::move(*record));
  }
  return page;
}

Future<LogPage> read_log_page(const RawClient& client, const LogQuery& query) {
  const std::shared_ptr<ClientCore> core = client.get_core();
  return core->start_operation<LogPage>([core, deadline = core->compute_deadline(client.get_timeout()),
                                         message = encode_log_query(query)](Promise<LogPage> promise) mutable {
    core->get_dispatcher().submit_request(
        std::move(message), deadline,
        [promise = std::move(promise)](Response& response) { promise.set_result(decode_log_page(response)); });
  });
}

void append_changes(const LogRecord& record, const LogQuery& query, std::vector<Change>& changes) {
  const std::chrono::sys_time<std::chrono::milliseconds> commit_time{
      std::chrono::milliseconds(record.get_header().commit_time_ms)};
  const bool is_import = record.find_publication() != nullptr;
  WriteListDecoder decoder;
  std::vector<ChangeMutation> mutations;
  const auto append_commit = [&](const CommitEntry& commit) {
    if (commit.version <= query.after_version && is_safeguard_enabled("feed_cursor_in_batch")) return;
    if (commit.version > query.until_version) return;
    mutations.clear();
    decoder.visit_writes(commit.writes, [&](const Mutation& mutation) {
      append_clipped_mutation(mutation, query.range, is_import, mutations);
    });
    if (mutations.empty()) return;
    changes.push_back({commit.version, commit_time, std::string(commit.client_id), std::string(commit.annotation),
                       std::vector(std::move_iterator(mutations.begin()), std::move_iterator(mutations.end()))});
  };
  decode_entries(record.get_entries(), append_commit, [](const Mutation& /*system_mutation*/) {});
}

}  // namespace tillerkv::client
