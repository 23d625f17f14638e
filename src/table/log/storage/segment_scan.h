// The recovery of one segment: which frames are valid, and whether an invalid one is torn or damaged.
#pragma once

#include <functional>
#include <optional>

#include "table/log/storage/frame_format.h"
#include "table/log/storage/manifest.h"

namespace tillerkv {

struct SegmentScan {
  std::uint64_t end_block = 0;         // Of the valid frames.
  std::uint64_t last_frame_block = 0;  // Where the last valid frame begins.
  bool is_damaged = false;
};

// Calls `visit_frame` for the valid frames of the file `content`. `tail_generation` is set for the segment that
// received the appends since the manifest was written, and is the generation of that manifest.
SegmentScan scan_segment(const BlockBuffer& content, const SegmentInfo& info,
                         std::optional<std::uint64_t> tail_generation,
                         const std::function<void(DecodedFrame&)>& visit_frame);

}  // namespace tillerkv
