#include "client/ownership/lease_queries.h"

#include <set>

#include "client/host/actor_names.h"
#include "client/loop_stream.h"
#include "protocol/ownership_rows.h"
#include "protocol/rows.h"
#include "protocol/sequences.h"

namespace tillerkv::client {
namespace {

constexpr Duration kWatchRetryDelay = 100ms;

// Reads system rows at one version.
struct RowReader {
  using RowVisitor = std::function<Result<void>(std::string_view key, std::string_view value)>;

  Future<void> confirm_version() {
    proto::Message message;
    message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
    const Result<proto::Message> reply = co_await send_request(core, std::move(message), deadline);
    if (!reply) co_return std::unexpected(reply.error());
    version = reply->commit_reply().version();
    co_return {};
  }

  // Yields an empty value for an absent row.
  Future<std::string> read_value(std::string key) const {
    proto::Message message;
    message.mutable_read_request()->set_version(version);
    append_string(*message.mutable_read_request()->mutable_keys(), key);
    const Result<proto::Message> reply = co_await send_request(core, std::move(message), deadline);
    if (!reply) co_return std::unexpected(reply.error());
    ByteReader values(reply->read_reply().values());
    co_return std::string(read_optional_value(values).value_or(""));
  }

  Future<void> scan_rows(KeyRange range, RowVisitor visit) const {
    proto::Message message;
    message.mutable_read_request()->set_version(version);
    proto::RangeRequest& scan = *message.mutable_read_request()->add_ranges();
    scan.set_begin(std::move(range.begin));
    scan.set_end(std::move(range.end));
    while (scan.begin() < scan.end()) {
      const Result<proto::Message> reply = co_await send_request(core, message, deadline);
      if (!reply) co_return std::unexpected(reply.error());
      if (reply->read_reply().ranges().empty())
        co_return make_error(ErrorCode::protocol_error, "the reply has no range");
      const proto::RangeReply& page = reply->read_reply().ranges(0);
      for (ByteReader rows(page.rows()); !rows.is_at_end();) {
        const std::string_view key = rows.read_string();
        if (Result<void> visited = visit(key, rows.read_string()); !visited) co_return visited;
      }
      scan.set_begin(page.has_resume_key() ? page.resume_key() : scan.end());
    }
    co_return {};
  }

  std::shared_ptr<ClientCore> core;
  Instant deadline;
  Version version = 0;
};

std::uint64_t decode_last_event_number(const std::string& head_row) {
  proto::OwnerLeaseHead head;
  return head.ParseFromString(head_row) ? head.last_event_number() : 0;
}

void remove_host_leases(std::vector<LeaseRecord>& records) {
  std::erase_if(records, [](const LeaseRecord& record) { return is_host_name(record.name); });
}

// Waits until the head differs from `head_row`, and yields the events since then. Call it on the loop.
Future<LeaseListing> await_lease_events(std::shared_ptr<ClientCore> core, std::string head_row,
                                        std::stop_token stop_token) {
  const Result<Version> version = co_await watch_lease_head(*core, head_row, stop_token);
  if (!version) co_return std::unexpected(classify_unapplied_error(version.error()));
  co_return co_await read_lease_events(std::move(core), std::move(head_row), *version);
}

// It reads only while its reader waits, because the cluster retains the events.
class LeaseWatch final : public LoopStream<LeaseRecord> {
 public:
  using LoopStream::LoopStream;

  // The first call may be on any thread.
  void start_read() {
    Future<LeaseListing> listing = head_row_
                                       ? await_lease_events(get_core(), *head_row_, stop_source_.get_token())
                                       : read_lease_table(get_core(), get_core()->compute_deadline(kDefaultTimeout));
    listing.then([this, self = shared_from_this()](Result<LeaseListing> result) {
      get_core()->post_task([this, self, result = std::move(result)]() mutable { handle_listing(std::move(result)); });
    });
  }

 private:
  std::optional<Result<Batch>> take_batch() override {
    if (!records_.empty()) return std::exchange(records_, {});
    if (error_) return std::unexpected(*error_);
    if (!std::exchange(is_reading_, true)) start_read();
    return std::nullopt;
  }

  void restore_batch(Batch batch) override { records_.insert(records_.begin(), batch.begin(), batch.end()); }
  void handle_close() override { stop_source_.request_stop(); }

  void handle_listing(Result<LeaseListing> listing) {
    if (get_core()->is_closed()) return;
    if (listing) {
      remove_host_leases(listing->records);
      std::ranges::move(listing->records, std::back_inserter(records_));
      head_row_ = std::move(listing->head_row);
    } else if (!listing.error().is_retryable) {
      error_ = std::move(listing.error());
    }
    const Instant time = get_core()->compute_deadline(listing || error_ ? Duration::zero() : kWatchRetryDelay);
    get_core()->get_delays().schedule_task(time, [this, self = shared_from_this()] {
      is_reading_ = false;
      notify_readers();
    });
  }

