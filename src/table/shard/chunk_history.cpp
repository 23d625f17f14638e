#include "table/shard/chunk_history.h"

#include <xxhash.h>

#include <ranges>

#include "protocol/operations.h"

namespace tillerkv {
namespace {

std::vector<Mutation> list_rows(const Chunk& chunk, std::string_view end) {
  std::vector<Mutation> rows;
  visit_mutations(chunk.mutations, [&](const Mutation& row) {
    if (row.key < end) rows.push_back(row);
  });
  return rows;
}

// Returns the mutations that turn `old_rows` into `new_rows`. Both are ascending.
std::string compute_difference(std::span<const Mutation> old_rows, std::span<const Mutation> new_rows) {
  std::string mutations;
  auto old_row = old_rows.begin();
  for (const Mutation& row : new_rows) {
    for (; old_row != old_rows.end() && old_row->key < row.key; ++old_row) {
      append_mutation(mutations, {MutationType::clear, old_row->key, {}});
    }
    const bool has_old_row = old_row != old_rows.end() && old_row->key == row.key;
    if (!has_old_row || old_row->operand != row.operand) append_mutation(mutations, row);
    if (has_old_row) ++old_row;
  }
  for (; old_row != old_rows.end(); ++old_row) append_mutation(mutations, {MutationType::clear, old_row->key, {}});
  return mutations;
}

}  // namespace

std::uint64_t compute_rows_digest(const proto::RangeReply& reply, const proto::CopyOptions& options) {
  return XXH3_64bits_withSeed(reply.rows().data(), reply.rows().size(), options.digest_seed());
}

void add_past_chunks(std::span<const Chunk> past_chunks, Chunk& chunk) {
  if (past_chunks.empty()) return;
  for (const Chunk& past : past_chunks) chunk.range.end = std::min(chunk.range.end, past.range.end);
  std::vector<Mutation> old_rows;
  for (const Chunk& past : std::views::reverse(past_chunks)) {
    std::vector<Mutation> rows = list_rows(past, chunk.range.end);
    chunk.past_versions.push_back({past.version, compute_difference(old_rows, rows)});
    old_rows = std::move(rows);
  }
  chunk.mutations = compute_difference(old_rows, list_rows(chunk, chunk.range.end));
}

}  // namespace tillerkv
