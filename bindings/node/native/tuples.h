#pragma once

#include <napi.h>

namespace tillerkv::nodejs {

// Takes the element classes of src/tuple.ts, and returns its functions.
Napi::Value create_tuple_functions(const Napi::CallbackInfo& arguments);

}  // namespace tillerkv::nodejs
