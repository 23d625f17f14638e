// A seeded workload runs on two leaders that replace each other. Its decisions and log bytes must be the same whether
// or not an I/O thread has hashed the requests, and the same as those of release 0.4.0.
#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>

#include "leader/pipeline/request_decoder.h"
#include "leader/pipeline/reservations.h"
#include "leader/pipeline/resolver.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

constexpr RecordHeader kBase{.epoch = 2, .index = 10, .last_version = 100};
constexpr int kRequestCount = 20'000;

class Workload {
 public:
  Workload(std::uint64_t seed, bool uses_decoder) : random_(seed), uses_decoder_(uses_decoder) {
    options_.conflict_memory_bytes = std::size_t{1} << (19 + seed % 4);
    options_.max_cached_clients = seed % 2 == 0 ? 8 : 1000;
    clear_range_period_ = seed % 3 == 0 ? 20 : 3000;
    for (auto* resolver : {&leader_, &standby_}) {
      *resolver = std::make_unique<Resolver>(options_, kBase, [this](Task task) { tasks_.push_back(std::move(task)); });
      (*resolver)->get_leases().finish_load();
    }
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      clients_[index].id = fmt::format("client-{}{}", std::string(index % 4 * 30, '-'), index);
    }
  }

  // Returns one line for each reply and each record.
  std::vector<std::string> run_requests() {
    for (int count = 0; count < kRequestCount; ++count) {
      now_ += 100us;
      Request request = draw_request();
      request.set_id(count);
      queue_.push_back(uses_decoder_ ? decoder_.decode_request(encode_commit_request(request)).value()
                                     : make_pending_request(request));
      reservations_.expire_reservations(now_);
      while (!queue_.empty()) decide_next_request();
      if (draw_chance(8)) seal_batch();
      if (draw_chance(12)) commit_records();
      if (draw_chance(1500)) replace_leader();
    }
    return std::move(transcript_);
  }

  std::map<std::string, int> event_counts;

 private:
  struct Client {
    std::string id;
    std::uint64_t generation = 0;
    std::uint64_t first_sequence = 1;
    std::uint64_t sequence = 0;
    bool has_conflicted = false;
    std::vector<Request> recent_commits;
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  bool draw_chance(std::uint64_t period) { return draw_below(period) == 0; }

  Version draw_snapshot() {
    const Version max_age = std::min(Version{1} << draw_below(14), point_.version - kBase.last_version + 1);
    return point_.version - draw_below(max_age);
  }

  std::string draw_prefix() {
    if (draw_chance(20)) return fmt::format("k{}/", draw_below(100));
    return fmt::format("actor/{:08}/items/", draw_below(draw_chance(4) ? 10 : 20'000));
  }

  std::string draw_key(const std::string& prefix) {
    const std::string padding(draw_below(3) * 5, 'x');
    return fmt::format("{}{}{}", prefix, padding, draw_below(3));
  }

  void add_operations(Request& request) {
    for (auto group_count = 1 + draw_below(2); group_count > 0; --group_count) {
      const std::string prefix = draw_prefix();
      const std::size_t offset = request.reads().size();
      for (auto count = 1 + draw_below(3); count > 0; --count) {
        const std::string begin = draw_chance(4) ? prefix.substr(0, prefix.size() - draw_below(30) / 29 * 3) : "";
        begin.empty() ? append_read_range(*request.mutable_reads(), {draw_key(prefix), ""})
                      : append_read_range(*request.mutable_reads(), {begin, begin + "z"});
      }
      if (is_session_sequence(request.sequence()) && request.generation() != 0 && (group_count > 1 || draw_chance(2))) {
        const ReadOrigin origin =
            request.is_pipelined() ? ReadOrigin{request.sequence() - 1, true} : ReadOrigin{draw_snapshot()};
        append_read_group(*request.mutable_read_groups(), request.sequence(), origin, request.reads().size() - offset);
      }
      for (auto count = draw_below(draw_chance(100) ? 50 : 4); count > 0; --count) add_mutation(request, prefix);
    }
  }

  void add_mutation(Request& request, const std::string& prefix) {
    std::string& mutations = *request.mutable_mutations();
    std::string key = draw_key(prefix);
    if (draw_chance(clear_range_period_))
      return append_mutation(mutations, {MutationType::clear_range, key, key + "z"});
    if (draw_chance(5)) return append_mutation(mutations, {MutationType::clear, key, ""});
    if (draw_chance(10)) return append_mutation(mutations, {MutationType::add, key, "12345678"});
    const std::string value(draw_below(draw_chance(100) ? 5000 : 40), 'v');
    if (!draw_chance(30)) return append_mutation(mutations, {MutationType::set, key, value});
    const char offset = static_cast<char>(key.size());
    key.append(sizeof(Version), '\0').append({offset, 0, 0, 0});
    append_mutation(mutations, {MutationType::set_versionstamped_key, key, value});
  }

  Request draw_request() {
    Request request;
    request.set_snapshot_version(point_.version);
    if (lease_id_ == 0 || draw_chance(2000)) {
      request.set_kind(Request::OPEN_LEASE);
      request.mutable_ownership()->set_name("engine");
      request.mutable_ownership()->set_token(random_() | 1);
      request.mutable_ownership()->set_ttl_ms(2000);
      return request;
    }
    const std::size_t index = draw_below(clients_.size());
    Client& client = clients_[index];
    request.set_client_id(client.id);
    request.set_generation(client.generation);
    if (index % 3 != 0 && (client.generation == 0 || draw_chance(150))) {
      request.set_kind(draw_chance(10) ? Request::DELETE_CLIENT : Request::OPEN_SESSION);
      request.set_session_token(random_());
      if (request.kind() == Request::OPEN_SESSION && index % 2 == 0)
        request.mutable_ownership()->set_lease_id(lease_id_);
      return request;
    }
    if (!client.recent_commits.empty() && draw_chance(15)) {
      request = client.recent_commits[draw_below(client.recent_commits.size())];
      if (draw_chance(5)) add_mutation(request, "other");
      return request;
    }
    request.set_sequence(client.sequence += draw_chance(100) ? 2 : 1);
    if (draw_chance(100)) {
      request.set_kind(Request::GET_OUTCOME);
      return request;
    }
    // Some clients acknowledge rarely, so that their outcomes overflow.
    const std::uint64_t last = client.sequence - 1 - (draw_chance(8) ? draw_below(3) : 0);
    if (last >= client.first_sequence && last < client.sequence && (index % 5 != 0 || draw_chance(40))) {
      request.set_delivered_first(draw_chance(50) ? last : client.first_sequence);
      request.set_delivered_last(last);
    }
    request.set_is_pipelined(client.generation != 0 && is_session_sequence(client.sequence) && draw_chance(8));
    request.set_snapshot_version(draw_snapshot());
    if (draw_chance(10)) request.set_annotation("annotation");
    if (client.has_conflicted) {
      request.set_reservation_token(index + 1);
      request.set_reservation_ms(2);
    }
    add_operations(request);
    if (client.recent_commits.size() == 30) client.recent_commits.erase(client.recent_commits.begin());
    return client.recent_commits.emplace_back(request);
  }

  void decide_next_request() {
    PendingRequest pending = std::move(queue_.front());
    queue_.pop_front();
    reservations_.set_next_version(point_.version + 1);
    if (reservations_.try_hold_successor(pending, now_) || reservations_.try_hold_request(pending, now_)) {
      ++event_counts["hold"];
      return;
    }
    const RequestView& request = *pending.request;
    proto::CommitReply reply;
    std::optional<Resolver::LoadedOutcomes> loaded;
    reply.set_version(leader_->try_commit_plainly(request));
    if (reply.version() != 0) ++event_counts["plain_commit"];
    while (reply.version() == 0) {
      const auto missing = leader_->decide_request(request, loaded ? &*loaded : nullptr, reply);
      if (!missing) break;
      load_rows(request, missing->entry && !missing->is_tombstone_key, loaded);
    }
    reservations_.handle_decision(pending, reply, now_);
    const std::string_view outcome = reply.has_error() ? get_error_name(decode_error(reply.error()).code) : "success";
    ++event_counts[std::string(outcome)];
    transcript_.push_back(fmt::format("request {}: {} {} {} {} {} {} {}", request.id, outcome, reply.version(),
                                      reply.conflict_range().begin(), reply.conflict_range().end(), reply.is_reserved(),
                                      reply.generation(), reply.first_sequence()));
    update_client(request, reply);
  }

  void update_client(const RequestView& request, const proto::CommitReply& reply) {
    if (request.kind == Request::OPEN_LEASE) {
      proto::OwnerLeaseRow row;
      if (!reply.has_error() && row.ParseFromString(reply.lease_row())) lease_id_ = row.id();
      return;
    }
    Client& client = *std::ranges::find(clients_, request.client_id, &Client::id);
    const auto code = static_cast<ErrorCode>(reply.error().code());
    client.has_conflicted = reply.has_conflict_range();
    if (code == ErrorCode::lease_ended) lease_id_ = 0;
    if (code == ErrorCode::session_fenced) client.generation = 0;
    if (request.kind != Request::OPEN_SESSION || reply.has_error()) return;
    client.generation = reply.generation();
    client.first_sequence = reply.first_sequence();
    client.sequence = client.first_sequence - 1;
  }

  std::string_view read_client_row(std::string_view client_id) const {
    const auto row = rows_.find(std::string(kClientRecordPrefix).append(client_id));
    return row == rows_.end() ? std::string_view() : row->second;
  }

  // Does the work of ClientLoader.
  void load_rows(const RequestView& request, bool needs_overflow_row, std::optional<Resolver::LoadedOutcomes>& loaded) {
    ++event_counts[needs_overflow_row ? "overflow_read" : "cache_miss"];
    seal_batch();
    commit_records();
    leader_->add_stored_tombstone_key(read_client_row(get_tombstone_key_id()));
    std::string_view row = read_client_row(request.client_id);
    if (const TombstoneKey key = leader_->find_tombstone_key().value(); row.empty() && key != 0) {
      row = read_client_row(compute_tombstone_id(key, request.client_id));
    }
    leader_->add_client_row(request.client_id, {row});
    if (!needs_overflow_row) return;
    const KeyRange range = OutcomeSet::get_overflow_range(request.client_id, request.sequence);
    const auto overflow = rows_.lower_bound(range.begin);
    const std::string value = overflow != rows_.end() && overflow->first < range.end ? overflow->second : "";
    const ClientRecord record = ClientRecord::decode_row(row).value();
    loaded.emplace().emplace(request.sequence,
                             record.get_outcomes(request.sequence).find_outcome(request.sequence, value));
  }

  void seal_batch() {
    const std::uint64_t time_ms = to_milliseconds(now_.time_since_epoch());
    const Resolver::Batch batch = leader_->seal_batch(time_ms);
    const RecordHeader header{kBase.epoch, point_.index + records_.size() + 1, batch.last_version, time_ms};
    records_.push_back(LogRecord::create(header, batch.entries, nullptr));
    transcript_.push_back(fmt::format("record {}: {}", batch.last_version, batch.entries));
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  void commit_records(bool is_replayed = false) {
    for (const LogRecordPtr& record : std::exchange(records_, {})) {
      if (!is_replayed) standby_->replay_record(*record);
      point_ = record->get_header().get_point();
      decode_entries(
          record->get_entries(), [](const CommitEntry& /*commit*/) {},
          [this](const Mutation& mutation) {
            const std::string key(mutation.key);
            const bool is_range = mutation.type == MutationType::clear_range;
            rows_.erase(rows_.lower_bound(key),
                        rows_.lower_bound(is_range ? std::string(mutation.operand) : key + '\0'));
            if (mutation.type == MutationType::set) rows_[key] = mutation.operand;
          });
    }
    leader_->set_committed_version(point_.version);
  }

  // The standby adopts some of the uncommitted records, and the leader undoes them all.
  void replace_leader() {
    ++event_counts["rollback"];
    seal_batch();
    leader_->roll_back(point_);
    std::swap(leader_, standby_);
    records_.resize(draw_below(records_.size() + 1));
    for (const LogRecordPtr& record : records_) {
      leader_->replay_record(*record, /*is_committed=*/false);
      standby_->replay_record(*record);
    }
    commit_records(/*is_replayed=*/true);
    seal_batch();
    commit_records();
  }

  std::mt19937_64 random_;
  bool uses_decoder_;
  std::uint64_t clear_range_period_;
  LeaderOptions options_;
  RequestDecoder decoder_;
  std::deque<Task> tasks_;
  std::unique_ptr<Resolver> leader_;
  std::unique_ptr<Resolver> standby_;
  std::deque<PendingRequest> queue_;
  Reservations reservations_{queue_};
  Instant now_{1s};
  CommitPoint point_ = kBase.get_point();
  std::vector<LogRecordPtr> records_;        // Uncommitted.
  std::map<std::string, std::string> rows_;  // The committed system rows.
  std::array<Client, 20> clients_;
  std::uint64_t lease_id_ = 0;
  std::vector<std::string> transcript_;
};

// The digests of the transcripts of this workload on release 0.4.0, by seed. See journal/staged-leader.md.
constexpr std::array<std::uint64_t, 6> kReleaseDigests = {2344337507186215355U,  14429974242844377593U,
                                                          15632819596437741203U, 3126342748742468915U,
                                                          15395721831186364174U, 7150565488415339502U};

class DecisionEquivalenceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(DecisionEquivalenceTest, HashedRequestsGetSameRepliesAndRecordsAsInRelease) {
  Workload workload(GetParam(), /*uses_decoder=*/true);
  const std::vector<std::string> actual = workload.run_requests();
  const std::vector<std::string> expected = Workload(GetParam(), /*uses_decoder=*/false).run_requests();

  ASSERT_EQ(actual.size(), expected.size());
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < actual.size(); ++index) {
    ASSERT_EQ(actual[index], expected[index]);
    digest = XXH3_64bits_withSeed(actual[index].data(), actual[index].size(), digest);
  }
  EXPECT_EQ(digest, kReleaseDigests[GetParam()]);
  EXPECT_GT(workload.event_counts["success"], kRequestCount / 3);
  for (const char* name : {"conflict", "aborted", "session_fenced", "sequence_reused", "outcome_discarded", "hold",
                           "plain_commit", "cache_miss", "overflow_read", "rollback"}) {
    EXPECT_GT(workload.event_counts[name], 0) << name;
  }
  // The small conflict indexes exceed their budgets.
  if (GetParam() % 4 == 0) EXPECT_GT(workload.event_counts["transaction_too_old"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DecisionEquivalenceTest, testing::Range<std::size_t>(0, kReleaseDigests.size()));

}  // namespace
}  // namespace tillerkv
