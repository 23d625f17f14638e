#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <string>

namespace tillerkv {

using NameList = google::protobuf::RepeatedPtrField<std::string>;

// `name` must not refer to an element of `names`.
inline void remove_name(NameList& names, const std::string& name) {
  names.erase(std::remove(names.begin(), names.end(), name), names.end());
}

}  // namespace tillerkv
