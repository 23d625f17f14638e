#pragma once

#include "tillerkv/error.h"

namespace tillerkv {

// Identifies one history of a cluster through `version`. After `tillerkv trust` on older disks the cluster assigns
// versions again, so a version alone does not. Histories diverge only at a recovery election, which has a random tag.
struct HistoryPoint {
  Version version = 0;
  // A leader of this epoch had committed `version`. 0 if release 0.3.0 or earlier took part, which records no history.
  std::uint64_t epoch = 0;
  std::uint64_t recovery_tag = 0;  // Of the last recovery election through `epoch`; 0 if there was none.
};

}  // namespace tillerkv
