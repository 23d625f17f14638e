#pragma once

#include "client/host/host_registry.h"
#include "client/ownership/lease_holder.h"
#include "client/session/bulk_opener.h"
#include "client/session/session_events.h"

namespace tillerkv::client {

// The parts of a ClientCore that are built on all of its others.
struct SessionServices {
  SessionServices(const std::shared_ptr<ClientCore>& core, EventLoop& renewal_loop)
      : leases(core, renewal_loop), bulk_opener(core), events(core), hosts(*core) {}

  void close() {
    hosts.close();
    leases.close();
    bulk_opener.close();
    events.close();
  }

  LeaseHolder leases;
  BulkOpener bulk_opener;
  SessionEvents events;
  HostRegistry hosts;
};

}  // namespace tillerkv::client
