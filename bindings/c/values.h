// Conversions between the values of the C API and those of the C++ client. A view refers to its argument.
#pragma once

#include "tillerkv/tillerkv.h"
#include "tillerkv/tillerkv_c.h"

namespace tillerkv::c_api {

inline std::string_view parse_bytes(tillerkv_bytes bytes) { return {bytes.size == 0 ? "" : bytes.data, bytes.size}; }
inline std::string copy_bytes(tillerkv_bytes bytes) { return std::string(parse_bytes(bytes)); }

inline Timeout parse_timeout(tillerkv_timeout timeout, Timeout default_timeout = kDefaultTimeout) {
  return timeout == TILLERKV_DEFAULT_TIMEOUT ? default_timeout : Timeout(timeout);
}

inline tillerkv_bytes make_view(const std::string& bytes) { return {bytes.data(), bytes.size()}; }
inline tillerkv_row make_view(const KeyValue& row) { return {make_view(row.key), make_view(row.value)}; }
inline tillerkv_commit_id make_view(const CommitId& id) { return {make_view(id.client_id), id.sequence}; }
inline tillerkv_lease_record make_view(const LeaseRecord& lease) {
  return {lease.id, make_view(lease.name), make_view(lease.value), lease.is_live};
}
template <typename T>
auto make_view(const std::optional<T>& value) {
  return value ? make_view(*value) : decltype(make_view(*value)){};
}

// A tillerkv_error with the memory that it refers to.
class OwnedError : public tillerkv_error {
 public:
  explicit OwnedError(Error error) : tillerkv_error{}, error_(std::move(error)) {
    code = std::to_underlying(error_.code);
    is_retryable = error_.is_retryable;
    message = error_.message.c_str();
    commit_id = {make_view(error_.client_id), error_.sequence};
    version = error_.version;
    conflict_begin = make_view(error_.conflict_begin);
    conflict_end = make_view(error_.conflict_end);
    if (error_.owner) owner = make_view(*error_.owner);
  }
  OwnedError(const OwnedError&) = delete;
  OwnedError& operator=(const OwnedError&) = delete;

  const Error& get_error() const { return error_; }

 private:
  Error error_;
};

}  // namespace tillerkv::c_api
