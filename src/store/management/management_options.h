#pragma once

namespace tillerkv {

struct ManagementOptions {};

}  // namespace tillerkv
