// The methods of Database that concern actor hosts.
#include "client/host/host_state.h"
#include "client/session/session_services.h"
#include "client/transaction/run_step.h"
#include "protocol/ownership_rows.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace client {
namespace {

constexpr Duration kMaxIdleTimeout = std::chrono::days(365);

Result<void> validate_count(std::string_view parameter, std::size_t count, std::size_t max_count) {
  if (count >= 1 && count <= max_count) return {};
  return make_error(ErrorCode::invalid_argument, "{} {} is outside 1 to {}", parameter, count, max_count);
}

Result<HostConfiguration> parse_options(std::string_view actor_set, const ActorHostOptions& options) {
  RETURN_IF_ERROR(validate_name("actor_set", actor_set, kMaxActorSetBytes));
  RETURN_IF_ERROR(validate_name("the host's name", options.name, kMaxHostNameBytes));
  RETURN_IF_ERROR(validate_lease_arguments(options.name, options.value, options.ttl));
  RETURN_IF_ERROR(validate_count("request_history", options.request_history, kMaxRequestHistory));
  RETURN_IF_ERROR(validate_count("max_pool_size", options.max_pool_size, kMaxPoolSize));
  RETURN_IF_ERROR(validate_count("pipeline_depth", options.pipeline_depth, kMaxPipelineDepth));
  if (options.idle_timeout <= Timeout::zero()) {
    return make_error(ErrorCode::invalid_argument, "idle_timeout {} ms is not positive",
                      to_milliseconds(options.idle_timeout));
  }
  if (options.cache_prefixes.size() > kMaxCacheRangeCount) {
    return make_error(ErrorCode::too_large, "cache_prefixes count {} exceeds the limit of {}",
                      options.cache_prefixes.size(), kMaxCacheRangeCount);
  }
  HostConfiguration configuration{.request_history = options.request_history,
                                  .pipeline_depth = options.pipeline_depth,
                                  .idle_timeout = std::min(options.idle_timeout, kMaxIdleTimeout)};
  for (const std::string& text : options.cache_prefixes) {
    Result<KeyTemplate> prefix = KeyTemplate::parse_template("the cache prefix", text);
    RETURN_IF_ERROR(prefix);
    configuration.cache_prefixes.push_back(std::move(*prefix));
  }
  if (!options.request_prefix) return configuration;
  Result<KeyTemplate> prefix = KeyTemplate::parse_template("request_prefix", *options.request_prefix);
  RETURN_IF_ERROR(prefix);
  configuration.request_prefix = std::move(*prefix);
  return configuration;
}

// H5. Hosts with different prefixes would not find each other's results.
Future<void> register_request_prefix(Transaction& transaction, std::string key, std::string request_prefix) {
  const Result<std::optional<std::string>> stored = co_await transaction.get(key);
  if (!stored) co_return std::unexpected(stored.error());
  if (!*stored) co_return transaction.set(key, request_prefix);
  if (**stored == request_prefix) co_return {};
  co_return make_error(ErrorCode::invalid_argument, "request_prefix {} differs from {}, which the actor set has stored",
                       quote_key(request_prefix), quote_key(**stored));
}

// Completes on the loop once the directory is complete.
Future<void> await_directory(ClientCore& core, const std::shared_ptr<ActorDirectory>& directory, Instant deadline) {
  const Promise<void> promise;
  if (directory->is_complete()) {
    promise.set_result({});
    return promise.get_future();
  }
  const auto waiter = std::make_shared<WaiterQueue<void>>();
  waiter->add_waiter(core, {.timeout = deadline - core.get_loop().get_time()}, promise,
                     "the directory of the actor set was loaded");
  directory->add_observer([&core, waiter, &loaded = *directory] {
    if (!waiter->is_empty() && loaded.is_complete()) waiter->complete_oldest(core, {});
    return !waiter->is_empty();
  });
  return promise.get_future();
}

// Call it on the loop.
Future<ActorHost> open_host(std::shared_ptr<ClientCore> core, std::string actor_set, ActorHostOptions options,
                            HostConfiguration configuration, Instant deadline) {
  const std::shared_ptr<ActorDirectory> directory = core->get_session_services().hosts.open_directory(actor_set);
  // Keeps the directory open.
  const auto usage = std::make_shared<bool>();
  directory->add_observer([weak_usage = std::weak_ptr(usage)] { return !weak_usage.expired(); });
  const ActorSetNames& names = directory->get_names();
  Result<void> prepared;
  if (options.request_prefix) {
    const auto function = [&](Transaction& transaction) {
      return register_request_prefix(transaction, names.make_configuration_key(), *options.request_prefix);
    };
    prepared = co_await detail::run_attempts(
        Transaction(RunStep::begin_run(core, nullptr, deadline - core->get_loop().get_time())), function);
  }
  // Once the lease exists, groups are assigned to it, so it must be able to claim them at once.
  if (prepared) prepared = co_await await_directory(*core, directory, deadline);
  if (!prepared) co_return std::unexpected(std::move(prepared.error()));

  const Result<OwnerLease> lease = co_await core->get_session_services().leases.open_lease(
      names.make_lease_name(options.name),
      {.ttl = options.ttl, .value = options.value, .stop_token = options.stop_token}, deadline);
  if (!lease) co_return std::unexpected(lease.error());
  const auto pool = std::make_shared<SessionPool>(*core, *lease, options.max_pool_size);
  Result<std::shared_ptr<SessionState>> session = co_await pool->open_session(deadline);
  if (core->is_closed()) co_return std::unexpected(make_closed_error());
  if (!session) {
    std::ignore = lease->close();
    if (session.error().code == ErrorCode::unknown_outcome) {
      co_return make_error(ErrorCode::timeout, "the timeout expired before the host had opened its first session");
    }
    co_return std::unexpected(std::move(session.error()));
  }
  const auto host = std::make_shared<HostState>(
      std::move(configuration), *lease, LeaseRecord{lease->get_id(), options.name, options.value, /*is_live=*/true},
      directory, pool,
      std::make_shared<GroupClaimer>(*core, directory, pool, std::move(*session), options.request_prefix.value_or("")));
  host->start_host();
  co_return ActorHost(host);
}

// Yields `query(ActorDirectory&)`, which runs on the loop once the directory is complete.
template <typename T, typename Query>
Future<T> query_directory(const std::shared_ptr<ClientCore>& core, std::string_view actor_set, Timeout timeout,
                          Query query) {
  if (Result<void> valid = validate_name("actor_set", actor_set, kMaxActorSetBytes); !valid) {
    return make_failed_future<T>(std::move(valid.error()));
  }
  const ClientCore::LoopLock lock = core->try_lock_loop();
  return core->start_operation<T>([&core = *core, actor_set = std::string(actor_set),
                                   deadline = core->compute_deadline(timeout), query](const Promise<T>& promise) {
    const std::shared_ptr<ActorDirectory> directory = core.get_session_services().hosts.open_directory(actor_set);
    await_directory(core, directory, deadline).then([directory, promise, query](const Result<void>& loaded) {
      promise.set_result(loaded ? Result<T>(query(*directory))
                                : std::unexpected(classify_unapplied_error(loaded.error())));
    });
  });
}

std::vector<ActorHostRecord> list_hosts(const ActorDirectory& directory) {
  std::map<std::uint64_t, std::uint32_t> group_counts;
  for (GroupIndex group = 0; group < get_group_count(); ++group) ++group_counts[directory.get_owner_id(group)];
  std::vector<ActorHostRecord> hosts;
  for (const auto& [lease_id, lease] : directory.get_live_hosts()) {
    hosts.push_back({lease, group_counts[lease_id], directory.get_draining_ids().contains(lease_id)});
  }
  std::ranges::sort(hosts, {}, [](const ActorHostRecord& host) -> const std::string& { return host.lease.name; });
  return hosts;
}

}  // namespace
}  // namespace client

