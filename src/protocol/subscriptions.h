// The packed lists of proto/subscription.proto. A list of IDs is consecutive varints.
#pragma once

#include <string>
#include <string_view>

#include "protocol/operations.h"
#include "tillerkv/error.h"

namespace tillerkv {

// Of the packed lists of one SubscriptionRequest.
inline constexpr std::size_t kMaxSubscriptionRequestBytes = std::size_t{1} << 20;

// Asks for the writes to [begin, end), which is not empty.
struct Subscription {
  std::uint64_t id;  // Never reused by a client.
  Version version;   // At which the client holds the rows; 0 if it does not.
  std::string_view begin;
  std::string_view end;
};

inline void append_subscription(std::string& output, const Subscription& subscription) {
  append_varint(output, subscription.id);
  append_varint(output, subscription.version);
  append_string(output, subscription.begin);
  append_string(output, subscription.end);
}

// Calls `visit(const Subscription&)` for each entry. Returns false at the first malformed one.
template <typename Visitor>
bool visit_subscriptions(std::string_view subscriptions, Visitor&& visit) {
  for (ByteReader reader(subscriptions); !reader.is_at_end();) {
    const Subscription entry{reader.read_varint(), reader.read_varint(), reader.read_string(), reader.read_string()};
    if (!reader.is_valid() || entry.begin >= entry.end) return false;
    visit(entry);
  }
  return true;
}

// A committed mutation inside the range of a subscription. Those of one subscription arrive in log order.
struct SubscribedWrite {
  std::uint64_t id;
  Version version;
  Mutation mutation;
};

inline void append_subscribed_write(std::string& output, const SubscribedWrite& write) {
  append_varint(output, write.id);
  append_varint(output, write.version);
  append_mutation(output, write.mutation);
}

// Calls `visit(const SubscribedWrite&)` for each entry. Returns false at the first malformed one.
template <typename Visitor>
bool visit_subscribed_writes(std::string_view writes, Visitor&& visit) {
  for (ByteReader reader(writes); !reader.is_at_end();) {
    const SubscribedWrite write{
        reader.read_varint(),
        reader.read_varint(),
        {static_cast<MutationType>(reader.read_varint()), reader.read_string(), reader.read_string()}};
    if (!reader.is_valid()) return false;
    visit(write);
  }
  return true;
}

template <typename Visitor>
void visit_ids(std::string_view ids, Visitor&& visit) {
  for (ByteReader reader(ids); !reader.is_at_end();) visit(reader.read_varint());
}

}  // namespace tillerkv
