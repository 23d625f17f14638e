// The part of RangeTransfer that obtains the rows at the base version as one unparsed file of the source, and a patch.
#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/operations.h"
#include "table/shard/repair/range_transfer.h"

namespace tillerkv {

using Request = proto::CopyRequest;

// Until its patch is written, a file's outdated rows would be visible to reads at the versions of an earlier replica.
bool RangeTransfer::can_copy_file() const {
  const ShardWriter& writer = context_.writer;
  return get_cluster_version(*writer.get_layout().topology) >= kClusterVersion5 &&
         !context_.state.is_purging(context_.loop.get_time()) &&
         writer.get_min_copy_version(range_) <= std::max(kGenesisPoint.version, writer.get_oldest_version());
}

void RangeTransfer::send_file_request(Request::Kind kind, ReplyHandler handler) {
  Request request = create_request(kind);
  request.set_file_name(file_.source_name);
  request.set_file_offset(file_.received_bytes);
  send_request(std::move(request), handler);
}

Result<void> RangeTransfer::handle_file_offer(proto::CopyReply& reply) {
  range_.end = reply.end();
  if (reply.file_name().empty()) {
    request_rows();
    return {};
  }
  file_ = {reply.file_name(), draw_staged_name(), reply.file_size()};
  send_file_request(Request::FILE_CONTENT, &RangeTransfer::handle_file_content);
  return {};
}

Result<void> RangeTransfer::handle_file_content(proto::CopyReply& reply) {
  const std::size_t byte_count = reply.file_content().size();
  if (byte_count == 0 || byte_count > file_.bytes - file_.received_bytes) {
    return make_error(ErrorCode::protocol_error, "received {} bytes at offset {} of a file of {} bytes", byte_count,
                      file_.received_bytes, file_.bytes);
  }
  context_.worker.post_work(
      [file = file_, content = std::move(*reply.mutable_file_content())](RowStore& store) {
        return store.get_staged_files().write_file_part(file.staged_name, file.received_bytes, content, file.bytes);
      },
      bind_weakly(this, &RangeTransfer::handle_written_part));
  file_.received_bytes += byte_count;
  step_bytes_ += byte_count;
  return {};
}

void RangeTransfer::handle_written_part(Result<void>& write_result) {
  if (!write_result) return abandon_file(write_result.error());
  if (file_.received_bytes < file_.bytes) return end_step(State::ready);
  Result<void> result = check_base_version();
  if (result) result = ingest_staged_file(file_.staged_name);
  if (!result) return fail_transfer(result.error());
  remove_staged_file(file_.staged_name);
  count_probe("copy_of_whole_file");
  phase_ = Phase::patch;
  end_step(State::ready);
}

// Nothing was written to the range yet, and every source can supply its rows.
void RangeTransfer::abandon_file(const Error& error) {
  count_probe("copy_of_whole_file_abandoned");
  LOG_INFO("copying the rows from {} instead of their file: {}", quote_key(range_.begin), error.message);
  if (!file_.staged_name.empty()) remove_staged_file(file_.staged_name);
  request_rows();
}

Result<void> RangeTransfer::handle_file_patch(proto::CopyReply& reply) {
  const KeyRange range{next_key_, reply.end()};
  auto patch = parse_changes(reply.file_patch(), range, base_version_ - 1, base_version_);
  RETURN_IF_ERROR(patch);
  step_bytes_ += reply.file_patch().size();
  for (const VersionedMutations& entry : *patch) {
    visit_mutations(entry.mutations, [this](const Mutation& /*mutation*/) { ++step_row_count_; });
  }
  if (is_safeguard_enabled("copy_file_patch")) {
    RETURN_IF_ERROR(check_write(context_.writer.write_missing_rows(range, std::move(*patch))));
  }
  next_key_ = range.end < range_.end ? range.end : range_.begin;
  range.end < range_.end ? end_step(State::ready) : request_changes();
  return {};
}

}  // namespace tillerkv