Future<ActorHost> Database::open_actor_host(std::string_view actor_set, const ActorHostOptions& options) const {
  Result<client::HostConfiguration> configuration = client::parse_options(actor_set, options);
  if (!configuration) return client::make_failed_future<ActorHost>(std::move(configuration.error()));
  const std::shared_ptr<client::ClientCore>& core = owner_->get_core();
  return core->start_operation<ActorHost, client::Ordering::ordered>(
      [core, actor_set = std::string(actor_set), options, configuration = std::move(*configuration),
       deadline = core->compute_deadline(options.timeout)](const Promise<ActorHost>& promise) {
        client::open_host(core, actor_set, options, configuration, deadline).then([promise](Result<ActorHost> host) {
          promise.set_result(std::move(host));
        });
      });
}

Future<std::optional<LeaseRecord>> Database::locate_actor(std::string_view actor_set, std::string_view actor_id,
                                                          Timeout timeout) const {
  if (Result<void> valid = client::validate_name("actor_id", actor_id, kMaxActorIdBytes); !valid) {
    return client::make_failed_future<std::optional<LeaseRecord>>(std::move(valid.error()));
  }
  return client::query_directory<std::optional<LeaseRecord>>(
      owner_->get_core(), actor_set, timeout,
      [group = client::compute_group(actor_id)](const client::ActorDirectory& directory) {
        const LeaseRecord* owner = directory.find_owner(group);
        return owner != nullptr ? std::optional(*owner) : std::nullopt;
      });
}

Future<std::vector<ActorHostRecord>> Database::list_actor_hosts(std::string_view actor_set, Timeout timeout) const {
  return client::query_directory<std::vector<ActorHostRecord>>(owner_->get_core(), actor_set, timeout,
                                                               client::list_hosts);
}

}  // namespace tillerkv
