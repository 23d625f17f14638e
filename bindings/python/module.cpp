// tillerkv._native: the C++ client with an Operation in place of each Future. See tillerkv/_native.pyi.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "conversions.h"
#include "garbage_collector.h"
#include "queues.h"
#include "tuples.h"

namespace tillerkv::python {
namespace {

py::object convert_value(const std::optional<std::string>& value) {
  return value ? py::object(py::bytes(*value)) : py::none();
}

py::list convert_values(const std::vector<std::optional<std::string>>& values) {
  py::list list;
  for (const std::optional<std::string>& value : values) list.append(convert_value(value));
  return list;
}

py::list convert_rows(const std::vector<KeyValue>& rows) {
  py::list list;
  for (const KeyValue& row : rows) list.append(py::make_tuple(py::bytes(row.key), py::bytes(row.value)));
  return list;
}

py::object convert_commit_id(const std::optional<CommitId>& id) {
  const GarbageCollectionPause pause;
  return id ? py::object(py::make_tuple(py::bytes(id->client_id), id->sequence)) : py::none();
}

// Takes lists, because iterating over any other object runs Python code; see operation.h.
ReadSet parse_keys(const py::list& keys) {
  ReadSet reads;
  for (const py::handle key : keys) reads.add_key(parse_bytes(key, "key"));
  return reads;
}

ReadSet parse_reads(const py::list& keys, const py::list& ranges) {
  ReadSet reads = parse_keys(keys);
  for (const py::handle range : ranges) {
    const auto [begin, end, limit, reverse] = range.cast<std::tuple<py::handle, py::handle, py::handle, bool>>();
    reads.add_range(parse_bytes(begin, "begin"), parse_bytes(end, "end"), parse_integer<std::uint32_t>(limit, "limit"),
                    reverse);
  }
  return reads;
}

void define_readers(py::module_& module) {
  py::class_<Watch>(module, "Watch").def_readonly("operation", &Watch::operation).def("cancel", [](Watch& watch) {
    watch.stop_source.request_stop();
  });
  module.def("get_prefix_end",
             [](py::handle prefix) { return py::bytes(get_prefix_end(parse_bytes(prefix, "prefix"))); });
  py::class_<RangeIterator>(module, "RangeIterator")
      .def("has_next_page", &RangeIterator::has_next_page)
      .def("read_page", [](const RangeIterator& pages) { return Operation::create(pages.read_page(), convert_rows); });
  py::class_<Reader>(module, "Reader")
      .def("watch",
           [](const Reader& reader, py::handle key, double timeout) {
             return std::make_unique<Watch>(
                 timeout, [&](const WatchOptions& options) { return reader.watch(parse_bytes(key, "key"), options); });
           })
      .def("watch_range",
           [](const Reader& reader, py::handle begin, py::handle end, double timeout) {
             return std::make_unique<Watch>(timeout, [&](const WatchOptions& options) {
               return reader.watch_range(parse_bytes(begin, "begin"), parse_bytes(end, "end"), options);
             });
           })
      .def("get",
           [](const Reader& reader, py::handle key, bool snapshot) {
             return Operation::create(reader.get(parse_bytes(key, "key"), {snapshot}), convert_value);
           })
      .def("get_many",
           [](const Reader& reader, const py::list& keys, bool snapshot) {
             return Operation::create(reader.read(parse_keys(keys), {snapshot}),
                                      [](const ReadResult& result) { return convert_values(result.values); });
           })
      .def("get_range",
           [](const Reader& reader, py::handle begin, py::handle end, py::handle limit, bool reverse, bool snapshot) {
             return Operation::create(
                 reader.get_range(parse_bytes(begin, "begin"), parse_bytes(end, "end"),
                                  parse_integer<std::uint32_t>(limit, "limit"), reverse, {snapshot}),
                 convert_rows);
           })
      .def("iterate_range",
           [](const Reader& reader, py::handle begin, py::handle end, bool reverse, bool snapshot) {
             return reader.iterate_range(parse_bytes(begin, "begin"), parse_bytes(end, "end"), reverse, {snapshot});
           })
      .def("read", [](const Reader& reader, const py::list& keys, const py::list& ranges, bool snapshot) {
        return Operation::create(reader.read(parse_reads(keys, ranges), {snapshot}), [](const ReadResult& result) {
          py::list lists;
          for (const std::vector<KeyValue>& rows : result.ranges) lists.append(convert_rows(rows));
          return py::make_tuple(convert_values(result.values), lists);
        });
      });
  py::class_<Snapshot, Reader>(module, "Snapshot").def("get_version", &Snapshot::get_version);
}

template <typename T>
T get_value(Result<T> result) {
  if (!result) raise_error(result.error());
  return std::move(*result);
}

void define_cached_snapshot(py::module_& module) {
  py::class_<CachedSnapshot>(module, "CachedSnapshot")
      .def("get_version", &CachedSnapshot::get_version)
      .def("get", [](const CachedSnapshot& snapshot,
                     py::handle key) { return convert_value(get_value(snapshot.get(parse_bytes(key, "key")))); })
      .def("get_many",
           [](const CachedSnapshot& snapshot, const py::list& keys) {
             std::vector<std::string> parsed_keys;
             for (const py::handle key : keys) parsed_keys.emplace_back(parse_bytes(key, "key"));
             const auto values = get_value(snapshot.get_many(parsed_keys));
             const GarbageCollectionPause pause;
             return convert_values(values);
           })
      .def("get_range",
           [](const CachedSnapshot& snapshot, py::handle begin, py::handle end, py::handle limit, bool reverse) {
             const auto rows = get_value(snapshot.get_range(parse_bytes(begin, "begin"), parse_bytes(end, "end"),
                                                            parse_integer<std::uint32_t>(limit, "limit"), reverse));
             const GarbageCollectionPause pause;
             return convert_rows(rows);
           });
}

void define_transaction(py::module_& module) {
  py::class_<Transaction, Reader>(module, "Transaction")
      .def("set",
           [](const Transaction& transaction, py::handle key, py::handle value) {
             check_result(transaction.set(parse_bytes(key, "key"), parse_bytes(value, "value")));
           })
      .def("clear", [](const Transaction& transaction,
                       py::handle key) { check_result(transaction.clear(parse_bytes(key, "key"))); })
      .def("clear_range",
           [](const Transaction& transaction, py::handle begin, py::handle end) {
             check_result(transaction.clear_range(parse_bytes(begin, "begin"), parse_bytes(end, "end")));
           })
      .def("add",
           [](const Transaction& transaction, py::handle key, py::handle delta) {
             check_result(transaction.add(parse_bytes(key, "key"), parse_integer<std::int64_t>(delta, "delta")));
           })
      .def("set_max",
           [](const Transaction& transaction, py::handle key, py::handle value) {
             check_result(transaction.set_max(parse_bytes(key, "key"), parse_integer<std::int64_t>(value, "value")));
           })
      .def("set_min",
           [](const Transaction& transaction, py::handle key, py::handle value) {
             check_result(transaction.set_min(parse_bytes(key, "key"), parse_integer<std::int64_t>(value, "value")));
           })
      .def("set_annotation",
           [](const Transaction& transaction, py::handle annotation) {
             check_result(transaction.set_annotation(parse_bytes(annotation, "annotation")));
           })
      .def("add_read_conflict_range",
           [](const Transaction& transaction, py::handle begin, py::handle end) {
             check_result(transaction.add_read_conflict_range(parse_bytes(begin, "begin"), parse_bytes(end, "end")));
           })
      .def("append_row",
           [](const Transaction& transaction, py::handle prefix, py::handle value) {
             check_result(transaction.append_row(parse_bytes(prefix, "prefix"), parse_bytes(value, "value")));
           })
      .def("set_versionstamped_key",
           [](const Transaction& transaction, py::handle key, py::handle offset, py::handle value) {
             check_result(transaction.set_versionstamped_key(
                 parse_bytes(key, "key"), parse_integer<std::uint32_t>(offset, "offset"), parse_bytes(value, "value")));
           })
      .def(
          "commit",
          [](const Transaction& transaction, py::handle client_id, py::handle sequence, std::optional<double> timeout) {
            if (client_id.is_none() != sequence.is_none()) {
              raise_error(format_error(ErrorCode::invalid_argument, "give both client_id and sequence, or neither"));
            }
            CommitOptions options;
            if (!client_id.is_none()) {
              options.client_id = parse_bytes(client_id, "client_id");
              options.sequence = parse_integer<std::uint64_t>(sequence, "sequence");
            }
            if (timeout) options.timeout = parse_timeout(*timeout);
            return wrap_future(transaction.commit(options));
          })
      .def("finish_attempt",
           [](const Transaction& transaction, bool has_function_failed) {
             return wrap_future(transaction.finish_attempt(has_function_failed));
           })
      .def("wait_for_turn", [](const Transaction& transaction) { return wrap_future(transaction.wait_for_turn()); })
      .def("wait_for_run_end",
           [](const Transaction& transaction) { return wrap_future(transaction.wait_for_run_end()); })
      .def("abandon_run", &Transaction::abandon_run)
      .def("invalidate", &Transaction::invalidate)
      .def("get_snapshot_version", &Transaction::get_snapshot_version)
      .def("get_commit_id",
           [](const Transaction& transaction) { return convert_commit_id(transaction.get_commit_id()); });
}

void define_run_record(py::module_& module) {
  py::class_<RunRecord>(module, "RunRecord")
      .def(py::init<>())
      .def("attach_run",
           [](const RunRecord& record, const Transaction& attempt) { check_result(record.attach_run(attempt)); })
      .def("get_outcome", [](const RunRecord& record) {
        const GarbageCollectionPause pause;
        const RunOutcome outcome = record.get_outcome();
        return py::make_tuple(outcome.is_committed, convert_commit_id(outcome.commit_id), outcome.version);
      });
}

template <typename Source>
py::class_<Source> define_transaction_source(py::module_& module, const char* name) {
  return py::class_<Source>(module, name)
      .def("begin",
           [](const Source& source, double timeout, bool allow_stale) {
             return source.begin({.allow_stale = allow_stale, .timeout = parse_timeout(timeout)});
           })
      .def("begin_run", [](const Source& source, double timeout) { return source.begin_run(parse_timeout(timeout)); });
}

void define_database(py::module_& module) {
  define_transaction_source<Session>(module, "Session")
      .def("get_client_id", [](const Session& session) { return py::bytes(session.get_client_id()); })
      .def("get_generation", &Session::get_generation)
      .def("has_cache_ranges", &Session::has_cache_ranges)
      .def("get_last_committed_sequence", &Session::get_last_committed_sequence)
      .def("get_cached_snapshot",
           [](const Session& session, double timeout) {
             return wrap_future(session.get_cached_snapshot(parse_timeout(timeout)))->wait();
           })
      .def("watch_fence",
           [](const Session& session, double timeout) {
             return std::make_unique<Watch>(
                 timeout, [&](const WatchOptions& options) { return session.wait_until_fenced(options); });
           })
      .def("close",
           [](const Session& session, double timeout) { return wrap_future(session.close(parse_timeout(timeout))); });

  define_transaction_source<Database>(module, "Database")
      .def("snapshot",
           [](const Database& database, py::handle version, bool allow_stale, double timeout) {
             SnapshotOptions options{.allow_stale = allow_stale, .timeout = parse_timeout(timeout)};
             if (!version.is_none()) options.version = parse_integer<Version>(version, "version");
             return wrap_future(database.snapshot(options));
           })
      .def("get_outcome",
           [](const Database& database, py::handle client_id, py::handle sequence, double timeout) {
             return Operation::create(
                 database.get_outcome(parse_bytes(client_id, "client_id"),
                                      parse_integer<std::uint64_t>(sequence, "sequence"), parse_timeout(timeout)),
                 [](const Outcome& outcome) {
                   return outcome.is_committed ? py::object(py::int_(outcome.version)) : py::none();
                 });
           })
      .def("acknowledge_outcomes",
           [](const Database& database, py::handle client_id, py::handle sequence, double timeout) {
             return wrap_future(database.acknowledge_outcomes(parse_bytes(client_id, "client_id"),
                                                              parse_integer<std::uint64_t>(sequence, "sequence"),
                                                              parse_timeout(timeout)));
           })
      .def("delete_client",
           [](const Database& database, py::handle client_id, double timeout) {
             return std::make_unique<Watch>(timeout, [&](const WatchOptions& options) {
               return database.delete_client(parse_bytes(client_id, "client_id"), options.timeout, options.stop_token);
             });
           })
      .def("open_session",
           [](const Database& database, py::handle client_id, double timeout, const py::list& cache_ranges,
              py::handle pipeline_depth, py::handle lease, py::handle expected_owner) {
             SessionOptions options = parse_session_options(timeout, pipeline_depth, lease, expected_owner);
             options.cache_ranges = parse_cache_ranges(cache_ranges);
             return start_opening([&](std::stop_token stop_token) {
               return database.open_session(parse_bytes(client_id, "client_id"), std::move(options),
                                            std::move(stop_token));
             });
           })
      .def("get_statistics",
           [](const Database& database) {
             const GarbageCollectionPause pause;
             const ClientStatistics totals = database.get_statistics();
             return py::make_tuple(totals.commit_attempt_count, totals.commit_count, totals.abort_count,
                                   totals.unknown_outcome_count, totals.resend_count, totals.connection_count);
           })
      .def("finish_calls",
           [](const Database& database, double timeout) {
             return wrap_future(database.finish_calls(timeout == 0 ? Timeout::zero() : parse_timeout(timeout)));
           })
      .def("close",
           [](const Database& database) { call_without_gil([&database] { database.close(Timeout::zero()); }); });

  module.def("connect", [](const std::string& addresses, const std::string& cluster_id,
                           const std::string& tls_directory, py::handle cache_memory_bytes) {
    ConnectOptions options{.cluster_id = cluster_id,
                           .tls_directory = tls_directory,
                           .allows_inline_calls = true,
                           .finishes_calls_at_exit = false};
    if (!cache_memory_bytes.is_none())
      options.cache_memory_bytes = parse_integer<std::size_t>(cache_memory_bytes, "cache_memory_bytes");
    Result<Database> database = connect(addresses, options);
    if (!database) raise_error(database.error());
    return std::move(*database);
  });
}

void define_module(py::module_& module) {
  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init<>())
      .def("get_descriptor", &CompletionQueue::get_descriptor)
      .def("push_token", &CompletionQueue::push_token)
      .def("list_tokens", &CompletionQueue::list_tokens)
      .def("discard_tokens", &CompletionQueue::discard_tokens);
  py::class_<Operation, std::shared_ptr<Operation>>(module, "Operation")
      .def("is_finished", &Operation::is_finished)
      .def("wait", &Operation::wait)
      .def("subscribe", &Operation::subscribe);
  define_readers(module);
  define_cached_snapshot(module);
  define_transaction(module);
  define_database(module);
  define_ownership(module);
  define_actor_hosts(module);
  define_change_feed(module);
  define_run_record(module);
  define_queue_functions(module);
  define_tuple_functions(module);
  define_collector_functions(module);
  // An exit handler of Python cannot change the exit status.
  module.def("set_failure_exit_status", [] {
    // A forked child inherits the handler, but not the failure.
    static pid_t failed_process_id = 0;
    failed_process_id = ::getpid();
    ::on_exit(
        [](int status, void*) {
          if (status != 0 || ::getpid() != failed_process_id) return;
          std::fflush(nullptr);
          std::_Exit(1);
        },
        nullptr);
  });
}

}  // namespace
}  // namespace tillerkv::python

PYBIND11_MODULE(_native, module) { tillerkv::python::define_module(module); }
