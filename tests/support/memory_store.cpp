#include "tests/support/memory_store.h"

#include <ranges>

#include "common/logging.h"
#include "protocol/record_splitter.h"
#include "protocol/rows.h"
#include "protocol/subscriptions.h"

namespace tillerkv {
namespace {

constexpr Duration kRenewalInterval = 100ms;
constexpr int kMaxMissedRenewalCount = 3;

// Calls a task on its loop after MemoryDatabase::notify_stores, and once after its construction.
class ChangeObserver {
 public:
  ChangeObserver(MemoryDatabase& database, EventLoop& loop, Task handle_change)
      : database_(database), timer_(loop.create_timer(std::move(handle_change))) {
    database.change_timers.push_back(timer_.get());
    timer_->start(Duration::zero());
  }
  ~ChangeObserver() { std::erase(database_.change_timers, timer_.get()); }

 private:
  MemoryDatabase& database_;
  std::unique_ptr<Timer> timer_;
};

// Calls `visit(Version, const Mutation&)` for the mutations of the records after `index`.
template <typename Visitor>
void visit_mutations_after(const MemoryDatabase& database, std::uint64_t index, Visitor visit) {
  for (const LogRecordPtr& record : database.records | std::views::drop(index)) {
    record->visit_entries([&](Version version, std::string_view mutations) {
      visit_mutations(mutations, [&](const Mutation& mutation) { visit(version, mutation); });
    });
  }
}

bool writes_to_range(const Mutation& mutation, const KeyRange& range) {
  const bool is_range = mutation.type == MutationType::clear_range;
  return mutation.key < range.end && (is_range ? mutation.operand > range.begin : mutation.key >= range.begin);
}

void commit_record(MemoryDatabase& database, const LogRecordPtr& record) {
  database.records.push_back(record);
  CHECK_EQ(record->get_header().index, database.records.size());
  visit_mutations_after(database, record->get_header().index - 1, [&](Version version, const Mutation& mutation) {
    if (mutation.type == MutationType::clear_range) {
      for (auto row = database.rows.lower_bound(mutation.key);
           row != database.rows.end() && row->first < mutation.operand; ++row) {
        row->second[version].reset();
      }
      return;
    }
    std::optional<std::string> value;
    if (mutation.type == MutationType::set) value = mutation.operand;
    if (is_atomic(mutation.type))
      value = apply_atomic(database.get_value(mutation.key, version), mutation.type, mutation.operand);
    database.rows[std::string(mutation.key)][version] = std::move(value);
  });
  database.notify_stores();
}

class MemoryLease : public Lease, public Administration, private FencedLog {
 public:
  MemoryLease(MemoryDatabase& database, const MemoryStoreHooks& hooks, EventLoop& loop, std::string address)
      : database_(database),
        hooks_(hooks),
        address_(std::move(address)),
        transaction_timer_(loop.create_timer([this] { epoch_start_ ? commit_batches() : finish_attempt(); })),
        renewal_timer_(loop.create_timer([this] { renew_or_expire_lease(); })),
        observer_(database, loop, [this] { update_view(); }) {
    renewal_timer_->start(kRenewalInterval);
  }

  const LeaseView& get_view() const override { return view_; }
  void watch_view(std::function<void()> handle_change) override { handle_view_change_ = std::move(handle_change); }
  StoreAccess measure_access() const override { return {.can_write = true}; }

  std::uint64_t acquire_lease(Holder& holder, bool /*is_successor*/) override {
    CHECK(!holder_);
    holder_ = &holder;
    transaction_timer_->start(Duration::zero());
    return 0;
  }

  void release_lease(const std::string& successor) override {
    if (is_current()) {
      std::erase(database_.standbys, successor);
      if (!successor.empty()) database_.standbys.insert(database_.standbys.begin(), successor);
      database_.expire_lease();
    }
    transaction_timer_->cancel();
    holder_ = nullptr;
    epoch_start_.reset();
    commit_point_ = {};
    pending_records_.clear();
    pending_restore_state_.reset();
  }

