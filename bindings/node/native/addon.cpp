// The functions of the interface Native in src/native.ts.
#include "handles.h"
#include "tuples.h"

namespace tillerkv::nodejs {
namespace {

const Reader& get_reader(Arguments arguments) {
  if (const auto* transaction = std::get_if<Transaction>(&get_handle(arguments).object)) return *transaction;
  return get_object<Snapshot>(arguments);
}

// A transaction keeps its writes, and the keys that it has read.
void report_transaction_memory(Arguments arguments, std::size_t byte_count) {
  Handle& handle = get_handle(arguments);
  if (std::holds_alternative<Transaction>(handle.object))
    handle.report_memory(arguments.Env(), handle.reported_bytes + byte_count);
}

std::string parse_retained_bytes(Arguments arguments, std::size_t index, std::string_view name) {
  std::string bytes = parse_bytes(arguments[index], name);
  report_transaction_memory(arguments, bytes.size());
  return bytes;
}

Napi::Value read_rows(Arguments arguments) {
  ReadSet reads;
  const auto keys = arguments[1].As<Napi::Array>();
  std::size_t byte_count = 0;
  for (std::uint32_t index = 0, key_count = keys.Length(); index < key_count; ++index) {
    const std::string key = parse_bytes(keys.Get(index), "key");
    reads.add_key(key);
    byte_count += key.size();
  }
  report_transaction_memory(arguments, byte_count);
  const auto ranges = arguments[2].As<Napi::Array>();
  for (std::uint32_t index = 0; index < ranges.Length(); ++index) {
    const Napi::Object range = ranges.Get(index).ToObject();
    const Napi::Value limit = range.Get("limit");
    reads.add_range(parse_bytes(range.Get("begin"), "begin"), parse_bytes(range.Get("end"), "end"),
                    limit.IsUndefined() ? 0 : parse_unsigned(limit, "limit", kMaxUint32),
                    parse_flag(range.Get("reverse"), "reverse"));
  }
  return convert_future(arguments,
                        get_reader(arguments).read(std::move(reads), {parse_flag(arguments[3], "snapshot")}));
}

void add_reader_functions(Exports& exports) {
  exports.add_function("get", [](Arguments arguments) {
    return convert_future(arguments, get_reader(arguments).get(parse_retained_bytes(arguments, 1, "key"),
                                                               {parse_flag(arguments[2], "snapshot")}));
  });
  exports.add_function("read", [](Arguments arguments) { return read_rows(arguments); });
  exports.add_function("iterateRange", [](Arguments arguments) {
    return create_handle(arguments.Env(), get_database(arguments),
                         get_reader(arguments).iterate_range(
                             parse_bytes(arguments[1], "begin"), parse_bytes(arguments[2], "end"),
                             parse_flag(arguments[3], "reverse"), {parse_flag(arguments[4], "snapshot")}));
  });
  exports.add_function("readPage", [](Arguments arguments) {
    // The next page, which is read ahead, has up to twice the size of the last one.
    get_handle(arguments).report_memory(arguments.Env(), 2 * parse_unsigned(arguments[1], "lastPageBytes"));
    const auto& pages = get_object<RangeIterator>(arguments);
    return pages.has_next_page() ? convert_future(arguments, pages.read_page()) : arguments.Env().Undefined();
  });
  exports.add_function("watch", [](Arguments arguments) {
    return start_watch(arguments, [&](const WatchOptions& options) {
      return get_reader(arguments).watch(parse_bytes(arguments[2], "key"), options);
    });
  });
  exports.add_function("watchRange", [](Arguments arguments) {
    return start_watch(arguments, [&](const WatchOptions& options) {
      return get_reader(arguments).watch_range(parse_bytes(arguments[2], "begin"), parse_bytes(arguments[3], "end"),
                                               options);
    });
  });
  exports.add_function("cancelWatch",
                       [](Arguments arguments) { get_object<std::stop_source>(arguments).request_stop(); });
  exports.add_function("getVersion", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Snapshot>(arguments).get_version());
  });
  exports.add_function("closeHandle", [](Arguments arguments) {
    get_handle(arguments).object = {};
    get_handle(arguments).report_memory(arguments.Env(), 0);
  });
  exports.add_function("reportCommit",
                       [](Arguments arguments) { get_handle(arguments).report_memory(arguments.Env(), 0); });
  exports.add_function("getPrefixEnd", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_prefix_end(parse_bytes(arguments[0], "prefix")));
  });
}

