#pragma once

#include "client/client_core.h"

namespace tillerkv::client {

// RequestDispatcher::submit_request for a read at a version that the caller has named. A node cannot tell a version
// that is not committed from one that has not reached it, so the read is repeated until it succeeds, the deadline
// passes, or a confirmed leader reports a lower version. Only the last yields `future_version`.
void submit_version_read(ClientCore& core, proto::Message message, Instant deadline,
                         RequestDispatcher::Callback callback);

}  // namespace tillerkv::client
