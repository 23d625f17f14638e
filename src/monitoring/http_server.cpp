#include "monitoring/http_server.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "runtime/address.h"

namespace tillerkv {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

// One connection. The parser accepts a header of up to 8 KiB, and no body.
struct Exchange {
  explicit Exchange(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer{std::size_t{16} << 10};
  http::request_parser<http::empty_body> parser;
  http::response<http::string_body> response;
};

}  // namespace

class HttpServer::Implementation {
 public:
  // Throws boost::system::system_error if it cannot listen.
  Implementation(const Address& address, Duration tick_interval, Handlers handlers)
      : handlers_(std::move(handlers)),
        tick_interval_(tick_interval),
        acceptor_(context_, *tcp::resolver(context_).resolve(address.host, std::to_string(address.port)).begin()) {
    accept_connection();
    thread_ = std::jthread([this] {
      ::pthread_setname_np(::pthread_self(), "metrics");
      run_tick();
      context_.run();
    });
  }

  ~Implementation() { context_.stop(); }

 private:
  void run_tick() {
    handlers_.handle_tick();
    tick_timer_.expires_after(tick_interval_);
    tick_timer_.async_wait([this](error_code) { run_tick(); });
  }

  void accept_connection() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) {
        accept_timer_.expires_after(kAcceptRetryDelay);
        return accept_timer_.async_wait([this](error_code) { accept_connection(); });
      }
      read_request(std::make_shared<Exchange>(std::move(socket)));
      accept_connection();
    });
  }

  void read_request(const std::shared_ptr<Exchange>& exchange) {
    // The oldest connection is closed, so that idle ones cannot make a health check fail.
    std::erase_if(exchanges_, [](const auto& entry) { return entry.expired(); });
    if (exchanges_.size() == kMaxConnectionCount) {
      exchanges_.front().lock()->stream.close();
      exchanges_.pop_front();
    }
    exchanges_.push_back(exchange);
    exchange->stream.expires_after(kConnectionTimeout);
    http::async_read(exchange->stream, exchange->buffer, exchange->parser,
                     [this, exchange](error_code error, std::size_t) {
                       if (!error) write_response(exchange);
                     });
  }

  void write_response(const std::shared_ptr<Exchange>& exchange) {
    const auto& request = exchange->parser.get();
    const std::string_view target = request.target();
    const bool is_head = request.method() == http::verb::head;
    HttpResponse result = is_head || request.method() == http::verb::get
                              ? handlers_.handle_request(target.substr(0, target.find('?')))
                              : HttpResponse{405, "the method must be GET or HEAD\n"};
    auto& response = exchange->response;
    response.result(result.status);
    response.keep_alive(false);
    response.set(http::field::allow, "GET, HEAD");
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.content_length(result.body.size());
    if (!is_head) response.body() = std::move(result.body);
    http::async_write(exchange->stream, response, [exchange](error_code, std::size_t) {});
  }

  Handlers handlers_;
  Duration tick_interval_;
  boost::asio::io_context context_{1};
  tcp::acceptor acceptor_;
  boost::asio::steady_timer tick_timer_{context_};
  boost::asio::steady_timer accept_timer_{context_};
  std::deque<std::weak_ptr<Exchange>> exchanges_;  // Oldest first.
  std::jthread thread_;
};

HttpServer::HttpServer(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}

HttpServer::~HttpServer() = default;

Result<std::unique_ptr<HttpServer>> HttpServer::start_server(const std::string& address, Duration tick_interval,
                                                             Handlers handlers) {
  Result<Address> parsed_address = parse_address(address);
  RETURN_IF_ERROR(parsed_address);
  try {
    return std::unique_ptr<HttpServer>(
        new HttpServer(std::make_unique<Implementation>(*parsed_address, tick_interval, std::move(handlers))));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::io_error, "cannot listen for HTTP on {}: {}", address, error.code().message());
  }
}

}  // namespace tillerkv
