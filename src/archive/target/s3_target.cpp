#include "archive/target/s3_target.h"

#include <algorithm>
#include <thread>

#include "archive/target/http_client.h"
#include "archive/target/s3_messages.h"
#include "common/keys.h"
#include "common/time.h"

namespace tillerkv {
namespace {

// The delay doubles, so a request survives an outage of about 13 s.
constexpr int kMaxAttemptCount = 9;
constexpr Duration kFirstRetryDelay = 50ms;

constexpr long kPartialContent = 206;
constexpr long kPreconditionFailed = 412;
constexpr long kRangeNotSatisfiable = 416;
constexpr long kInternalServerError = 500;

// Returns the first value that is not empty.
std::string read_variable(std::initializer_list<const char*> names, const std::string& default_value = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread changes the environment.
    if (value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

bool is_transient(const Result<SignedResponse>& response) {
  if (!response) return response.error().code == ErrorCode::unavailable;
  // 409 is the answer to concurrent conditional writes.
  return response->status >= 500 || response->status == 408 || response->status == 409 || response->status == 429 ||
         (response->status == 400 && parse_s3_document(response->body).error_code == "RequestTimeout");
}

bool is_success(const Result<SignedResponse>& response) { return response && response->status / 100 == 2; }

// A server may send the status 200 before the operation fails. A stored or removed object has an empty response.
bool has_error_body(const SignedRequest& request, const SignedResponse& response) {
  return request.method != "GET" && response.body.find_first_not_of(" \r\n") != std::string::npos;
}

class S3Target final : public Target {
 public:
  S3Target(const S3Location& location, std::string bucket_url, AwsCredentials credentials)
      : location_(fmt::format("s3://{}/{}", location.bucket, location.prefix)),
        prefix_(location.prefix),
        bucket_url_(std::move(bucket_url)),
        client_(std::move(credentials)) {
    location_.pop_back();
  }

  const std::string& get_location() const override { return location_; }

  Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) override {
    if (max_bytes == 0) return {};
    auto response =
        send_request({"GET", get_url(name), {fmt::format("Range: bytes={}-{}", offset, offset + max_bytes - 1)}});
    if (response && response->status == kRangeNotSatisfiable) return {};
    if (!is_success(response) || (response->status != kPartialContent && offset != 0))
      return make_request_error("read", name, response);
    return std::move(response->body);
  }

  Result<void> create_object(const std::string& name, std::string_view bytes) override {
    auto response =
        send_request({"PUT", get_url(name), {"Content-Type: application/octet-stream", "If-None-Match: *"}, bytes});
    if (is_success(response)) return {};
    if (!response || response->status != kPreconditionFailed) return make_request_error("write", name, response);
    // An attempt whose response was lost may have created the object.
    Result<std::string> stored = read_object(name, 0, bytes.size() + 1);
    if (stored && *stored == bytes) return {};
    if (!stored && stored.error().code != ErrorCode::corruption) return std::unexpected(stored.error());
    return make_error(ErrorCode::conflict, "another process has written {}", get_path(name));
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory, const std::string& after_name) override {
    const std::string prefix = prefix_ + directory;
    std::string query = "delimiter=%2F&list-type=2&prefix=" + encode_uri(prefix, /*is_path=*/false);
    if (!after_name.empty()) query += "&start-after=" + encode_uri(prefix + after_name, /*is_path=*/false);
    std::vector<std::string> names;
    for (std::string page_parameter;;) {
      auto response = send_request({"GET", fmt::format("{}/?{}{}", bucket_url_, page_parameter, query)});
      const S3Document page = is_success(response) ? parse_s3_document(response->body) : S3Document();
      if (!page.is_listing) return make_request_error("list", directory, response);
      for (const std::string& key : page.keys) {
        if (key.size() > prefix.size())
          names.push_back(key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size()));
      }
      if (page.continuation_token.empty()) break;
      page_parameter = fmt::format("continuation-token={}&", encode_uri(page.continuation_token, /*is_path=*/false));
    }
    std::ranges::sort(names);
    return names;
  }

  Result<void> remove_object(const std::string& name) override {
    auto response = send_request({"DELETE", get_url(name)});
    return is_success(response) ? Result<void>() : make_request_error("remove", name, response);
  }

 private:
  std::string get_url(const std::string& name) const {
    return bucket_url_ + "/" + encode_uri(prefix_ + name, /*is_path=*/true);
  }

  Result<SignedResponse> send_request(const SignedRequest& request) {
    for (int attempt = 0;; ++attempt) {
      Result<SignedResponse> response = client_.send_request(request);
      if (is_success(response) && has_error_body(request, *response)) response->status = kInternalServerError;
      if (!is_transient(response) || attempt + 1 == kMaxAttemptCount) return response;
      std::this_thread::sleep_for(kFirstRetryDelay * (1 << attempt));
    }
  }

  std::unexpected<Error> make_request_error(std::string_view action, const std::string& name,
                                            const Result<SignedResponse>& response) const {
    if (!response)
      return make_error(response.error().code, "cannot {} {}: {}", action, get_path(name), response.error().message);
    const S3Document document = parse_s3_document(response->body);
    const ErrorCode code = document.error_code == "NoSuchKey" ? ErrorCode::corruption
                           : is_transient(response)           ? ErrorCode::unavailable
                                                              : ErrorCode::io_error;
    return make_error(code, "cannot {} {}: HTTP status {}, {}: {}", action, get_path(name), response->status,
                      escape_bytes(document.error_code), escape_bytes(document.error_message));
  }

  std::string location_;
  std::string prefix_;
  std::string bucket_url_;
  SignedHttpClient client_;
};

}  // namespace

Result<std::shared_ptr<Target>> create_s3_target(const std::string& location) {
  Result<S3Location> parsed = parse_s3_location(location);
  RETURN_IF_ERROR(parsed);
  AwsCredentials credentials{read_variable({"AWS_ACCESS_KEY_ID"}), read_variable({"AWS_SECRET_ACCESS_KEY"}),
                             read_variable({"AWS_SESSION_TOKEN"}),
                             read_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::invalid_argument, "{} needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
                      quote_key(location));
  }
  std::string endpoint = read_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  // Amazon's certificates cover no host name of a bucket with a dot.
  if (endpoint.empty() && !parsed->bucket.contains('.')) {
    return std::make_shared<S3Target>(
        *parsed, fmt::format("https://{}.s3.{}.amazonaws.com", parsed->bucket, credentials.region), credentials);
  }
  if (endpoint.empty()) endpoint = fmt::format("https://s3.{}.amazonaws.com", credentials.region);
  if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://")) {
    return make_error(ErrorCode::invalid_argument, "the S3 endpoint {} must start with https:// or http://",
                      quote_key(endpoint));
  }
  return std::make_shared<S3Target>(*parsed, endpoint + (endpoint.ends_with('/') ? "" : "/") + parsed->bucket,
                                    credentials);
}

}  // namespace tillerkv
