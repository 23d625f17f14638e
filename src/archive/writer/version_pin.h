#pragma once

#include "client/raw_client.h"

namespace tillerkv {

// Keeps a version readable during its lifetime, like an open snapshot.
class VersionPin {
 public:
  // See PinSender::add_pin.
  VersionPin(const client::RawClient& client, Version version, bool is_urgent = true);
  VersionPin(const VersionPin&) = delete;
  ~VersionPin();

 private:
  std::shared_ptr<client::ClientCore> core_;
  Version version_;
};

}  // namespace tillerkv
