#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "store/store.h"
#include "tests/support/simulated_host.h"

namespace tillerkv::contract {

// An empty database under test. To check a further implementation of Store, add it to backend.cpp.
class Backend {
 public:
  virtual ~Backend() = default;
  virtual SimulatedNetwork& get_network() = 0;
  virtual std::unique_ptr<Store> create_store(SimulatedHost& host, EventLoop& loop) = 0;
};

std::vector<std::string> list_backend_names();
std::unique_ptr<Backend> create_backend(const std::string& name);

}  // namespace tillerkv::contract