  Batch records_;
  std::optional<std::string> head_row_;  // Absent until the initial listing.
  std::optional<Error> error_;
  bool is_reading_ = true;
  std::stop_source stop_source_;
};

}  // namespace

Future<proto::Message> send_request(const std::shared_ptr<ClientCore>& core, proto::Message message, Instant deadline) {
  return core->start_operation<proto::Message>([core, message = std::move(message),
                                                deadline](Promise<proto::Message> promise) mutable {
    core->get_dispatcher().submit_request(
        std::move(message), deadline, [promise = std::move(promise)](Response& response) {
          if (!response.error) return promise.set_result(std::move(*response.reply));
          // A request that opens or ends a lease may still take effect.
          const bool may_take_effect = response.may_have_committed && response.request.commit_request().has_ownership();
          promise.set_result(
              std::unexpected(may_take_effect ? *response.error : classify_unapplied_error(*response.error)));
        });
  });
}

std::uint64_t LeaseListing::get_last_event_number() const { return decode_last_event_number(head_row); }

Future<LeaseListing> read_lease_table(std::shared_ptr<ClientCore> core, Instant deadline) {
  RowReader reader{std::move(core), deadline};
  LeaseListing listing;
  std::set<std::uint64_t> owner_ids;
  static_assert(kSessionCountPrefix < kLeaseRowPrefix);
  const auto add_row = [&](std::string_view key, std::string_view value) -> Result<void> {
    if (key == kLeaseHeadKey) listing.head_row = value;
    if (key.starts_with(kSessionCountPrefix)) owner_ids.insert(decode_key_number(kSessionCountPrefix, key));
    if (!key.starts_with(kLeaseRowPrefix)) return {};
    Result<LeaseRecord> record = decode_lease_record(value);
    RETURN_IF_ERROR(record);
    // A restore leaves the rows of ended leases that own nothing.
    if (record->is_live || owner_ids.contains(record->id)) listing.records.push_back(std::move(*record));
    return {};
  };
  Result<void> result = co_await reader.confirm_version();
  if (result) result = co_await reader.scan_rows(get_prefix_range(std::string(kLeaseTablePrefix)), add_row);
  if (!result) co_return std::unexpected(std::move(result.error()));
  listing.version = reader.version;
  co_return listing;
}

Future<Version> watch_lease_head(ClientCore& core, const std::string& head_row, const std::stop_token& stop_token) {
  return core.get_watches().watch_value(std::string(kLeaseHeadKey),
                                        head_row.empty() ? std::nullopt : std::optional(head_row),
                                        {.timeout = Timeout::max(), .stop_token = stop_token});
}

Future<LeaseListing> read_lease_events(std::shared_ptr<ClientCore> core, std::string head_row, Version version) {
  const std::uint64_t next_number = decode_last_event_number(head_row) + 1;
  const RowReader reader{core, core->compute_deadline(kDefaultTimeout), version};
  LeaseListing listing{.version = version};
  const auto add_event = [&](std::string_view /*key*/, std::string_view value) -> Result<void> {
    Result<LeaseRecord> record = decode_lease_record(value);
    RETURN_IF_ERROR(record);
    listing.records.push_back(std::move(*record));
    return {};
  };
  Future<std::string> head = reader.read_value(std::string(kLeaseHeadKey));
  const Result<void> scanned = co_await reader.scan_rows(
      {make_numbered_key(kLeaseEventPrefix, next_number), get_prefix_end(kLeaseEventPrefix)}, add_event);
  Result<std::string> new_head_row = co_await head;
  if (!scanned) co_return std::unexpected(scanned.error());
  if (!new_head_row) co_return std::unexpected(std::move(new_head_row.error()));
  listing.head_row = std::move(*new_head_row);
  const std::uint64_t event_count = listing.get_last_event_number() + 1 - next_number;
  if (listing.records.size() == event_count) co_return listing;
  co_return make_error(ErrorCode::transaction_too_old,
                       "the reader of watch_leases is {} events behind, and the cluster retains {}; call it again",
                       event_count, kRetainedLeaseEventCount);
}

Future<std::vector<LeaseRecord>> list_leases(std::shared_ptr<ClientCore> core, Instant deadline) {
  Result<LeaseListing> listing = co_await read_lease_table(std::move(core), deadline);
  if (!listing) co_return std::unexpected(std::move(listing.error()));
  remove_host_leases(listing->records);
  co_return std::move(listing->records);
}

Stream<LeaseRecord> watch_leases(const std::shared_ptr<ClientCore>& core) {
  const auto watch = std::make_shared<LeaseWatch>(core);
  watch->start_read();
  return Stream<LeaseRecord>(watch);
}

Future<std::optional<LeaseRecord>> read_owner(std::shared_ptr<ClientCore> core, std::string client_id,
                                              Instant deadline) {
  RowReader reader{std::move(core), deadline};
  if (Result<void> confirmed = co_await reader.confirm_version(); !confirmed)
    co_return std::unexpected(confirmed.error());
  Result<std::string> row = co_await reader.read_value(std::string(kGenerationRowPrefix) + client_id);
  if (!row) co_return std::unexpected(std::move(row.error()));
  const std::uint64_t lease_id = decode_owner_id(*row);
  if (lease_id == 0) co_return std::nullopt;
  row = co_await reader.read_value(make_numbered_key(kLeaseRowPrefix, lease_id));
  Result<LeaseRecord> record = row ? decode_lease_record(*row) : std::unexpected(row.error());
  if (!record) co_return std::unexpected(std::move(record.error()));
  co_return record->is_live ? std::optional(std::move(*record)) : std::nullopt;
}

Future<std::vector<std::string>> list_owned_sessions(std::shared_ptr<ClientCore> core, KeyRange index_range,
                                                     Instant deadline) {
  RowReader reader{std::move(core), deadline};
  std::vector<std::string> client_ids;
  const auto add_row = [&](std::string_view key, std::string_view /*value*/) {
    client_ids.emplace_back(get_indexed_client_id(key));
    return Result<void>();
  };
  Result<void> result = co_await reader.confirm_version();
  if (result) result = co_await reader.scan_rows(std::move(index_range), add_row);
  if (!result) co_return std::unexpected(std::move(result.error()));
  std::ranges::sort(client_ids);
  co_return client_ids;
}

}  // namespace tillerkv::client
