#pragma once

#include "common/time.h"

namespace tillerkv {

struct ShardOptions {
  int read_thread_count = 8;
  // Versions stay readable for this much history time.
  Duration version_retention = 60s;
};

}  // namespace tillerkv
