#include "tillerkv/change_feed.h"

#include <algorithm>

#include "client/feed/log_page.h"
#include "client/loop_stream.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// After the client itself has refused a request. The dispatcher repeats those that a node refuses.
constexpr Duration kRetryDelay = 100ms;

}  // namespace

// Reads one batch ahead of its caller. Each element of the stream is one ChangeBatch.
class ChangeFeed::Source final : public client::LoopStream<ChangeBatch> {
 public:
  Source(std::shared_ptr<client::ClientCore> core, client::LogQuery query)
      : LoopStream(std::move(core)), query_(std::move(query)), yielded_version_(query_.after_version) {
    if (Result<void> valid = validate_range(query_.range.begin, query_.range.end); !valid) {
      error_ = std::move(valid.error());
    } else if (query_.until_version < query_.after_version) {
      error_ = format_error(ErrorCode::invalid_argument, "until_version={} is below after_version={}",
                            query_.until_version, query_.after_version);
    }
  }

  static Future<ChangeBatch> read_changes(std::shared_ptr<Source> source, WatchOptions options) {
    Result<Batch> batches = co_await source->read_batch(options);
    if (!batches) co_return std::unexpected(std::move(batches.error()));
    if (batches->empty()) co_return ChangeBatch{.version = source->yielded_version_, .is_last = true};
    co_return std::move(batches->front());
  }

 private:
  bool has_ended() const { return query_.after_version == query_.until_version; }

  std::optional<Result<Batch>> take_batch() override {
    std::optional<Result<Batch>> result;
    if (yielded_version_ < query_.after_version) {
      yielded_version_ = query_.after_version;
      result.emplace()->push_back({std::exchange(changes_, {}), query_.after_version, has_ended()});
    } else if (error_) {
      return std::unexpected(*error_);
    } else if (has_ended()) {
      if (query_.after_version <= get_core()->get_dispatcher().get_known_version()) return Batch();
      if (!is_requesting_) confirm_cursor();
    }
    if (!is_requesting_ && !has_ended()) send_request(encode_log_query(query_), &Source::handle_page);
    return result;
  }

  void restore_batch(Batch batches) override {
    std::vector<Change>& changes = batches.front().changes;
    if (changes.empty()) return;
    yielded_version_ = std::min<Version>(yielded_version_, changes.front().version - 1);
    changes_.insert(std::ranges::lower_bound(changes_, changes.front().version, {}, &Change::version),
                    std::move_iterator(changes.begin()), std::move_iterator(changes.end()));
  }

  void handle_close() override {
    changes_ = {};
    if (!get_core()->is_closed()) get_core()->get_dispatcher().cancel_request(request_id_);
  }

  void send_request(proto::Message message, void (Source::*handle_response)(client::Response&)) {
    is_requesting_ = true;
    request_id_ = get_core()->get_dispatcher().submit_request(
        std::move(message), get_core()->compute_deadline(kDefaultTimeout),
        [this, self = shared_from_this(), handle_response](client::Response& response) {
          (this->*handle_response)(response);
        });
  }

  void handle_page(client::Response& response) {
    Result<client::LogPage> page = decode_log_page(response);
    if (!page) return handle_error(std::move(page.error()));
    // The node lags, or the cursor is of another cluster, and the feed would silently skip commits.
    if (query_.after_version > get_core()->get_dispatcher().get_known_version()) return confirm_cursor();
    for (const LogRecordPtr& record : page->records) append_changes(*record, query_, changes_);
    query_.after_version = std::clamp(page->version, query_.after_version, query_.until_version);
    finish_request();
  }

  void confirm_cursor() {
    proto::Message message;
    message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
    send_request(std::move(message), &Source::handle_confirmed_version);
  }

  void handle_confirmed_version(client::Response& response) {
    if (response.error) return handle_error(std::move(*response.error));
    const Version version = get_core()->get_dispatcher().get_known_version();
    if (query_.after_version <= version) return finish_request();
    handle_error(format_error(ErrorCode::future_version, "after_version={} is above the committed version {}",
                              query_.after_version, version));
  }

  void handle_error(Error error) {
    if (client::is_refusal(error.code) && !get_core()->is_closed()) {
      get_core()->get_delays().schedule_task(get_core()->compute_deadline(kRetryDelay),
                                             [this, self = shared_from_this()] { finish_request(); });
      return;
    }
    error_ = std::move(error);
    finish_request();
  }

  void finish_request() {
    is_requesting_ = false;
    notify_readers();
  }

  client::LogQuery query_;       // Its after_version advances with each page.
  std::vector<Change> changes_;  // Those in (yielded_version_, query_.after_version].
  std::atomic<Version> yielded_version_;
  std::optional<Error> error_;
  bool is_requesting_ = false;
  std::uint64_t request_id_ = 0;
};

std::string_view get_type_name(ChangeMutation::Type type) {
  constexpr std::array kNames = {"set", "clear", "clear_range", "add", "set_max", "set_min", "import"};
  return kNames.at(std::to_underlying(type));
}

ChangeFeed::ChangeFeed(const std::shared_ptr<Source>& source)
    : source_(source.get(), [source](Source* /*same*/) { source->close(); }) {}

Future<ChangeBatch> ChangeFeed::read_batch(const WatchOptions& options) const {
  // Unlike source_, this reference does not keep the feed open.
  return Source::read_changes(std::static_pointer_cast<Source>(source_->shared_from_this()), options);
}

std::function<void(ChangeBatch)> ChangeFeed::get_batch_sink() const {
  return [source = source_->shared_from_this()](ChangeBatch batch) {
    std::vector<ChangeBatch> batches;
    batches.push_back(std::move(batch));
    source->return_batch(std::move(batches));
  };
}

void ChangeFeed::close() const { source_->close(); }

ChangeFeed Database::read_changes(std::string_view begin, std::string_view end, Version after_version,
                                  ChangeFeedOptions options) const {
  return ChangeFeed(std::make_shared<ChangeFeed::Source>(
      owner_->get_core(),
      client::LogQuery{{std::string(begin), std::string(end)}, after_version, options.until_version}));
}

}  // namespace tillerkv
