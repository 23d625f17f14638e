#include "client/layers/queue_sweeper.h"

#include <algorithm>

#include "common/keys.h"

namespace tillerkv::client {
namespace {

constexpr Duration kMinPassDelay = 2s;
constexpr Duration kMaxPassDelay = 10min;
// Follows a page without an outdated row.
constexpr Duration kPageDelay = 1s;
// The size of the messages is known only after their read, so pages grow only while they stay below kMaxPageBytes.
constexpr std::uint32_t kMinRowLimit = 16;
constexpr std::uint32_t kMaxRowLimit = 256;
constexpr std::size_t kMaxPageBytes = std::size_t{1} << 20;

}  // namespace

QueueSweeper::QueueSweeper(Instant now)
    : row_limit_(kMinRowLimit), pass_delay_(kMinPassDelay), due_time_(now + kMinPassDelay) {}

Future<void> QueueSweeper::sweep_page(const QueueRows& rows, Transaction transaction, std::uint64_t unix_time,
                                      Instant now) {
  due_time_ = now + pass_delay_;
  if (cursor_.empty()) pass_delay_ = std::min(2 * pass_delay_, kMaxPassDelay);
  const std::uint32_t row_limit = row_limit_;
  Future<std::vector<KeyValue>> scan =
      transaction.get_range(std::max(cursor_, rows.make_time_prefix(unix_time + 1)), get_prefix_end(rows.get_prefix()),
                            row_limit, false, {.snapshot = true});
  const Result<std::vector<KeyValue>> page = co_await scan;
  if (!page) co_return std::unexpected(page.error());
  std::vector<Future<std::optional<StoredMessage>>> loads;
  for (const KeyValue& row : *page) loads.push_back(rows.load_message(transaction, row, {.snapshot = true}));

  bool has_outdated_row = false;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < page->size(); ++index) {
    const Result<std::optional<StoredMessage>> message = co_await std::move(loads[index]);
    const auto& [key, value] = (*page)[index];
    byte_count += key.size() + value.size() + (message && *message ? (*message)->value.size() : 0);
    if (!message || *message) continue;
    has_outdated_row = true;
    std::ignore = transaction.add_read_conflict_range(key, get_successor_key(key));
    std::ignore = transaction.clear(key);
  }
  if (has_outdated_row) {
    pass_delay_ = kMinPassDelay;
    const Result<Version> version = co_await transaction.commit();
    if (!version) co_return std::unexpected(version.error());
  }

  row_limit_ = std::clamp(byte_count < kMaxPageBytes ? 2 * row_limit : row_limit / 2, kMinRowLimit, kMaxRowLimit);
  if (page->size() < row_limit) {
    cursor_.clear();
    row_limit_ = kMinRowLimit;
    due_time_ = now + pass_delay_;
  } else {
    // The lowest key above the row that is no longer than it.
    cursor_ = get_prefix_end(page->back().key);
    due_time_ = has_outdated_row ? now : now + kPageDelay;
  }
  co_return {};
}

}  // namespace tillerkv::client
