#pragma once

#include <array>
#include <string>
#include <vector>

#include "leader/conflict/conflict_index.h"
#include "protocol/write_list.h"

namespace tillerkv::conflict {

// Adds logged commits to a ConflictIndex a few commits late, so that the prefetches for their keys have completed.
class ReplayBuffer {
 public:
  // `keys` are those of a well-formed WriteList.
  void add_commit(std::string_view keys, Version version, ConflictIndex& index) {
    if (added_count_ - indexed_count_ == commits_.size()) index_oldest_commit(index);
    Commit& commit = commits_[added_count_++ % commits_.size()];
    commit.version = version;
    commit.mutations.clear();
    decoder_.visit_writes({.keys = keys}, [&](const Mutation& write) { append_mutation(commit.mutations, write); });
    hash_writes(commit.mutations, commit.hashes);
    index.prefetch_writes(commit.hashes);
  }

  void flush_commits(ConflictIndex& index) {
    while (indexed_count_ < added_count_) index_oldest_commit(index);
  }

 private:
  struct Commit {
    Version version = 0;
    std::string mutations;
    std::vector<HashedWrite> hashes;
  };

  void index_oldest_commit(ConflictIndex& index) {
    const Commit& commit = commits_[indexed_count_++ % commits_.size()];
    index.add_writes(commit.mutations, commit.version, commit.hashes);
  }

  WriteListDecoder decoder_;
  std::array<Commit, 4> commits_;
  std::size_t added_count_ = 0;
  std::size_t indexed_count_ = 0;
};

}  // namespace tillerkv::conflict
