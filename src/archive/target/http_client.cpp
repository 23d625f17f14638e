#include "archive/target/http_client.h"

#include <curl/curl.h>
#include <dlfcn.h>
#include <openssl/sha.h>

#include <array>

namespace tillerkv {
namespace {

constexpr long kConnectTimeoutSeconds = 10;
// A request fails if it transfers less than this rate for this time.
constexpr long kMinBytesPerSecond = 1024;
constexpr long kStallTimeoutSeconds = 15;
constexpr std::size_t kMaxResponseBytes = std::size_t{2} << 30;

// Debian's libcurl needs about 30 shared libraries. It is loaded on first use, so that servers need none of them.
struct CurlLibrary {
  void* library = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);

  template <typename Function>
  Function* find_function(const char* name) const {
    return library == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(library, name));
  }

  decltype(&curl_global_init) global_init = find_function<decltype(curl_global_init)>("curl_global_init");
  decltype(&curl_easy_init) easy_init = find_function<decltype(curl_easy_init)>("curl_easy_init");
  decltype(&curl_easy_cleanup) easy_cleanup = find_function<decltype(curl_easy_cleanup)>("curl_easy_cleanup");
  decltype(&curl_easy_reset) easy_reset = find_function<decltype(curl_easy_reset)>("curl_easy_reset");
  decltype(&curl_easy_setopt) easy_setopt = find_function<decltype(curl_easy_setopt)>("curl_easy_setopt");
  decltype(&curl_easy_perform) easy_perform = find_function<decltype(curl_easy_perform)>("curl_easy_perform");
  decltype(&curl_easy_getinfo) easy_getinfo = find_function<decltype(curl_easy_getinfo)>("curl_easy_getinfo");
  decltype(&curl_slist_append) slist_append = find_function<decltype(curl_slist_append)>("curl_slist_append");
  decltype(&curl_slist_free_all) slist_free_all = find_function<decltype(curl_slist_free_all)>("curl_slist_free_all");
  bool is_loaded = global_init != nullptr && global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
};

std::size_t append_response(char* bytes, std::size_t /*item_bytes*/, std::size_t count, void* body) {
  return static_cast<std::string*>(body)->append(bytes, count).size() <= kMaxResponseBytes ? count : 0;
}

std::string compute_sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<SignedResponse> perform_request(const CurlLibrary& curl, CURL* handle, const AwsCredentials& credentials,
                                       const SignedRequest& request) {
  std::vector<std::string> headers = request.headers;
  headers.push_back("x-amz-content-sha256: " + compute_sha256(request.body));
  if (!credentials.session_token.empty()) headers.push_back("x-amz-security-token: " + credentials.session_token);
  curl_slist* header_list = nullptr;
  for (const std::string& header : headers) header_list = curl.slist_append(header_list, header.c_str());

  SignedResponse response;
  std::array<char, CURL_ERROR_SIZE> message{};
  CURLcode code = CURLE_OK;
  const auto set_option = [&](CURLoption option, auto value) {
    if (code == CURLE_OK) code = curl.easy_setopt(handle, option, value);
  };
  set_option(CURLOPT_ERRORBUFFER, message.data());
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set_option(CURLOPT_HTTPHEADER, header_list);
  set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", credentials.region).c_str());
  set_option(CURLOPT_USERNAME, credentials.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  set_option(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  set_option(CURLOPT_WRITEFUNCTION, append_response);
  set_option(CURLOPT_WRITEDATA, &response.body);
  if (!request.body.empty()) {
    set_option(CURLOPT_POSTFIELDS, request.body.data());
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  }
  if (code == CURLE_OK) code = curl.easy_perform(handle);
  if (code == CURLE_OK) code = curl.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  curl.easy_reset(handle);
  curl.slist_free_all(header_list);
  if (code == CURLE_OK) return response;
  return make_error(ErrorCode::unavailable, "libcurl error {}: {}", static_cast<int>(code), message.data());
}

}  // namespace

Result<SignedResponse> SignedHttpClient::send_request(const SignedRequest& request) {
  static const CurlLibrary kCurl;
  if (!kCurl.is_loaded) {
    return make_error(ErrorCode::invalid_argument, "libcurl.so.4 cannot be loaded; install the package libcurl4");
  }
  std::unique_lock lock(mutex_);
  if (idle_handles_.empty()) idle_handles_.emplace_back(kCurl.easy_init(), kCurl.easy_cleanup);
  const std::shared_ptr<void> handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  lock.unlock();
  Result<SignedResponse> response = perform_request(kCurl, handle.get(), credentials_, request);
  lock.lock();
  idle_handles_.push_back(handle);
  return response;
}

}  // namespace tillerkv
