#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv {

// Finds a table server that serves none of an importer's requests while other servers do.
class FailedServerDetector {
 public:
  // Each adds a request to `server_name` that involved no other server.
  void add_success(const std::string& server_name, Instant now);
  // Returns whether the import should continue without that server.
  bool add_error(const std::string& server_name, ErrorCode code, Instant send_time, Instant now);

 private:
  // Of consecutive failed requests.
  struct Outage {
    std::optional<Instant> start_time;  // When another server first served a request meanwhile.
    Instant end_time;
  };

  std::map<std::string, Outage> outages_;
  Instant success_time_;  // Of the last request that any server has served.
};

}  // namespace tillerkv
