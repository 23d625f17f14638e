#include "leader/role/key_probe.h"

namespace tillerkv {
namespace {

constexpr Duration kReadTimeout = 500ms;
// When a shard returns for all nodes, the leader reads it long before this many probes have.
constexpr int kMinSuccessCount = 10;

}  // namespace

void KeyProbe::probe_key(const std::string& key, const CommitPoint& point) {
  if (is_reading_) return;
  if (std::exchange(key_, key) != key) success_count_ = 0;
  if (key.empty()) return;
  proto::ReadRequest request;
  append_string(*request.mutable_keys(), key);
  encode_point(point, *request.mutable_known_point());
  request.set_timeout_ms(to_milliseconds(kReadTimeout));
  is_reading_ = true;
  reader_.read_rows(std::move(request), [this](const proto::ReadReply& reply) {
    is_reading_ = false;
    success_count_ = reply.has_error() ? 0 : std::min(success_count_ + 1, kMinSuccessCount);
  });
}

std::string KeyProbe::get_readable_key() const { return success_count_ == kMinSuccessCount ? key_ : ""; }

}  // namespace tillerkv
