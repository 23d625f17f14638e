// The history file: the line "tillerkv-history 1", then frames. A frame is a type byte and a length-prefixed payload;
// the types are 'E' (event), 'R' (committed record), 'L' (lease fact), 'C' (batch of a change feed), 'F' (failure of
// the recording) and 'Z' (end of the file). Integers are LEB128.
#pragma once

#include <istream>
#include <ostream>

#include "checker/history/history.h"

namespace tillerkv::checker {

// The caller checks the state of `output`. The clock uncertainty is not stored.
void write_history(const History& history, std::ostream& output);

// Adds the contents of `input` to `history`. Throws std::runtime_error if it is malformed or incomplete.
void merge_history(std::istream& input, History& history);

}  // namespace tillerkv::checker
