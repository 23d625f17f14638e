#include "runtime/connector.h"

#include <fcntl.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <filesystem>
#include <list>
#include <map>

#include "common/logging.h"
#include "runtime/address.h"
#include "runtime/handshake.h"

namespace tillerkv {
namespace {

using asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kTlsReloadInterval = 1s;

Service get_accepting_service(Service service) { return service == Service::admin ? Service::client : service; }

// Servers connect to each other and to themselves, so a server must accept its own certificate in both directions.
// A handshake in memory applies every rule that a real one does.
Result<void> connect_to_self(const TlsContext& context) {
  std::array<TlsSession, 2> sessions{{{context, /*is_accepting=*/false}, {context, /*is_accepting=*/true}}};
  std::string input;
  for (std::size_t step = 0;; ++step) {
    const bool is_accepting = step % 2 == 1;
    std::string output;
    const Result<bool> is_complete = sessions.at(step % 2).continue_handshake(input, output);
    if (!is_complete) {
      return make_error(ErrorCode::invalid_argument, "as the {} side of a connection to itself: {}",
                        is_accepting ? "connecting" : "accepting", is_complete.error().message);
    }
    if (*is_complete && is_accepting) return {};
    CHECK(!output.empty());
    input = std::move(output);
  }
}

Result<std::optional<TlsContext>> load_tls_context(const HostOptions& options) {
  if (options.tls_directory.empty()) return std::nullopt;
  Result<TlsContext> context = TlsContext::load_directory(options.tls_directory);
  RETURN_IF_ERROR(context);
  if (options.listen_address.empty()) return std::move(*context);
  if (context->get_role() != Role::server) {
    return make_error(ErrorCode::invalid_argument, "the certificate in {} has role {}, and a server needs role server",
                      options.tls_directory, get_role_name(context->get_role()));
  }
  if (const Result<void> result = connect_to_self(*context); !result) {
    return make_error(ErrorCode::invalid_argument,
                      "a server cannot use the certificate in {}, which needs an authority in {} and the key usages "
                      "serverAuth and clientAuth; it fails {}",
                      options.tls_directory, kAuthorityFileName, result.error().message);
  }
  return std::move(*context);
}

// Counts the accepted connections of one class.
class ConnectionQuota {
 public:
  explicit ConnectionQuota(std::size_t max_count) : max_count_(max_count) {}

  // Returns null at the limit. Each copy of `token_` is one connection; only this thread adds copies.
  std::shared_ptr<void> admit_connection() const {
    return static_cast<std::size_t>(token_.use_count()) > max_count_ ? nullptr : token_;
  }

 private:
  std::size_t max_count_;
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

class AsioConnector final : public Connector {
 public:
  AsioConnector(HostOptions options, std::optional<TlsContext> tls_context)
      : options_(std::move(options)), tls_context_(std::move(tls_context)) {
    if (tls_context_) schedule_tls_reload();
  }

  // Throws std::system_error.
  void start_listening(const tcp::endpoint& endpoint) {
    if (const std::error_code error = open_socket(acceptor_, endpoint.protocol())) throw std::system_error(error);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    listen_port_ = acceptor_.local_endpoint().port();
    accept_next_socket();
  }

  std::uint16_t get_listen_port() const override { return listen_port_; }

  void add_accept_handler(Service service, AcceptHandler handler) override {
    accept_handlers_[service].push_back(std::move(handler));
  }

  Task connect(const std::string& address, Service service, PhaseHandler handle_phase,
               ConnectHandler handler) override {
    auto handshake = std::make_shared<Handshake>(tcp::socket(context_), address, get_tls_context(), std::move(handler));
    asio::post(context_, [this, handshake, service, handle_phase = std::move(handle_phase)] {
      handshake->start_outgoing(resolver_, service, options_.handshake_timeout, handle_phase);
    });
    return [this, weak_handshake = std::weak_ptr(handshake)] {
      asio::post(context_, [weak_handshake] {
        if (const auto pending = weak_handshake.lock()) pending->fail_handshake(ErrorCode::closed, "abandoned");
      });
    };
  }

  void run() override {
    const auto work = asio::make_work_guard(context_);
    context_.run();
    std::error_code error;
    std::ignore = acceptor_.close(error);
  }

  void request_stop() override { context_.stop(); }

 private:
  void schedule_tls_reload() {
    reload_timer_.expires_after(kTlsReloadInterval);
    reload_timer_.async_wait([this](std::error_code) {
      if (tls_context_->have_files_changed()) reload_tls_context();
      schedule_tls_reload();
    });
  }

  // Only this thread uses the context, and each established session has its own reference to the earlier one.
  void reload_tls_context() {
    Result<std::optional<TlsContext>> context = load_tls_context(options_);
    if (context) {
      *tls_context_ = std::move(**context);
      reload_error_.clear();
    } else if (std::exchange(reload_error_, context.error().message) != context.error().message) {
      LOG_WARNING("keeping the previous TLS credentials: {}", reload_error_);
    }
  }

  void accept_next_socket() {
    acceptor_.async_accept(accepted_endpoint_, [this](std::error_code error, tcp::socket socket) {
      if (!error) {
        start_incoming_handshake(std::move(socket));
        return accept_next_socket();
      }
      // Without a free descriptor the connection stays in the backlog, and an immediate retry would spin.
      log_warning("cannot accept a connection: " + error.message());
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait([this](std::error_code) { accept_next_socket(); });
    });
  }