  RestoreState get_restore_state() const override { return pending_restore_state_.value_or(database_.restore_state); }
  Result<void> append_restore_state(const RestoreState& state) override {
    pending_restore_state_ = state;
    if (state.is_complete) pending_restore_state_->first_version = commit_point_.version;
    return {};
  }
  Result<void> execute_command(std::string_view /*command*/) override {
    return make_error(ErrorCode::invalid_argument, "the memory store has no commands");
  }
  StoreStatus get_status() const override { return {}; }

 private:
  bool is_current() const { return epoch_start_ && epoch_start_->epoch == database_.epoch; }

  const RecordHeader& get_epoch_start() const override { return *epoch_start_; }
  CommitPoint get_commit_point() const override { return commit_point_; }
  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) override {
    pending_records_.push_back(
        LogRecord::create({epoch_start_->epoch, ++last_index_, last_version, history_time_ms}, entries, nullptr));
    transaction_timer_->start(Duration::zero());
  }
  std::uint64_t confirm_lease() override {
    transaction_timer_->start(Duration::zero());
    return ++round_;
  }
  void set_standbys(std::vector<std::string> addresses) override {
    if (!is_current()) return;
    database_.standbys = std::move(addresses);
    database_.notify_stores();
  }

  void renew_or_expire_lease() {
    renewal_timer_->start(kRenewalInterval);
    database_.renewal_count += is_current();
    const bool was_renewed = std::exchange(seen_renewal_count_, database_.renewal_count) != database_.renewal_count;
    missed_renewal_count_ = was_renewed ? 0 : missed_renewal_count_ + 1;
    if (missed_renewal_count_ == kMaxMissedRenewalCount) database_.expire_lease();
  }

  void update_view() {
    LeaseView view{.is_reachable = true, .is_vacant = database_.holder_address.empty(), .standbys = database_.standbys};
    if (!view.is_vacant) view.holder_addresses = {database_.holder_address};
    if (std::exchange(view_, view) != view) handle_view_change_();
  }

  // This and commit_batches stand for one conditional transaction of the database each.
  void finish_attempt() {
    if (!database_.holder_address.empty()) return fail_lease();
    database_.holder_address = address_;
    ++database_.renewal_count;
    std::erase(database_.standbys, address_);
    epoch_start_ = database_.records.back()->get_header();
    epoch_start_->epoch = ++database_.epoch;
    last_index_ = ++epoch_start_->index;
    commit_record(database_, LogRecord::create(*epoch_start_, "", nullptr));
    transaction_timer_->start(Duration::zero());
    holder_->handle_lease_acquired(*this);
  }

  void commit_batches() {
    if (!is_current()) {
      if (hooks_.reports_fencing) fail_lease();
      return;
    }
    if (!hooks_.has_log_space) return holder_->handle_confirmation(round_);
    for (const LogRecordPtr& record : std::exchange(pending_records_, {})) commit_record(database_, record);
    database_.restore_state = get_restore_state();
    commit_point_ = database_.get_commit_point();
    const std::uint64_t round = round_;
    holder_->handle_commit(database_.get_commit_point());
    if (epoch_start_) holder_->handle_confirmation(round);
  }

  void fail_lease() {
    Holder& holder = *holder_;
    release_lease("");
    holder.handle_lease_end();
  }

  MemoryDatabase& database_;
  const MemoryStoreHooks& hooks_;
  std::string address_;
  LeaseView view_;
  std::function<void()> handle_view_change_ = [] {};
  Holder* holder_ = nullptr;
  std::optional<RecordHeader> epoch_start_;
  CommitPoint commit_point_;
  std::uint64_t last_index_ = 0;
  std::uint64_t round_ = 0;
  std::vector<LogRecordPtr> pending_records_;
  std::optional<RestoreState> pending_restore_state_;
  std::uint64_t seen_renewal_count_ = 0;
  int missed_renewal_count_ = 0;
  std::unique_ptr<Timer> transaction_timer_;
  std::unique_ptr<Timer> renewal_timer_;
  ChangeObserver observer_;
};

class MemoryLogReader : public LogReader {
 public:
  MemoryLogReader(MemoryDatabase& database, EventLoop& loop)
      : database_(database),
        observer_(database, loop, [this] { deliver_records(); }),
        page_timer_(loop.create_timer([this] { deliver_pages(); })) {}

