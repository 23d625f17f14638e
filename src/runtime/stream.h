#pragma once

#include <memory>

#include "runtime/descriptor.h"
#include "runtime/tls_session.h"

namespace tillerkv {

// An established connection, ready for frames.
struct Stream {
  Descriptor socket;                // Nonblocking. Nothing after the handshake has been read from it.
  std::unique_ptr<TlsSession> tls;  // Null for plaintext.
  // Counts an accepted connection against its limit, until it is destroyed on any thread.
  std::shared_ptr<void> admission;
};

}  // namespace tillerkv
