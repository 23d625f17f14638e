#include "node/recent_renewals.h"

#include "common/test_hooks.h"
#include "protocol/ownership_rows.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxRenewalCount = 4 * kMaxLeaseCount;
constexpr std::size_t kMaxRenewalBytes = 128;
constexpr Duration kRemovalInterval = 1s;

}  // namespace

void RecentRenewals::add_renewal(ChannelId id, const CommitHeader& header, std::string encoded, Instant now) {
  if (now >= next_removal_time_) remove_expired_renewals(now);
  // Two nodes that relay for each other in turn must not keep one copy alive.
  if (header.id == 0 || encoded.size() > kMaxRenewalBytes || renewals_.size() >= kMaxRenewalCount) return;
  replace_commit_id(encoded, 0);
  // The timeout of a renewal is its TTL. A live holder has sent the next one before this one expires.
  const Duration lifetime = 2 * compute_renewal_interval(std::chrono::milliseconds(header.timeout_ms));
  renewals_[{id, header.id}] = {std::move(encoded), now + lifetime};
}

void RecentRenewals::resend_renewals(const std::function<void(const proto::Message&)>& send_message, Instant now) {
  remove_expired_renewals(now);
  proto::Message message;
  for (const auto& [key, renewal] : renewals_) {
    count_probe("confirmed_renewal_resent");
    message.set_encoded_commit(renewal.encoded);
    send_message(message);
  }
}

void RecentRenewals::remove_expired_renewals(Instant now) {
  std::erase_if(renewals_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  next_removal_time_ = now + kRemovalInterval;
}

}  // namespace tillerkv