  CommitPoint get_commit_point() const override { return database_.get_commit_point(); }
  void follow_log(Listener& listener, std::uint64_t next_index, std::size_t tail_bytes) override {
    listener_ = &listener;
    next_index_ = next_index;
    tail_bytes_ = tail_bytes;
    database_.notify_stores();
  }
  void stop_following() override { listener_ = nullptr; }
  void read_page(LogPageQuery query, PageCallback callback) override {
    page_requests_.emplace_back(std::move(query), std::move(callback));
    if (!page_timer_->is_pending()) page_timer_->start(10ms);
  }

 private:
  EncodedLogPage create_page(const LogPageQuery& query) const {
    const RecordFilter filter{.ranges = std::vector{KeyRange{query.begin, query.end}}, .keeps_commit_metadata = true};
    RecordSplitter splitter({&filter});
    EncodedLogPage page{.version = query.after_version, .known_point = get_commit_point()};
    for (const LogRecordPtr& record : database_.records) {
      if (page.version >= std::min(record->get_header().last_version, query.until_version)) continue;
      page.version = record->get_header().last_version;
      page.commit_time_ms = record->get_header().commit_time_ms;
      for (const RecordSplitter::Part& part : splitter.split_entries(record->get_entries(), /*is_selected=*/{true})) {
        page.records.push_back(record->encode_with_entries(part.entries));
      }
    }
    return page;
  }

  void deliver_pages() {
    for (auto& [query, callback] : std::exchange(page_requests_, {})) {
      Result<EncodedLogPage> page = create_page(query);
      callback(page);
    }
  }

  void deliver_records() {
    if (listener_ && next_index_ == 0) {
      auto base = database_.records.end() - 1;
      for (std::size_t bytes = 0; base != database_.records.begin() && bytes < tail_bytes_; --base) {
        bytes += (*base)->get_bytes().size();
      }
      next_index_ = (*base)->get_header().index + 1;
      listener_->handle_log_gap((*base)->get_header());
    }
    if (!listener_ || next_index_ == 0 || next_index_ > database_.records.size()) return;
    const auto records = std::span(database_.records).subspan(next_index_ - 1);
    next_index_ += records.size();
    listener_->handle_log_records(records, /*is_committed=*/true);
  }

  MemoryDatabase& database_;
  Listener* listener_ = nullptr;
  std::uint64_t next_index_ = 0;
  std::size_t tail_bytes_ = 0;
  ChangeObserver observer_;
  std::vector<std::pair<LogPageQuery, PageCallback>> page_requests_;
  std::unique_ptr<Timer> page_timer_;
};

class MemoryRowReader : public RowReader {
 public:
  MemoryRowReader(const MemoryDatabase& database, MemoryStoreHooks& hooks, EventLoop& loop)
      : database_(database), hooks_(hooks), timer_(loop.create_timer([this] { answer_reads(); })) {}

  void read_rows(RowQuery query, Callback callback) override {
    ++hooks_.read_count;
    reads_.emplace_back(std::move(query), std::move(callback));
    timer_->start(Duration::zero());
  }
  void pin_version(Version /*version*/) override {}

 private:
  void answer_reads() {
    for (auto& [query, callback] : std::exchange(reads_, {})) {
      Result<RowSet> rows = execute_query(query);
      callback(rows);
    }
  }

  Result<RowSet> execute_query(const RowQuery& query) {
    RowSet rows{.known_point = database_.get_commit_point()};
    if (query.version == 0 && !hooks_.read_points.empty()) {
      rows.known_point = hooks_.read_points.front();
      hooks_.read_points.pop_front();
    }
    if (query.version > rows.known_point.version) {
      return make_error(ErrorCode::future_version, "version {} is not committed", query.version);
    }
    rows.version = query.version == 0 ? rows.known_point.version : query.version;
    rows.is_partial_restore = database_.restore_state.is_partial_at(rows.version);
    for (ByteReader keys(query.keys); !keys.is_at_end() && rows.values.size() < kReadReplyBytes;) {
      append_optional_value(rows.values, database_.get_value(keys.read_string(), rows.version));
    }
    std::size_t reply_bytes = rows.values.size();
    for (auto scan = query.scans.begin(); scan != query.scans.end() && reply_bytes < kReadReplyBytes; ++scan) {
      reply_bytes += rows.scans.emplace_back(scan_rows(*scan, rows.version, kReadReplyBytes - reply_bytes)).rows.size();
    }
    return rows;
  }

