#include "archive/writer/version_pin.h"

#include "client/client_core.h"

namespace tillerkv {

VersionPin::VersionPin(const client::RawClient& client, Version version, bool is_urgent)
    : core_(client.get_core()), version_(version) {
  std::ignore = core_->start_operation<void>([core = core_, version, is_urgent](const Promise<void>& promise) {
    core->add_pin(version, is_urgent);
    promise.set_result({});
  });
}

VersionPin::~VersionPin() {
  std::ignore = core_->start_operation<void>([core = core_, version = version_](const Promise<void>& promise) {
    core->remove_pin(version);
    promise.set_result({});
  });
}

}  // namespace tillerkv
