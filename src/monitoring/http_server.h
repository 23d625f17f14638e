#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv {

struct HttpResponse {
  unsigned status = 200;
  std::string body;  // Plain text.
};

// Answers GET and HEAD requests on a thread of its own, one request for each connection. The count of connections,
// their duration and the size of a request are bounded.
class HttpServer {
 public:
  // Both run on the server's thread, and must not block.
  struct Handlers {
    std::function<HttpResponse(std::string_view path)> handle_request;
    // Called at the start and then every `tick_interval`.
    std::function<void()> handle_tick;
  };

  // `address` is "host:port".
  static Result<std::unique_ptr<HttpServer>> start_server(const std::string& address, Duration tick_interval,
                                                          Handlers handlers);
  ~HttpServer();

 private:
  class Implementation;
  explicit HttpServer(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