  ScannedRows scan_rows(const RowScan& scan, Version version, std::size_t max_bytes) const {
    ScannedRows result;
    auto first = database_.rows.lower_bound(scan.begin);
    auto last = database_.rows.lower_bound(scan.end);
    while (first != last && (scan.limit == 0 || result.row_count < scan.limit)) {
      const std::string& key = (scan.is_reverse ? --last : first++)->first;
      if (result.rows.size() >= max_bytes) {
        result.resume_key = scan.is_reverse ? get_successor_key(key) : key;
        break;
      }
      if (const auto value = database_.get_value(key, version)) {
        append_row(result.rows, key, *value);
        ++result.row_count;
      }
    }
    return result;
  }

  const MemoryDatabase& database_;
  MemoryStoreHooks& hooks_;
  std::vector<std::pair<RowQuery, Callback>> reads_;
  std::unique_ptr<Timer> timer_;
};

class MemoryWatchSource : public WatchSource {
 public:
  MemoryWatchSource(MemoryDatabase& database, EventLoop& loop)
      : database_(database), observer_(database, loop, [this] { report_events(); }) {}

  Result<std::uint64_t> add_watch(const KeyRange& range, Callback callback) override {
    watches_[++last_id_] = {.range = range, .callback = std::move(callback)};
    database_.notify_stores();
    return last_id_;
  }
  void cancel_watch(std::uint64_t id) override { watches_.erase(id); }

 private:
  struct Watch {
    KeyRange range;
    Callback callback;
    std::uint64_t checked_index = 0;  // 0 before the registration.
  };

  void report_events() {
    const CommitPoint point = database_.get_commit_point();
    for (auto entry = watches_.begin(); entry != watches_.end();) {
      Watch& watch = entry->second;
      const bool is_registration = watch.checked_index == 0;
      bool has_write = false;
      visit_mutations_after(
          database_, is_registration ? point.index : watch.checked_index,
          [&](Version /*version*/, const Mutation& mutation) { has_write |= writes_to_range(mutation, watch.range); });
      watch.checked_index = point.index;
      if (is_registration || has_write) watch.callback(WatchEvent{is_registration, point});
      entry = has_write ? watches_.erase(entry) : std::next(entry);
    }
  }

  MemoryDatabase& database_;
  std::map<std::uint64_t, Watch> watches_;
  std::uint64_t last_id_ = 0;
  ChangeObserver observer_;
};

// Each client has one stream. It resumes no subscription.
class MemorySubscriptionSource : public SubscriptionSource {
 public:
  MemorySubscriptionSource(MemoryDatabase& database, EventLoop& loop, Listener& listener)
      : database_(database), listener_(listener), observer_(database, loop, [this] { send_updates(); }) {}

  void add_subscriptions(std::uint64_t client_id, std::string_view subscriptions) override {
    Stream& stream =
        streams_.try_emplace(client_id, ++last_stream_id_, database_.get_commit_point().index).first->second;
    SubscriptionRoutes routes{.routes = {{.stream_id = stream.id}}};
    visit_subscriptions(subscriptions, [&](const Subscription& subscription) {
      stream.new_ranges[subscription.id] = {std::string(subscription.begin), std::string(subscription.end)};
      append_varint(routes.routes.front().ids, subscription.id);
    });
    listener_.handle_routes(client_id, routes);
    database_.notify_stores();
  }
  void cancel_subscriptions(std::uint64_t client_id, std::uint64_t stream_id, std::string_view ids) override {
    if (!has_stream(client_id, stream_id)) return;
    visit_ids(ids, [&stream = streams_.at(client_id)](std::uint64_t id) {
      stream.ranges.erase(id);
      stream.new_ranges.erase(id);
    });
  }
  // Every commit causes an update.
  void request_update(std::uint64_t /*client_id*/, std::uint64_t /*stream_id*/, Version /*version*/) override {}
  void end_stream(std::uint64_t client_id, std::uint64_t stream_id) override {
    if (stream_id == 0 || has_stream(client_id, stream_id)) remove_client(client_id);
  }
  void remove_client(std::uint64_t client_id) override { streams_.erase(client_id); }

