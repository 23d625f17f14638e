// The driver for the C++ client. ../remote_client.py describes the protocol.
#include <tillerkv/tillerkv.h>

#include <deque>
#include <future>
#include <iostream>
#include <list>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <variant>

namespace tillerkv {
namespace {

using Json = nlohmann::json;

struct Watch {
  std::stop_source stop_source;
  Future<Version> future;
};

struct StreamReader {
  std::function<Json()> read_batch;
  std::deque<Json> elements{};
};

struct FeedReader {
  ChangeFeed feed;
  Timeout timeout;
  Version cursor;
  ChangeBatch batch{.version = cursor};  // Without the changes that have been yielded.
};

// std::monostate stands for the module.
using Object = std::variant<std::monostate, Database, Session, Transaction, Snapshot, Watch, RangeIterator, RunRecord,
                            OwnerLease, StreamReader, FeedReader, CachedSnapshot, ActorHost>;

// Guards the two containers and standard output.
std::mutex mutex;
std::deque<Object> objects(1);
// By request ID, for each transaction function that is running.
std::map<std::uint64_t, Promise<RequestResult>> function_results;
thread_local std::uint64_t current_request_id = 0;

Object& get_object(std::size_t index) {
  const std::lock_guard lock(mutex);
  return objects.at(index);
}

std::string parse_bytes(const Json& value) {
  const auto& hex = value.at("bytes").get_ref<const std::string&>();
  const auto parse_digit = [](char digit) { return digit <= '9' ? digit - '0' : digit - 'a' + 10; };
  std::string bytes;
  for (std::size_t index = 0; index < hex.size(); index += 2) {
    bytes += static_cast<char>(16 * parse_digit(hex[index]) + parse_digit(hex[index + 1]));
  }
  return bytes;
}

// A negative number wraps.
std::uint64_t parse_integer(const Json& value) { return std::stoull(value.at("int").get<std::string>()); }
Timeout parse_timeout(const Json& value) {
  return std::chrono::duration_cast<Timeout>(std::chrono::duration<double>(value.get<double>()));
}

template <typename T>
Json add_object(T object, const char* class_name) {
  const std::lock_guard lock(mutex);
  objects.emplace_back(std::move(object));
  return {{"object", objects.size() - 1}, {"class", class_name}};
}

Json encode_value(const std::string& bytes) {
  std::string hex;
  for (const unsigned char byte : bytes) hex.append({"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]});
  return {{"bytes", hex}};
}
Json encode_value(std::uint64_t integer) { return integer; }
Json encode_version(Version version) { return version != 0 ? Json(version) : Json(); }
Json encode_value(const KeyValue& row) { return Json::array({encode_value(row.key), encode_value(row.value)}); }
Json encode_value(const CommitId& id) { return Json::array({encode_value(id.client_id), id.sequence}); }
Json encode_value(const Outcome& outcome) { return {outcome.is_committed, encode_version(outcome.version)}; }
Json encode_value(const Database& database) { return add_object(database, "Database"); }
Json encode_value(const Session& session) { return add_object(session, "Session"); }
Json encode_value(const Transaction& transaction) { return add_object(transaction, "Transaction"); }
Json encode_value(const Snapshot& snapshot) { return add_object(snapshot, "Snapshot"); }
Json encode_value(const CachedSnapshot& snapshot) { return add_object(snapshot, "CachedSnapshot"); }
Json encode_value(const OwnerLease& lease) { return add_object(lease, "OwnerLease"); }
Json encode_value(const LeaseRecord& lease) {
  return {{"lease_record", {lease.id, encode_value(lease.name), encode_value(lease.value), lease.is_live}}};
}
Json encode_value(const SessionEvent& event) {
  return Json::array({encode_value(event.session), event.kind == SessionEvent::Kind::fenced ? "fenced" : "written"});
}
Json encode_value(const ActorHost& host) { return add_object(host, "ActorHost"); }
Json encode_value(const ActorHostRecord& host) {
  return {encode_value(host.lease), host.group_count, host.is_draining};
}
Json encode_value(const ActorHostEvent& event) {
  return Json::array({event.actor_id.empty() ? Json() : encode_value(event.actor_id), get_event_name(event.kind)});
}
Json encode_value(const Change& change) {
  using enum ChangeMutation::Type;
  Json mutations = Json::array();
  for (const auto& [type, key, value, end, delta] : change.mutations) {
    mutations.push_back({get_type_name(type), encode_value(key), type == set ? encode_value(value) : Json(),
                         end.empty() ? Json() : encode_value(end),
                         type == add || type == set_max || type == set_min ? Json(delta) : Json()});
  }
  const std::chrono::duration<double> time = change.commit_time.time_since_epoch();
  return {{"change",
           {change.version, time.count(), encode_value(change.client_id), encode_value(change.annotation), mutations}}};
}
Json encode_error(const Error& error);
Json encode_value(const SessionResult& result) {
  return Json::array({encode_value(result.client_id),
                      result.session ? encode_value(*result.session)
                                     : Json{{"error_value", encode_error(result.session.error())["error"]}}});
}

template <typename T>
Json encode_value(const std::optional<T>& value) {
  return value ? encode_value(*value) : Json();
}

template <typename T>
Json encode_value(const std::vector<T>& values) {
  Json array = Json::array();
  for (const T& value : values) array.push_back(encode_value(value));
  return array;
}

Json encode_value(const ReadResult& result) {
  return Json::array({encode_value(result.values), encode_value(result.ranges)});
}

// Throws the Error of a failed result.
template <typename T>
Json encode_result(const Result<T>& result) {
  if (!result) throw Error(result.error());
  if constexpr (!std::is_void_v<T>) return encode_value(*result);
  return {};
}

Json encode_error(const Error& error) {
  if (error.code == ErrorCode::application_error) return {{"has_failed", true}};
  const Json range =
      error.conflict_end.empty() ? Json() : encode_value(KeyValue{error.conflict_begin, error.conflict_end});
  return {{"error",
           {{"code", get_error_name(error.code)},
            {"message", error.message},
            {"is_retryable", error.is_retryable},
            {"client_id", encode_value(error.client_id)},
            {"sequence", error.sequence},
            {"version", encode_version(error.version)},
            {"owner", error.owner ? encode_value(*error.owner) : Json()},
            {"conflict_range", range}}}};
}

void send_reply(std::uint64_t request_id, Json reply) {
  reply["id"] = request_id;
  const std::lock_guard lock(mutex);
  std::cout << reply << '\n' << std::flush;
}

Future<RequestResult> request_result(std::uint64_t request_id, const Transaction& transaction,
                                     const Json& message = {}) {
  std::unique_lock lock(mutex);
  Future<RequestResult> result = function_results[request_id].get_future();
  lock.unlock();
  send_reply(request_id, {{"call", encode_value(transaction)}, {"message", message}});
  return result;
}

Future<void> call_function(std::uint64_t request_id, const Transaction& transaction, const Json& message = {}) {
  const Promise<void> promise;
  request_result(request_id, transaction, message).then([promise](Result<RequestResult> result) {
    promise.set_result(result ? Result<void>() : std::unexpected(std::move(result.error())));
  });
  return promise.get_future();
}

Json call_reader(const Reader& reader, const std::string& method, const Json& arguments) {
  const ReadOptions read_options{.snapshot = arguments.back() == true};
  if (method == "get") return encode_result(reader.get(parse_bytes(arguments[0]), read_options).wait());
  if (method == "iterate_range") {
    return add_object(
        reader.iterate_range(parse_bytes(arguments[0]), parse_bytes(arguments[1]), arguments[2], read_options),
        "RangeIterator");
  }
  if (method == "get_range") {
    return encode_result(reader
                             .get_range(parse_bytes(arguments[0]), parse_bytes(arguments[1]),
                                        parse_integer(arguments[2]), arguments[3], read_options)
                             .wait());
  }
  if (method == "watch" || method == "watch_range") {
    const std::stop_source stop_source;
    const WatchOptions options{parse_timeout(arguments.back()), stop_source.get_token()};
    Future<Version> future = method == "watch"
                                 ? reader.watch(parse_bytes(arguments[0]), options)
                                 : reader.watch_range(parse_bytes(arguments[0]), parse_bytes(arguments[1]), options);
    return add_object(Watch{stop_source, std::move(future)}, "Watch");
  }
  std::vector<std::string> keys;
  for (const Json& key : arguments.at(0)) keys.push_back(parse_bytes(key));
  if (method == "get_many") return encode_result(reader.get_many(keys, read_options).wait());
  ReadSet reads;
  for (const std::string& key : keys) reads.add_key(key);
  for (const Json& range : arguments.at(1)) {
    reads.add_range(parse_bytes(range[0]), parse_bytes(range[1]), parse_integer(range[2]), range[3]);
  }
  return encode_result(reader.read(std::move(reads), read_options).wait());
}

RunRecord parse_record(const Json& value) {
  return value.is_null() ? RunRecord() : std::get<RunRecord>(get_object(value["object"]));
}

template <typename Source>
Json call_source(const Source& source, const std::string& method, const Json& arguments) {
  if (method == "begin")
    return encode_value(source.begin({.allow_stale = arguments[1], .timeout = parse_timeout(arguments[0])}));
  if (method == "consume") {
    const auto handler = [id = current_request_id](Transaction& transaction, const QueueMessage& message) {
      return call_function(id, transaction,
                           {encode_value(message.value), encode_value(message.message_id), message.attempt_count});
    };
    const ConsumeOptions options{.max_attempts = static_cast<std::uint32_t>(parse_integer(arguments[2])),
                                 .timeout = parse_timeout(arguments[1])};
    return encode_result(source.consume(parse_bytes(arguments[0]), handler, options).wait());
  }
  const auto function = [](Transaction& transaction) { return call_function(current_request_id, transaction).wait(); };
  return encode_result(source.run(function, parse_record(arguments[1]), parse_timeout(arguments.at(0))));
}

Json call_method(std::monostate /*module*/, const std::string& method, const Json& arguments) {
  if (method == "repack") {
    const Result<tuple::Tuple> elements = tuple::unpack(parse_bytes(arguments[0]));
    return encode_result(elements ? tuple::pack(*elements) : std::unexpected(elements.error()));
  }
  if (method == "RunRecord") return add_object(RunRecord(), "RunRecord");
  if (method == "get_prefix_range") {
    return Json::array({arguments[0], encode_value(get_prefix_end(parse_bytes(arguments[0])))});
  }
  const auto get_text = [&](std::size_t index) {
    return arguments[index].is_null() ? "" : arguments[index].get<std::string>();
  };
  ConnectOptions options{.cluster_id = get_text(1), .tls_directory = get_text(2)};
  if (!arguments[3].is_null()) options.cache_memory_bytes = parse_integer(arguments[3]);
  return encode_result(connect(get_text(0), options));
}

template <typename T>
Json encode_stream(const Stream<T>& stream, Timeout timeout) {
  return add_object(StreamReader{[=] { return encode_result(stream.read_batch({.timeout = timeout}).wait()); }},
                    "Stream");
}

std::vector<CacheRange> parse_cache_ranges(const Json& ranges) {
  std::vector<CacheRange> parsed;
  for (const Json& range : ranges) parsed.push_back({parse_bytes(range[0]), parse_bytes(range[1])});
  return parsed;
}

Json open_sessions(const Database& database, const std::string& method, const Json& arguments) {
  SessionOptions options{.timeout = parse_timeout(arguments[1])};
  const auto last = arguments.rbegin();
  if (!last[2].is_null()) options.pipeline_depth = parse_integer(last[2]);
  if (!last[1].is_null()) options.lease = std::get<OwnerLease>(get_object(last[1]["object"]));
  if (!last[0].is_null()) options.expected_owner = parse_integer(last[0]);
  if (method == "open_session") {
    options.cache_ranges = parse_cache_ranges(arguments[2]);
    return encode_result(database.open_session(parse_bytes(arguments[0]), options).wait());
  }
  std::vector<SessionRequest> requests;
  for (const Json& pair : arguments[0]) requests.push_back({parse_bytes(pair[0]), parse_cache_ranges(pair[1])});
  return encode_stream(database.open_sessions(std::move(requests), options), Timeout::max());
}

Json call_ownership_method(const Database& database, const std::string& method, const Json& arguments) {
  if (method == "list_sessions") {
    ListSessionsOptions options{.timeout = parse_timeout(arguments[1])};
    options.part_index = parse_integer(arguments[2]);
    options.part_count = parse_integer(arguments[3]);
    return encode_result(database.list_sessions(parse_integer(arguments[0]), options).wait());
  }
  const Timeout timeout = parse_timeout(arguments.back());
  if (method == "revoke_lease")
    return encode_result(database.revoke_lease(parse_integer(arguments[0]), timeout).wait());
  if (method == "get_owner") return encode_result(database.get_owner(parse_bytes(arguments[0]), timeout).wait());
  if (method == "list_leases") return encode_result(database.list_leases(timeout).wait());
  if (method == "watch_leases") return encode_stream(database.watch_leases(), timeout);
  const LeaseOptions options{parse_timeout(arguments[1]), parse_bytes(arguments[2]),
                             arguments[3] == "manual" ? LeaseRenewal::manual : LeaseRenewal::automatic, timeout};
  return encode_result(database.open_lease(parse_bytes(arguments[0]), options).wait());
}

std::vector<std::string> parse_strings(const Json& values) {
  std::vector<std::string> strings;
  for (const Json& value : values) strings.push_back(parse_bytes(value));
  return strings;
}

std::optional<std::string> parse_optional_bytes(const Json& value) {
  return value.is_null() ? std::nullopt : std::optional(parse_bytes(value));
}

Json call_actor_set_method(const Database& database, const std::string& method, const Json& arguments) {
  const std::string actor_set = parse_bytes(arguments[0]);
  const Timeout timeout = parse_timeout(arguments.back());
  if (method == "list_actor_hosts") return encode_result(database.list_actor_hosts(actor_set, timeout).wait());
  if (method == "locate_actor")
    return encode_result(database.locate_actor(actor_set, parse_bytes(arguments[1]), timeout).wait());
  const ActorHostOptions options{parse_bytes(arguments[1]),   parse_bytes(arguments[2]),
                                 parse_timeout(arguments[3]), parse_timeout(arguments[4]),
                                 parse_strings(arguments[5]), parse_optional_bytes(arguments[6]),
                                 parse_integer(arguments[7]), parse_integer(arguments[8]),
                                 parse_integer(arguments[9]), timeout};
  return encode_result(database.open_actor_host(actor_set, options).wait());
}

ActorCallOptions parse_call_options(const Json& arguments) {
  return {parse_optional_bytes(arguments[2]), parse_strings(arguments[3]), parse_record(arguments[4]),
          parse_timeout(arguments[1])};
}

Json call_method(const ActorHost& host, const std::string& method, const Json& arguments) {
  if (method == "lease") return encode_value(host.get_lease());
  if (method == "deactivate") return encode_result(host.deactivate(parse_bytes(arguments[0])));
  if (method == "get_statistics") {
    const ActorHostStatistics totals = host.get_statistics();
    return {totals.group_count, totals.active_actor_count, totals.pool_size, totals.call_count,
            totals.cached_call_count};
  }
  if (method == "run") {
    const auto function = [](Transaction& transaction) {
      return request_result(current_request_id, transaction).wait();
    };
    return encode_result(host.run(parse_bytes(arguments[0]), function, parse_call_options(arguments)));
  }
  const Timeout timeout = parse_timeout(arguments.back());
  if (method == "read_events") return encode_stream(host.read_events(), timeout);
  if (method == "get_cached_snapshot")
    return encode_result(host.get_cached_snapshot(parse_bytes(arguments[0]), timeout).wait());
  return encode_result((method == "drain" ? host.drain(timeout) : host.close(timeout)).wait());
}

Json call_method(const OwnerLease& lease, const std::string& method, const Json& arguments) {
  if (method == "id") return lease.get_id();
  if (method == "name") return encode_value(lease.get_name());
  if (method == "value") return encode_value(lease.get_value());
  if (method == "is_confirmed") return lease.is_confirmed();
  if (method == "wait_until_unconfirmed")
    return encode_result(lease.wait_until_unconfirmed({parse_timeout(arguments[0])}).wait());
  if (method == "renew") return encode_result(lease.renew());
  if (method == "close") return encode_result(lease.close(parse_timeout(arguments[0])).wait());
  return encode_result(lease.wait_until_ended({parse_timeout(arguments[0])}).wait());
}

Json call_method(StreamReader& reader, const std::string& method, const Json& /*arguments*/) {
  if (method == "close") reader = {[] { return Json::array(); }};
  if (reader.elements.empty()) reader.elements = reader.read_batch().get<std::deque<Json>>();
  if (reader.elements.empty()) return {};
  Json element = std::move(reader.elements.front());
  reader.elements.pop_front();
  return element;
}

Json call_method(FeedReader& reader, const std::string& method, const Json& /*arguments*/) {
  if (method == "version") return reader.cursor;
  if (method == "close") {
    reader.feed.close();
    reader.batch = {.version = reader.cursor, .is_last = reader.feed.read_batch().wait().value().is_last};
    return {};
  }
  const auto deadline = std::chrono::steady_clock::now() + reader.timeout;
  while (reader.batch.changes.empty()) {
    reader.cursor = reader.batch.version;
    if (reader.batch.is_last) return {};
    Result<ChangeBatch> batch = reader.feed.read_batch({.timeout = deadline - std::chrono::steady_clock::now()}).wait();
    if (!batch) throw Error(batch.error());
    reader.batch = std::move(*batch);
  }
  const Change change = std::move(reader.batch.changes.front());
  reader.batch.changes.erase(reader.batch.changes.begin());
  reader.cursor = change.version;
  return encode_value(change);
}

Json call_method(const Database& database, const std::string& method, const Json& arguments) {
  if (method == "read_changes") {
    const Version cursor = parse_integer(arguments[2]);
    ChangeFeedOptions options;
    if (!arguments[3].is_null()) options.until_version = parse_integer(arguments[3]);
    const ChangeFeed feed =
        database.read_changes(parse_bytes(arguments[0]), parse_bytes(arguments[1]), cursor, options);
    return add_object(FeedReader{feed, parse_timeout(arguments[4]), cursor}, "ChangeFeed");
  }
  if (method == "snapshot") {
    SnapshotOptions options{.allow_stale = arguments[1], .timeout = parse_timeout(arguments[2])};
    if (!arguments[0].is_null()) options.version = parse_integer(arguments[0]);
    return encode_result(database.snapshot(options).wait());
  }
  if (method == "delete_client")
    return encode_result(database.delete_client(parse_bytes(arguments[0]), parse_timeout(arguments[1])).wait());
  if (method == "get_outcome") {
    return encode_result(
        database.get_outcome(parse_bytes(arguments[0]), parse_integer(arguments[1]), parse_timeout(arguments[2]))
            .wait());
  }
  if (method == "acknowledge_outcomes") {
    return encode_result(
        database
            .acknowledge_outcomes(parse_bytes(arguments[0]), parse_integer(arguments[1]), parse_timeout(arguments[2]))
            .wait());
  }
  if (method.contains("actor")) return call_actor_set_method(database, method, arguments);
  if (method.starts_with("open_session")) return open_sessions(database, method, arguments);
  if (method == "read_session_events")
    return encode_stream(database.read_session_events(), parse_timeout(arguments[0]));
  if (method.contains("lease") || method == "get_owner" || method == "list_sessions")
    return call_ownership_method(database, method, arguments);
  if (method == "get_statistics") {
    const ClientStatistics totals = database.get_statistics();
    return {totals.commit_attempt_count,  totals.commit_count, totals.abort_count,
            totals.unknown_outcome_count, totals.resend_count, totals.connection_count};
  }
  if (method != "close") return call_source(database, method, arguments);
  database.close(parse_timeout(arguments[0]));
  return {};
}

Json call_method(const Session& session, const std::string& method, const Json& arguments) {
  if (method == "client_id") return encode_value(session.get_client_id());
  if (method == "generation") return session.get_generation();
  if (method == "last_committed_sequence") return session.get_last_committed_sequence();
  if (method == "close") return encode_result(session.close(parse_timeout(arguments[0])).wait());
  if (method == "get_cached_snapshot")
    return encode_result(session.get_cached_snapshot(parse_timeout(arguments[0])).wait());
  if (method == "wait_until_fenced")
    return encode_result(session.wait_until_fenced({parse_timeout(arguments[0])}).wait());
  return call_source(session, method, arguments);
}

Json call_method(const Transaction& transaction, const std::string& method, const Json& arguments) {
  const auto get_bytes = [&](std::size_t index) { return parse_bytes(arguments.at(index)); };
  if (method == "set") return encode_result(transaction.set(get_bytes(0), get_bytes(1)));
  if (method == "clear") return encode_result(transaction.clear(get_bytes(0)));
  if (method == "clear_range") return encode_result(transaction.clear_range(get_bytes(0), get_bytes(1)));
  if (method == "add") return encode_result(transaction.add(get_bytes(0), parse_integer(arguments[1])));
  if (method == "cancel_message") return encode_result(transaction.cancel_message(get_bytes(0), get_bytes(1)));
  if (method == "enqueue") {
    const std::optional<std::string> id = arguments[3].is_null() ? std::nullopt : std::optional(get_bytes(3));
    const auto time = convert_delivery_time(arguments[2].is_null() ? 0 : arguments[2].get<double>());
    return encode_result(transaction.enqueue(get_bytes(0), get_bytes(1), {time.value(), id}));
  }
  if (method == "set_max") return encode_result(transaction.set_max(get_bytes(0), parse_integer(arguments[1])));
  if (method == "set_min") return encode_result(transaction.set_min(get_bytes(0), parse_integer(arguments[1])));
  if (method == "set_annotation") return encode_result(transaction.set_annotation(get_bytes(0)));
  if (method == "add_read_conflict_range")
    return encode_result(transaction.add_read_conflict_range(get_bytes(0), get_bytes(1)));
  if (method == "append_row") return encode_result(transaction.append_row(get_bytes(0), get_bytes(1)));
  if (method == "set_versionstamped_key") {
    return encode_result(transaction.set_versionstamped_key(get_bytes(0), parse_integer(arguments[1]), get_bytes(2)));
  }
  if (method == "snapshot_version") return encode_version(transaction.get_snapshot_version());
  if (method == "commit_id") return encode_value(transaction.get_commit_id());
  if (method != "commit") return call_reader(transaction, method, arguments);
  const std::string client_id = arguments[0].is_null() ? "" : get_bytes(0);
  CommitOptions options{.client_id = client_id};
  if (!arguments[1].is_null()) options.sequence = parse_integer(arguments[1]);
  if (!arguments[2].is_null()) options.timeout = parse_timeout(arguments[2]);
  return encode_result(transaction.commit(options).wait());
}

Json call_method(const Snapshot& snapshot, const std::string& method, const Json& arguments) {
  return method == "version" ? Json(snapshot.get_version()) : call_reader(snapshot, method, arguments);
}

Json call_method(const CachedSnapshot& snapshot, const std::string& method, const Json& arguments) {
  if (method == "version") return snapshot.get_version();
  if (method == "get") return encode_result(snapshot.get(parse_bytes(arguments[0])));
  if (method == "get_range") {
    return encode_result(snapshot.get_range(parse_bytes(arguments[0]), parse_bytes(arguments[1]),
                                            parse_integer(arguments[2]), arguments[3]));
  }
  std::vector<std::string> keys;
  for (const Json& key : arguments.at(0)) keys.push_back(parse_bytes(key));
  return encode_result(snapshot.get_many(keys));
}

Json call_method(const RunRecord& record, const std::string& method, const Json& /*arguments*/) {
  const RunOutcome outcome = record.get_outcome();
  if (method == "is_committed") return outcome.is_committed ? Json(*outcome.is_committed) : Json();
  return method == "version" ? encode_version(outcome.version) : encode_value(outcome.commit_id);
}

Json call_method(const RangeIterator& pages, const std::string& /*method*/, const Json& /*arguments*/) {
  return encode_result(pages.read_page().wait());
}

Json call_method(Watch& watch, const std::string& method, const Json& /*arguments*/) {
  if (method == "wait") return encode_result(watch.future.wait());
  watch.stop_source.request_stop();
  return {};
}

void serve_request(const Json& request) {
  current_request_id = request["id"];
  try {
    const auto call = [&](auto& target) { return call_method(target, request["method"], request["arguments"]); };
    send_reply(current_request_id, {{"result", std::visit(call, get_object(request["target"]))}});
  } catch (const Error& error) {
    send_reply(current_request_id, encode_error(error));
  }
}

void submit_call(const Json& request) {
  const std::uint64_t id = request["id"];
  if (const auto* host = std::get_if<ActorHost>(&get_object(request["target"]))) {
    const auto function = [id](Transaction& transaction) { return request_result(id, transaction); };
    return host->run(parse_bytes(request["arguments"][0]), function, parse_call_options(request["arguments"]))
        .then([id](const Result<RequestResult>& result) {
          send_reply(id, result ? Json{{"result", encode_value(*result)}} : encode_error(result.error()));
        });
  }
  std::get<Session>(get_object(request["target"]))
      .run([id](Transaction& transaction) { return call_function(id, transaction); },
           parse_record(request["arguments"][1]), parse_timeout(request["arguments"][0]))
      .then([id](const Result<void>& result) {
        send_reply(id, result ? Json{{"result", nullptr}} : encode_error(result.error()));
      });
}

void finish_function(const Json& request) {
  std::unique_lock lock(mutex);
  const Promise<RequestResult> promise = function_results.extract(request["id"].get<std::uint64_t>()).mapped();
  lock.unlock();
  promise.set_result(request["has_failed"] ? std::unexpected(Error{.code = ErrorCode::application_error})
                                           : Result<RequestResult>(parse_optional_bytes(request["result"])));
}

void serve_requests() {
  std::list<std::future<void>> tasks;
  for (std::string line; std::getline(std::cin, line);) {
    Json request = Json::parse(line);
    if (request.contains("has_failed")) {
      finish_function(request);
    } else if (request["method"] == "submit") {
      submit_call(request);
    } else {
      tasks.remove_if([](const auto& task) { return task.wait_for(Timeout()) == std::future_status::ready; });
      tasks.push_back(std::async(std::launch::async, serve_request, std::move(request)));
    }
  }
}

}  // namespace
}  // namespace tillerkv

int main() {
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  tillerkv::serve_requests();
  tillerkv::objects.clear();
}
