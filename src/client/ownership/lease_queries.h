// Reads of the system rows of owner leases, each at one confirmed version (O6). Callable from any thread.
#pragma once

#include "client/client_core.h"

namespace tillerkv::client {

// A reply with an error yields that error.
Future<proto::Message> send_request(const std::shared_ptr<ClientCore>& core, proto::Message message, Instant deadline);

// Leases of every kind, and where their events continue.
struct LeaseListing {
  std::uint64_t get_last_event_number() const;

  std::vector<LeaseRecord> records;
  std::string head_row;  // Empty before the first lease.
  Version version = 0;
};

// Yields the live leases, and the ended ones that own sessions.
Future<LeaseListing> read_lease_table(std::shared_ptr<ClientCore> core, Instant deadline);
// Call it on the loop. Yields a version at which the head differs from `head_row`.
Future<Version> watch_lease_head(ClientCore& core, const std::string& head_row, const std::stop_token& stop_token);
// Yields the events from `head_row` through `version`, which this client has seen committed.
Future<LeaseListing> read_lease_events(std::shared_ptr<ClientCore> core, std::string head_row, Version version);

// These two omit the leases of actor hosts.
Future<std::vector<LeaseRecord>> list_leases(std::shared_ptr<ClientCore> core, Instant deadline);
Stream<LeaseRecord> watch_leases(const std::shared_ptr<ClientCore>& core);
Future<std::optional<LeaseRecord>> read_owner(std::shared_ptr<ClientCore> core, std::string client_id,
                                              Instant deadline);
Future<std::vector<std::string>> list_owned_sessions(std::shared_ptr<ClientCore> core, KeyRange index_range,
                                                     Instant deadline);

}  // namespace tillerkv::client