void add_write_functions(Exports& exports) {
  const auto add_write = [&](const char* name, auto write) {
    exports.add_function(name, [write](Arguments arguments) {
      check_result(arguments,
                   write(get_object<Transaction>(arguments), parse_retained_bytes(arguments, 1, "key"), arguments));
    });
  };
  add_write("set", [](const Transaction& transaction, const std::string& key, Arguments arguments) {
    return transaction.set(key, parse_retained_bytes(arguments, 2, "value"));
  });
  add_write("clear",
            [](const Transaction& transaction, const std::string& key, Arguments) { return transaction.clear(key); });
  add_write("clearRange", [](const Transaction& transaction, const std::string& begin, Arguments arguments) {
    return transaction.clear_range(begin, parse_bytes(arguments[2], "end"));
  });
  add_write("add", [](const Transaction& transaction, const std::string& key, Arguments arguments) {
    return transaction.add(key, parse_signed(arguments[2], "delta"));
  });
  add_write("setVersionstampedKey", [](const Transaction& transaction, const std::string& key, Arguments arguments) {
    return transaction.set_versionstamped_key(key, parse_unsigned(arguments[2], "offset", kMaxUint32),
                                              parse_retained_bytes(arguments, 3, "value"));
  });
  add_write("setMax", [](const Transaction& transaction, const std::string& key, Arguments arguments) {
    return transaction.set_max(key, parse_signed(arguments[2], "value"));
  });
  add_write("setMin", [](const Transaction& transaction, const std::string& key, Arguments arguments) {
    return transaction.set_min(key, parse_signed(arguments[2], "value"));
  });
  add_write("addReadConflictRange", [](const Transaction& transaction, const std::string& begin, Arguments arguments) {
    return transaction.add_read_conflict_range(begin, parse_retained_bytes(arguments, 2, "end"));
  });
  exports.add_function("setAnnotation", [](Arguments arguments) {
    check_result(arguments, get_object<Transaction>(arguments).set_annotation(parse_bytes(arguments[1], "annotation")));
  });
  add_write("appendRow", [](const Transaction& transaction, const std::string& prefix, Arguments arguments) {
    return transaction.append_row(prefix, parse_retained_bytes(arguments, 2, "value"));
  });
}

Napi::Value commit_transaction(Arguments arguments) {
  if (arguments[1].IsUndefined() != arguments[2].IsUndefined()) {
    check_result(arguments, make_error(ErrorCode::invalid_argument, "give both clientId and sequence, or neither"));
  }
  CommitOptions options;
  std::string client_id;
  if (!arguments[1].IsUndefined()) {
    options.client_id = client_id = parse_bytes(arguments[1], "clientId");
    options.sequence = parse_unsigned(arguments[2], "sequence");
  }
  if (!arguments[3].IsUndefined()) options.timeout = parse_timeout(arguments[3]);
  return convert_future(arguments, get_object<Transaction>(arguments).commit(options));
}

void add_transaction_functions(Exports& exports) {
  exports.add_function("begin", [](Arguments arguments) {
    const Timeout timeout = parse_timeout(arguments[1]);
    const auto begin = [&](const auto& source) {
      return arguments[2].ToBoolean()
                 ? source.begin_run(timeout)
                 : source.begin({.allow_stale = parse_flag(arguments[3], "allowStale"), .timeout = timeout});
    };
    const Handle& handle = get_handle(arguments);
    const auto* session = std::get_if<Session>(&handle.object);
    return create_handle(arguments.Env(), handle.database, session ? begin(*session) : begin(handle.database));
  });
  exports.add_function("commit", [](Arguments arguments) { return commit_transaction(arguments); });
  exports.add_function("invalidate", [](Arguments arguments) {
    get_object<Transaction>(arguments).invalidate(arguments[1].ToString().Utf8Value());
  });
  exports.add_function("finishAttempt", [](Arguments arguments) {
    return convert_future(arguments, get_object<Transaction>(arguments).finish_attempt(arguments[1].ToBoolean()));
  });
  exports.add_function("waitForTurn", [](Arguments arguments) {
    return convert_future(arguments, get_object<Transaction>(arguments).wait_for_turn(),
                          /*allows_immediate_result=*/true);
  });
  exports.add_function("waitForRunEnd", [](Arguments arguments) {
    return convert_future(arguments, get_object<Transaction>(arguments).wait_for_run_end());
  });
  exports.add_function("abandonRun", [](Arguments arguments) { get_object<Transaction>(arguments).abandon_run(); });
  exports.add_function("getSnapshotVersion", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Transaction>(arguments).get_snapshot_version());
  });
  exports.add_function("getCommitId", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Transaction>(arguments).get_commit_id());
  });
}

void add_record_functions(Exports& exports) {
  using RecordHandle = Napi::External<RunRecord>;
  exports.add_function("createRecord", [](Arguments arguments) {
    return RecordHandle::New(arguments.Env(), new RunRecord, [](Napi::Env, RunRecord* record) { delete record; });
  });
  exports.add_function("attachRecord", [](Arguments arguments) {
    check_result(arguments, arguments[1].As<RecordHandle>().Data()->attach_run(get_object<Transaction>(arguments)));
  });
  exports.add_function("getRecordOutcome", [](Arguments arguments) {
    return convert_value(arguments.Env(), arguments[0].As<RecordHandle>().Data()->get_outcome());
  });
}