 private:
  struct Stream {
    std::uint64_t id;
    std::uint64_t sent_index;
    // By subscription ID.
    std::map<std::uint64_t, KeyRange> ranges;
    std::map<std::uint64_t, KeyRange> new_ranges;
  };

  bool has_stream(std::uint64_t client_id, std::uint64_t stream_id) const {
    return streams_.contains(client_id) && streams_.at(client_id).id == stream_id;
  }

  void send_updates() {
    for (auto entry = streams_.begin(); entry != streams_.end();) {
      if (send_update(entry->first, entry->second)) {
        ++entry;
      } else {
        listener_.handle_stream_end(entry->first, entry->second.id);
        entry = streams_.erase(entry);
      }
    }
  }

  bool send_update(std::uint64_t client_id, Stream& stream) {
    StreamUpdate update{.stream_id = stream.id, .point = database_.get_commit_point()};
    if (stream.sent_index == update.point.index && stream.new_ranges.empty()) return true;
    visit_mutations_after(database_, stream.sent_index, [&](Version version, const Mutation& mutation) {
      for (const auto& [id, range] : stream.ranges) {
        if (writes_to_range(mutation, range)) append_subscribed_write(update.writes, {id, version, mutation});
      }
    });
    stream.sent_index = update.point.index;
    for (const auto& [id, range] : stream.new_ranges) append_varint(update.started_ids, id);
    stream.ranges.merge(std::exchange(stream.new_ranges, {}));
    return listener_.handle_update(client_id, update);
  }

  MemoryDatabase& database_;
  Listener& listener_;
  std::map<std::uint64_t, Stream> streams_;  // By client ID.
  std::uint64_t last_stream_id_ = 0;
  ChangeObserver observer_;
};

class MemoryStore : public Store, private NodeRegistry {
 public:
  MemoryStore(MemoryDatabase& database, MemoryStoreHooks& hooks, EventLoop& loop, std::string address)
      : database_(database),
        loop_(loop),
        registration_(database.node_addresses.insert(address)),
        lease_(database, hooks, loop, std::move(address)),
        rows_(database, hooks, loop) {}
  ~MemoryStore() override { database_.node_addresses.erase(registration_); }

  Lease& get_lease() override { return lease_; }
  LogReader& get_log_reader() override { return log_reader_; }
  RowReader& get_row_reader() override { return rows_; }
  NodeRegistry& get_node_registry() override { return *this; }
  WatchSource& get_watch_source() override { return watches_; }
  Administration& get_administration() override { return lease_; }
  std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::Listener& listener) override {
    return std::make_unique<MemorySubscriptionSource>(database_, loop_, listener);
  }

 private:
  std::vector<std::string> get_node_addresses() const override {
    std::vector<std::string> addresses;
    std::ranges::unique_copy(database_.node_addresses, std::back_inserter(addresses));
    return addresses;
  }

  MemoryDatabase& database_;
  EventLoop& loop_;
  std::multiset<std::string>::iterator registration_;
  MemoryLease lease_;
  MemoryRowReader rows_;
  MemoryLogReader log_reader_{database_, loop_};
  MemoryWatchSource watches_{database_, loop_};
};

}  // namespace

std::optional<std::string> MemoryDatabase::get_value(std::string_view key, Version version) const {
  const auto row = rows.find(key);
  if (row == rows.end()) return std::nullopt;
  const auto newer = row->second.upper_bound(version);
  return newer == row->second.begin() ? std::nullopt : std::prev(newer)->second;
}

void MemoryDatabase::expire_lease() {
  holder_address.clear();
  notify_stores();
}

void MemoryDatabase::notify_stores() const {
  for (Timer* timer : change_timers) timer->start(Duration::zero());
}

std::unique_ptr<Store> create_memory_store(MemoryDatabase& database, MemoryStoreHooks& hooks, EventLoop& loop,
                                           std::string address) {
  return std::make_unique<MemoryStore>(database, hooks, loop, std::move(address));
}

}  // namespace tillerkv
