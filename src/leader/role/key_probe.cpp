#include "leader/role/key_probe.h"

#include <utility>

#include "common/bytes.h"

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
  RowQuery query{.known_point = point, .timeout = kReadTimeout};
  append_string(query.keys, key);
  is_reading_ = true;
  reader_.read_rows(std::move(query), [this](const Result<RowSet>& rows) {
    is_reading_ = false;
    success_count_ = !rows ? 0 : std::min(success_count_ + 1, kMinSuccessCount);
  });
}

std::string KeyProbe::get_readable_key() const { return success_count_ == kMinSuccessCount ? key_ : ""; }

}  // namespace tillerkv
