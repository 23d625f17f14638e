#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tillerkv {

// One request, reply, heartbeat, report or demand of a RequestBatches or ReplyBatches frame, or the rest of a batch.
struct BatchPart {
  std::string frame;    // A frame with only this part. Concatenated frames are one frame with all of their parts.
  std::string message;  // The same part as a message outside a batch. For the rest of a batch, this is `frame`.
};

// Returns the parts of `payload` in the order in which its receiver handles them, or none for another kind of frame.
std::vector<BatchPart> split_batches(std::string_view payload);

}  // namespace tillerkv
