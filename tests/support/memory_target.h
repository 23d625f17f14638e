#pragma once

#include <functional>
#include <map>

#include "archive/target/target.h"

namespace tillerkv {

// For one thread at a time.
class MemoryTarget final : public Target {
 public:
  const std::string& get_location() const override { return location; }

  Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) override {
    const auto object = objects.find(name);
    if (!is_mounted() || object == objects.end()) return make_error(absent_error_code, "{} is absent", name);
    return object->second.substr(std::min(offset, object->second.size()), max_bytes);
  }

  Result<void> create_object(const std::string& name, std::string_view bytes) override {
    RETURN_IF_ERROR(inject_fault());
    if (objects.contains(name) && detects_conflicts) return make_error(ErrorCode::conflict, "{} exists", name);
    if (objects.size() >= max_object_count) return make_error(ErrorCode::out_of_space, "{} does not fit", name);
    objects[name] = bytes;
    return inject_fault();
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory, const std::string& after_name) override {
    std::vector<std::string> names;
    if (!is_mounted()) return names;
    for (auto next = objects.upper_bound(directory + after_name);
         next != objects.end() && next->first.starts_with(directory); ++next) {
      std::string name = next->first.substr(directory.size());
      name = name.substr(0, name.find('/'));
      if (names.empty() || names.back() != name) names.push_back(name);
    }
    return names;
  }

  Result<void> remove_object(const std::string& name) override {
    if (fails_removals) return make_error(ErrorCode::unavailable, "cannot remove {}", name);
    RETURN_IF_ERROR(inject_fault());
    objects.erase(name);
    return inject_fault();
  }

  std::string location = "memory";
  std::map<std::string, std::string> objects;
  bool detects_conflicts = true;
  ErrorCode absent_error_code = ErrorCode::corruption;
  bool fails_removals = false;
  std::size_t max_object_count = SIZE_MAX;
  // Called once for each read and listing.
  std::function<bool()> is_mounted = [] { return true; };
  // Called before and after each change.
  std::function<Result<void>()> inject_fault = [] { return Result<void>(); };
};

}  // namespace tillerkv
