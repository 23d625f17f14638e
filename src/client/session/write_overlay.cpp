#include "client/session/write_overlay.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/keys.h"

namespace tillerkv::client {
namespace {

// An estimate for a commit's list node and index entries.
constexpr std::size_t kCommitOverheadBytes = 256;

// Returns the first entry of [first, last) in scan order that `predicate` accepts, or null.
template <typename Iterator, typename Predicate>
auto find_entry(Iterator first, Iterator last, bool is_reverse, Predicate predicate) -> decltype(&*first) {
  while (first != last) {
    const Iterator entry = is_reverse ? --last : first++;
    if (predicate(*entry)) return &*entry;
  }
  return nullptr;
}

}  // namespace

std::pair<std::string_view, std::string> WriteOverlay::get_versionstamp_bounds(std::string_view key) {
  std::uint32_t offset = 0;
  key.copy(reinterpret_cast<char*>(&offset), sizeof(offset), key.size() - sizeof(offset));
  const std::string_view prefix = key.substr(0, offset);
  return {prefix, get_prefix_range(std::string(prefix)).end};
}

void WriteOverlay::mark_landed(std::uint64_t sequence, Version version) {
  if (pending_commits_.empty() || pending_commits_.front().sequence != sequence) return;
  pending_commits_.front().version = version;
  landed_bytes_ += pending_commits_.front().mutations.size() + kCommitOverheadBytes;
  landed_commits_.splice(landed_commits_.end(), pending_commits_, pending_commits_.begin());
}

void WriteOverlay::remove_pending_commit(std::uint64_t sequence) {
  if (pending_commits_.empty() || pending_commits_.front().sequence != sequence) return;
  // Its entries have replaced those of older commits.
  if (pending_commits_.front().is_indexed) {
    index_.reset();
    for (Commit& commit : landed_commits_) commit.is_indexed = false;
    for (Commit& commit : pending_commits_) commit.is_indexed = false;
  }
  pending_commits_.pop_front();
}

void WriteOverlay::remove_oldest_landed() {
  const Commit& commit = landed_commits_.front();
  const auto remove_entries = [&](std::string_view begin, std::string_view end) {
    if (end.empty()) {
      const auto entry = index_->keys.find(begin);
      if (entry != index_->keys.end() && entry->second.commit == &commit) index_->keys.erase(entry);
      return;
    }
    for (auto entry = index_->ranges.lower_bound(begin); entry != index_->ranges.end() && entry->first < end;) {
      entry = entry->second.write.commit == &commit ? index_->ranges.erase(entry) : std::next(entry);
    }
  };
  if (commit.is_indexed) {
    visit_mutations(commit.mutations, [&](const Mutation& mutation) { visit_written_keys(mutation, remove_entries); });
  }
  landed_bytes_ -= commit.mutations.size() + kCommitOverheadBytes;
  landed_commits_.pop_front();
  if (landed_commits_.empty() && pending_commits_.empty()) index_.reset();
}

ReadOrigin WriteOverlay::update_origin(const ReadOrigin& origin) const {
  if (!origin.is_sequence) return origin;
  for (const Commit& commit : std::views::reverse(landed_commits_)) {
    if (commit.sequence == origin.number) return {commit.version};
    if (commit.sequence < origin.number) break;
  }
  return origin;
}

bool WriteOverlay::update_index() {
  if (landed_commits_.empty() && pending_commits_.empty()) return false;
  if (!index_) index_ = std::make_unique<Index>();
  for (std::list<Commit>* commits : {&landed_commits_, &pending_commits_}) {
    auto commit = commits->end();
    while (commit != commits->begin() && !std::prev(commit)->is_indexed) --commit;
    for (; commit != commits->end(); ++commit) index_commit(*commit);
  }
  return true;
}

void WriteOverlay::index_commit(Commit& commit) {
  commit.is_indexed = true;
  visit_mutations(commit.mutations, [&](const Mutation& mutation) {
    const bool is_clear = mutation.type == MutationType::clear || mutation.type == MutationType::clear_range;
    const Write write{&commit,
                      mutation.type == MutationType::set ? Write::Kind::set
                      : is_clear                         ? Write::Kind::clear
                                                         : Write::Kind::opaque,
                      mutation.operand};
    visit_written_keys(mutation, [&](std::string_view begin, std::string_view end) {
      if (!end.empty()) return index_range(begin, end, write);
      const auto [entry, is_new] = index_->keys.try_emplace(begin, write);
      if (is_new) return;
      const auto next = std::next(entry);
      auto node = index_->keys.extract(entry);
      node.key() = begin;
      node.mapped() = write;
      index_->keys.insert(next, std::move(node));
    });
  });
}

void WriteOverlay::index_range(std::string_view begin, std::string_view end, const Write& write) {
  auto& [keys, ranges] = *index_;
  keys.erase(keys.lower_bound(begin), keys.lower_bound(end));
  // Returns the first range from `bound` on, after dividing the one that contains `bound`.
  const auto split_range = [&](std::string_view bound) {
    const auto next = ranges.lower_bound(bound);
    if (next == ranges.begin() || std::prev(next)->second.end <= bound) return next;
    RangeWrite& lower = std::prev(next)->second;
    return ranges.emplace_hint(next, bound, RangeWrite{std::exchange(lower.end, std::string(bound)), lower.write});
  };
  const auto first = split_range(begin);
  const auto last = split_range(end);
  ranges.emplace_hint(ranges.erase(first, last), begin, RangeWrite{std::string(end), write});
}

const WriteOverlay::Write* WriteOverlay::find_write(std::string_view key) {
  if (!update_index()) return nullptr;
  if (const auto entry = index_->keys.find(key); entry != index_->keys.end()) return &entry->second;
  const auto next = index_->ranges.upper_bound(key);
  return next != index_->ranges.begin() && key < std::prev(next)->second.end ? &std::prev(next)->second.write : nullptr;
}

std::optional<WriteOverlay::Span> WriteOverlay::find_span(std::string_view begin, std::string_view end, bool is_reverse,
                                                          Version row_version) {
  if (!update_index()) return std::nullopt;
  const auto& [keys, ranges] = *index_;
  std::optional<Span> key_span;
  if (const auto* key = find_entry(keys.lower_bound(begin), keys.lower_bound(end), is_reverse,
                                   [&](const auto& entry) { return entry.second.is_missing_at(row_version); })) {
    key_span = Span{std::string(key->first), get_successor_key(key->first), key->second};
    // A range comes first only if it covers keys that precede this one in scan order.
    is_reverse ? begin = key_span->end : end = key_span->begin;
    if (begin >= end) return key_span;
  }
  auto first = ranges.upper_bound(begin);
  if (first != ranges.begin() && begin < std::prev(first)->second.end) --first;
  const auto* range = find_entry(first, ranges.lower_bound(end), is_reverse,
                                 [&](const auto& entry) { return entry.second.write.is_missing_at(row_version); });
  if (range == nullptr) return key_span;
  return Span{std::string(std::max<std::string_view>(begin, range->first)),
              std::string(std::min<std::string_view>(end, range->second.end)), range->second.write};
}

}  // namespace tillerkv::client