Napi::Value open_session(Arguments arguments) {
  SessionOptions options = parse_session_options(arguments, 3);
  options.cache_ranges = parse_cache_ranges(arguments[2]);
  return convert_future(
      arguments, get_database(arguments).open_session(parse_bytes(arguments[1], "clientId"), std::move(options)));
}

void add_session_functions(Exports& exports) {
  exports.add_function("openSession", [](Arguments arguments) { return open_session(arguments); });
  exports.add_function("watchFence", [](Arguments arguments) {
    return start_watch(arguments, [&](const WatchOptions& options) {
      return get_object<Session>(arguments).wait_until_fenced(options);
    });
  });
  exports.add_function("getClientId", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Session>(arguments).get_client_id());
  });
  exports.add_function("getGeneration", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Session>(arguments).get_generation());
  });
  exports.add_function("hasCacheRanges", [](Arguments arguments) {
    return Napi::Boolean::New(arguments.Env(), get_object<Session>(arguments).has_cache_ranges());
  });
  exports.add_function("getLastCommittedSequence", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<Session>(arguments).get_last_committed_sequence());
  });
  exports.add_function("closeSession", [](Arguments arguments) {
    return convert_future(arguments, get_object<Session>(arguments).close(parse_timeout(arguments[1])));
  });
}

void add_database_functions(Exports& exports) {
  exports.add_function("connect", [](Arguments arguments) {
    ConnectOptions options{.cluster_id = parse_bytes(arguments[1], "clusterId"),
                           .tls_directory = parse_bytes(arguments[2], "tlsDirectory"),
                           .allows_inline_calls = true,
                           .finishes_calls_at_exit = false};
    if (!arguments[3].IsUndefined()) options.cache_memory_bytes = parse_unsigned(arguments[3], "cacheMemoryBytes");
    const Result<Database> database = connect(parse_bytes(arguments[0], "addresses"), options);
    if (!database) throw convert_error(arguments.Env(), database.error());
    return create_handle(arguments.Env(), *database, {});
  });
  exports.add_function("snapshot", [](Arguments arguments) {
    SnapshotOptions options{.allow_stale = parse_flag(arguments[2], "allowStale"),
                            .timeout = parse_timeout(arguments[3])};
    if (!arguments[1].IsUndefined()) options.version = parse_unsigned(arguments[1], "version");
    return convert_future(arguments, get_database(arguments).snapshot(options));
  });
  exports.add_function("getOutcome", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).get_outcome(parse_bytes(arguments[1], "clientId"),
                                                                         parse_unsigned(arguments[2], "sequence"),
                                                                         parse_timeout(arguments[3])));
  });
  exports.add_function("acknowledgeOutcomes", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).acknowledge_outcomes(
                                         parse_bytes(arguments[1], "clientId"),
                                         parse_unsigned(arguments[2], "sequence"), parse_timeout(arguments[3])));
  });
  exports.add_function("deleteClient", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).delete_client(parse_bytes(arguments[1], "clientId"),
                                                                           parse_timeout(arguments[2])));
  });
  exports.add_function("getStatistics", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_database(arguments).get_statistics());
  });
  exports.add_function("sleep", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).sleep_for(parse_timeout(arguments[1])));
  });
  exports.add_function("drainMicrotasks", [](Arguments arguments) {
    const Promise<void> promise;
    promise.set_result({});
    return convert_future(arguments, promise.get_future());
  });
  exports.add_function("finishCalls", [](Arguments arguments) {
    const bool is_zero = arguments[1].StrictEquals(Napi::Number::New(arguments.Env(), 0));
    return convert_future(
        arguments, get_database(arguments).finish_calls(is_zero ? Timeout::zero() : parse_timeout(arguments[1])));
  });
  exports.add_function("close", [](Arguments arguments) { get_database(arguments).close(Timeout::zero()); });
}

Napi::Object initialize_addon(Napi::Env env, Napi::Object object) {
  env.SetInstanceData(new Completions(env));
  Exports exports(object);
  exports.add_function("setErrorFactory", [](Arguments arguments) {
    Completions::get_instance(arguments.Env()).error_factory = Napi::Persistent(arguments[0].As<Napi::Function>());
  });
  exports.add_function("createTupleFunctions", [](Arguments arguments) { return create_tuple_functions(arguments); });
  add_reader_functions(exports);
  add_write_functions(exports);
  add_transaction_functions(exports);
  add_queue_functions(exports);
  add_record_functions(exports);
  add_session_functions(exports);
  add_cached_snapshot_functions(exports);
  add_database_functions(exports);
  add_ownership_functions(exports);
  add_actor_host_functions(exports);
  add_change_feed_functions(exports);
  add_exit_functions(env, exports);
  return object;
}

}  // namespace
}  // namespace tillerkv::nodejs

using tillerkv::nodejs::initialize_addon;
NODE_API_MODULE(tillerkv, initialize_addon)