  void start_incoming_handshake(tcp::socket socket) {
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    if (handshake_count_ >= options_.limits.max_handshake_count) displace_handshake();
    const asio::ip::address ip = accepted_endpoint_.address();
    const auto position = incoming_handshakes_[ip].emplace(incoming_handshakes_[ip].end());
    ++handshake_count_;
    const auto selected_service = std::make_shared<Service>();
    const auto handshake = *position =
        std::make_shared<Handshake>(std::move(socket), format_address({ip.to_string(), accepted_endpoint_.port()}),
                                    get_tls_context(), [this, ip, position, selected_service](Result<Stream> result) {
                                      --handshake_count_;
                                      incoming_handshakes_.at(ip).erase(position);
                                      if (incoming_handshakes_.at(ip).empty()) incoming_handshakes_.erase(ip);
                                      deliver_stream(*selected_service, std::move(result));
                                    });
    handshake->start_incoming(
        {.is_offered = [this](Service service) { return accept_handlers_.contains(get_accepting_service(service)); },
         .admit_connection =
             [this, selected_service](Service service, std::optional<Role> role) {
               *selected_service = service;
               return select_quota(service, role).admit_connection();
             }},
        options_.handshake_timeout);
  }

  void displace_handshake() {
    const auto get_count = [](const auto& entry) { return entry.second.size(); };
    const std::shared_ptr oldest = std::ranges::max_element(incoming_handshakes_, {}, get_count)->second.front();
    oldest->fail_handshake(ErrorCode::overloaded, fmt::format("{} handshakes are in progress", handshake_count_));
  }

  const ConnectionQuota& select_quota(Service service, std::optional<Role> role) const {
    if (role ? *role < Role::admin : service == Service::client) return client_quota_;
    return (role ? *role == Role::admin : service == Service::admin) ? admin_quota_ : server_quota_;
  }

  const TlsContext* get_tls_context() const { return tls_context_ ? &*tls_context_ : nullptr; }

  void deliver_stream(Service service, Result<Stream> stream) {
    if (!stream) {
      const ErrorCode code = stream.error().code;
      if (code != ErrorCode::unavailable && code != ErrorCode::timeout) log_warning(stream.error().message);
      return;
    }
    std::deque<AcceptHandler>& handlers = accept_handlers_.at(get_accepting_service(service));
    handlers.front()(std::move(*stream));
    handlers.push_back(std::move(handlers.front()));
    handlers.pop_front();
  }

  // Rate-limited, because peers decide how often these conditions occur.
  void log_warning(std::string_view message) {
    const Instant now = std::chrono::steady_clock::now();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    LOG_WARNING("{}", message);
  }

  HostOptions options_;
  std::optional<TlsContext> tls_context_;
  ConnectionQuota client_quota_{options_.limits.max_client_count};
  ConnectionQuota admin_quota_{options_.limits.max_admin_count};
  ConnectionQuota server_quota_{options_.limits.max_server_count};
  asio::io_context context_;
  NameResolver resolver_{context_};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  asio::steady_timer reload_timer_{context_};
  std::string reload_error_;
  tcp::endpoint accepted_endpoint_;
  std::map<Service, std::deque<AcceptHandler>> accept_handlers_;
  std::map<asio::ip::address, std::list<std::shared_ptr<Handshake>>> incoming_handshakes_;  // Oldest first.
  std::size_t handshake_count_ = 0;
  Instant next_warning_time_;
  std::uint16_t listen_port_ = 0;
};

Result<tcp::endpoint> resolve_listen_address(const HostOptions& options) {
  const Result<Address> address = parse_address(options.listen_address);
  RETURN_IF_ERROR(address);
  asio::io_context context;
  std::error_code error;
  const auto results = tcp::resolver(context).resolve(address->host, std::to_string(address->port),
                                                      tcp::resolver::numeric_service, error);
  if (error) return make_error(ErrorCode::io_error, "cannot listen on {}: {}", options.listen_address, error.message());
  tcp::endpoint endpoint = *results.begin();
  if (options.tls_directory.empty() && !options.is_insecure && !endpoint.address().is_loopback()) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not a loopback address: set --tls-dir, or --insecure to give full access to everyone who "
                      "can connect",
                      options.listen_address);
  }
  return endpoint;
}

}  // namespace

Result<void> Connector::validate_options(const HostOptions& options) {
  RETURN_IF_ERROR(load_tls_context(options));
  if (!options.listen_address.empty()) RETURN_IF_ERROR(resolve_listen_address(options));
  return {};
}

Result<std::unique_ptr<Connector>> Connector::create(HostOptions options) {
  const std::string& listen_address = options.listen_address;
  try {
    // A reload must not depend on a later working directory.
    if (!options.tls_directory.empty()) options.tls_directory = std::filesystem::absolute(options.tls_directory);
    Result<std::optional<TlsContext>> tls_context = load_tls_context(options);
    RETURN_IF_ERROR(tls_context);
    auto connector = std::make_unique<AsioConnector>(options, std::move(*tls_context));
    if (!listen_address.empty()) {
      const Result<tcp::endpoint> endpoint = resolve_listen_address(options);
      RETURN_IF_ERROR(endpoint);
      connector->start_listening(*endpoint);
    }
    return connector;
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::io_error, "cannot {}: {}",
                      listen_address.empty() ? "create a connector" : "listen on " + listen_address,
                      error.code().message());
  }
}

}  // namespace tillerkv
