#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "runtime/host.h"
#include "store/store.h"
#include "table/client/store_options.h"

namespace tillerkv {

// Returns the Store that tillerkv's own table servers provide. `seed_addresses` are some of them.
std::unique_ptr<Store> create_quorum_store(const std::vector<std::string>& seed_addresses, const StoreOptions& options,
                                           Host& host, EventLoop& loop, const Identity& identity, StoreUse use);

}  // namespace tillerkv
