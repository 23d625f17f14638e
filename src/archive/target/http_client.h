// HTTP requests with AWS Signature Version 4, through libcurl.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/result.h"

namespace tillerkv {

struct AwsCredentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Optional.
  std::string region;
};

struct SignedRequest {
  std::string method;
  // libcurl 7.88 signs the URL as it is, so its path and query must be in canonical form.
  std::string url;
  std::vector<std::string> headers;
  std::string_view body;
};

struct SignedResponse {
  long status = 0;
  std::string body;
};

// Thread-safe and blocking. It reuses connections, and follows no redirect.
class SignedHttpClient {
 public:
  explicit SignedHttpClient(AwsCredentials credentials) : credentials_(std::move(credentials)) {}

  // Fails with `unavailable` if no whole response arrives, and with invalid_argument if libcurl is not installed.
  Result<SignedResponse> send_request(const SignedRequest& request);

 private:
  AwsCredentials credentials_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<void>> idle_handles_;
};

}  // namespace tillerkv
