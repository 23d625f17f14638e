// Reads of the system rows of owner leases, each at one confirmed version (O6). Callable from any thread.
#pragma once

#include "client/client_core.h"

namespace tillerkv::client {

// A reply with an error yields that error.
Future<proto::Message> send_request(const std::shared_ptr<ClientCore>& core, proto::Message message, Instant deadline);

Future<std::vector<LeaseRecord>> list_leases(std::shared_ptr<ClientCore> core, Instant deadline);
Stream<LeaseRecord> watch_leases(const std::shared_ptr<ClientCore>& core);
Future<std::optional<LeaseRecord>> read_owner(std::shared_ptr<ClientCore> core, std::string client_id,
                                              Instant deadline);
Future<std::vector<std::string>> list_owned_sessions(std::shared_ptr<ClientCore> core, KeyRange index_range,
                                                     Instant deadline);

}  // namespace tillerkv::client
