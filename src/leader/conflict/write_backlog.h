#pragma once

#include <deque>
#include <string>

#include "leader/conflict/work.h"
#include "tillerkv/error.h"

namespace tillerkv::conflict {

// The writes that the index has accepted and not yet inserted, in order and without their values.
class WriteBacklog {
 public:
  // pop_writes removes about `chunk_work` of writes.
  explicit WriteBacklog(Work chunk_work) : chunk_work_(chunk_work) {}

  bool is_empty() const { return chunks_.empty(); }
  Work get_work() const { return work_; }

  void push_write(Mutation mutation, Version version) {
    if (chunks_.empty() || chunks_.back().version != version || chunks_.back().work >= chunk_work_) {
      chunks_.push_back({.version = version});
    }
    if (mutation.type != MutationType::clear_range) mutation.operand = {};
    append_mutation(chunks_.back().mutations, mutation);
    const Work work = estimate_insertion(mutation);
    chunks_.back().work += work;
    work_ += work;
  }

  // Removes the oldest writes, and calls `visit(const Mutation&, Version)` for each. Requires: !is_empty().
  template <typename Visitor>
  void pop_writes(Visitor&& visit) {
    const Chunk& chunk = chunks_.front();
    visit_mutations(chunk.mutations, [&](const Mutation& mutation) { visit(mutation, chunk.version); });
    work_ -= chunk.work;
    chunks_.pop_front();
  }

 private:
  struct Chunk {
    Version version;
    std::string mutations;
    Work work = 0;
  };

  Work chunk_work_;
  std::deque<Chunk> chunks_;
  Work work_ = 0;
};

}  // namespace tillerkv::conflict
