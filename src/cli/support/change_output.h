// How `changes` and `history` print a commit. See docs/change-feed.md.
#pragma once

#include "cli/support/output.h"
#include "tillerkv/change_feed.h"

namespace tillerkv::cli {

// Each has only the fields that apply to the mutation's type.
Json format_mutation_json(const ChangeMutation& mutation);
std::string format_mutation_text(const ChangeMutation& mutation);

Json format_change_json(const Change& change);
// Returns one line for the commit and an indented one for each mutation, without a final line break.
std::string format_change_text(const Change& change);

}  // namespace tillerkv::cli
