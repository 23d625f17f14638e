#include "table/shard/shard_replica.h"

#include "common/logging.h"
#include "table/import/staging_server.h"
#include "table/shard/log_applier.h"
#include "table/shard/repair/copy_source.h"
#include "table/shard/shard_purge.h"
#include "table/shard/shard_reader.h"
#include "table/shard/store_monitor.h"
#include "table/shard/watch_notifier.h"

namespace tillerkv {

// Connects the loops. Each kind of message to the apply loop is coalesced, so its queue is bounded while it blocks.
class ShardReplica::Implementation {
 public:
  Implementation(Host& host, Identity identity, std::vector<std::string> table_addresses, const ShardOptions& options,
                 RowStoreFactory open_store, std::function<void(TopologyPtr, const CommitPoint&)> handle_notice)
      : state_(options),
        identity_(std::move(identity)),
        table_addresses_(std::move(table_addresses)),
        apply_loop_(host.create_loop("shard-apply")),
        watches_(host, host.create_loop("shard-watch"), state_, identity_),
        applier_(
            host, apply_loop_, state_, identity_, table_addresses_, options, std::move(open_store),
            [this] {
              for (const auto& reader : readers_) reader->notify_change();
              watches_.notify_change();
            },
            watches_, std::move(handle_notice)),
        monitor_(host.create_loop("shard-monitor"), state_, identity_.name),
        staging_(host, state_, identity_),
        source_(
            host, host.create_loop("shard-source"), state_, identity_, options,
            {.handle_store_error = std::bind_front(&Implementation::post_error, this),
             .start_scrub = std::bind_front(&Implementation::post_scrub, this),
             .cancel_scrub =
                 [this](ChannelId id) { apply_loop_.post([this, id] { applier_.get_scrubber().cancel_pass(id); }); },
             .advance_purge = std::bind_front(&Implementation::post_purge, this)}) {
    const ShardReader::Handlers handlers{
        .handle_commit_hint = [this](const CommitPoint& point) { post_commit_hint(point); },
        .handle_store_error = [this](std::uint64_t generation, const Error& error) { post_error(generation, error); }};
    for (int index = 0; index < options.read_thread_count; ++index) {
      EventLoop& loop = host.create_loop(fmt::format("shard-read-{}", index));
      readers_.push_back(
          std::make_unique<ShardReader>(host, loop, state_, identity_, options.read_thread_count, handlers));
    }
  }

  ShardReader& get_first_reader() { return *readers_.front(); }

 private:
  void post_commit_hint(const CommitPoint& point) {
    hint_.set_value(point);
    if (is_hint_posted_.exchange(true)) return;
    apply_loop_.post([this] {
      is_hint_posted_ = false;
      applier_.add_commit_hint(hint_.get_value());
    });
  }

  void post_scrub(ChannelId id, const KeyRange& range) {
    apply_loop_.post([this, id, range] {
      applier_.get_scrubber().start_pass(id, range, std::bind_front(&CopySource::send_scrub_report, &source_, id));
    });
  }

  void post_purge(ChannelId id, const proto::PurgeRequest& request) {
    EventLoop& loop = applier_.get_flush_loop();
    loop.post([this, &loop, id, request] {
      source_.send_purge_reply(id, advance_shard_purge(state_, identity_.name, request, loop.get_time()));
    });
  }

  void post_error(std::uint64_t store_generation, const Error& error) {
    std::atomic<std::uint64_t>& reported =
        error.code == ErrorCode::corruption ? corrupt_generation_ : failed_generation_;
    if (reported.exchange(store_generation) == store_generation) return;
    apply_loop_.post([this, store_generation, error] { applier_.handle_store_error(store_generation, error); });
  }

  ShardState state_;
  Identity identity_;
  std::vector<std::string> table_addresses_;
  EventLoop& apply_loop_;
  WatchNotifier watches_;
  LogApplier applier_;
  StoreMonitor monitor_;
  StagingServer staging_;
  CopySource source_;
  std::vector<std::unique_ptr<ShardReader>> readers_;
  Guarded<CommitPoint> hint_;
  std::atomic<bool> is_hint_posted_ = false;
  std::atomic<std::uint64_t> failed_generation_ = 0;
  std::atomic<std::uint64_t> corrupt_generation_ = 0;
};

ShardReplica::ShardReplica(Host& host, Identity identity, std::vector<std::string> table_addresses,
                           const ShardOptions& options, RowStoreFactory open_store,
                           std::function<void(TopologyPtr, const CommitPoint&)> handle_notice) {
  CHECK(options.read_thread_count > 0 && options.parallel_copy_count > 0 && options.copy_bytes_per_second > 0 &&
        options.copy_rows_per_second > 0);
  implementation_ = std::make_unique<Implementation>(host, std::move(identity), std::move(table_addresses), options,
                                                     std::move(open_store), std::move(handle_notice));
}

ShardReplica::~ShardReplica() = default;

void ShardReplica::collect_status(std::function<void(std::optional<proto::ShardStatus>)> handle_status) {
  implementation_->get_first_reader().collect_status(std::move(handle_status));
}

}  // namespace tillerkv
