// The reads that transactions and snapshots share.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/future.h"
#include "tillerkv/option_member.h"

namespace tillerkv {

namespace client {
class RangePager;
class ReadOperation;
class TransactionState;
}  // namespace client

namespace detail {

// A member that lets other code observe the destruction of its object. Each copy of that object has its own lifetime.
class LifetimeMarker {
 public:
  LifetimeMarker() = default;
  LifetimeMarker(const LifetimeMarker& /*other*/) noexcept {}
  // NOLINTNEXTLINE(bugprone-unhandled-self-assignment): assigns nothing.
  LifetimeMarker& operator=(const LifetimeMarker& /*other*/) noexcept { return *this; }

  // Thread-safe. The result expires when this marker is destroyed.
  std::weak_ptr<void> observe_lifetime() const {
    // std::call_once would make a system call for each transaction.
    const std::lock_guard lock(mutex_);
    if (!token_) token_ = std::make_shared<char>();
    return token_;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::shared_ptr<void> token_;
};

}  // namespace detail

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout kDefaultTimeout = std::chrono::seconds(30);

struct KeyValue {
  std::string key;
  std::string value;

  bool operator==(const KeyValue&) const = default;
};

struct ReadOptions {
  // The read adds no conflict range, so the transaction commits even if the rows have changed since its snapshot.
  bool snapshot = false;
};

// Keys and ranges to read in one round trip.
class ReadSet {
 public:
  ReadSet() {}  // NOLINT(modernize-use-equals-default): g++ 12 needs a user-provided constructor inside co_await.

  ReadSet& add_key(std::string_view key);
  // See Reader::get_range.
  ReadSet& add_range(std::string_view begin, std::string_view end, std::uint32_t limit = 0, bool reverse = false);

 private:
  friend class client::RangePager;
  friend class client::ReadOperation;
  friend class Reader;

  struct Range {
    std::string begin;
    std::string end;
    std::uint32_t limit;
    bool is_reverse;
    std::size_t max_bytes = SIZE_MAX;  // The scan ends after the row that reaches this size.
  };

  std::string packed_keys_;
  std::size_t key_count_ = 0;
  std::vector<Range> ranges_;
  bool is_snapshot_ = false;
};

// One element for each key and each range of the ReadSet, in the order in which they were added.
struct ReadResult {
  std::vector<std::optional<std::string>> values;
  std::vector<std::vector<KeyValue>> ranges;
};

struct WatchOptions {
  // The watch then ends with ErrorCode::timeout. At most one year.
  Timeout timeout = kDefaultTimeout;
  // A stop request ends the watch with ErrorCode::cancelled.
  detail::OptionMember<std::stop_token> stop_token = {};
};

// Returns the lowest key above all keys that start with `prefix`: the `end` for a range that begins at `prefix`.
std::string get_prefix_end(std::string_view prefix);

// Reads a range in pages of about 1 MiB at most, with one page of read-ahead. A handle; copies share the position.
class RangeIterator {
 public:
  explicit RangeIterator(std::shared_ptr<client::RangePager> pager) : pager_(std::move(pager)) {}

  // False once read_page has yielded the last page.
  bool has_next_page() const;
  // Yields the next rows. Only the last page can be empty. Await each call before the next; an error is final.
  Future<std::vector<KeyValue>> read_page() const;

 private:
  std::shared_ptr<client::RangePager> pager_;
};

// A thread-safe handle; copies refer to the same object. Arguments are copied before a call returns.
// Reads may be concurrent, and all use one snapshot.
class Reader {
 public:
  // Yields std::nullopt for an absent key.
  Future<std::optional<std::string>> get(std::string_view key, ReadOptions options = {}) const;
  Future<std::vector<std::optional<std::string>>> get_many(std::span<const std::string> keys,
                                                           ReadOptions options = {}) const;
  // Yields the first `limit` rows (0: all) of [begin, end), in descending order if `reverse`.
  // The maximum `end` is "\xff".
  Future<std::vector<KeyValue>> get_range(std::string_view begin, std::string_view end, std::uint32_t limit = 0,
                                          bool reverse = false, ReadOptions options = {}) const;
  Future<ReadResult> read(ReadSet reads, ReadOptions options = {}) const;
  // A transaction conflicts on each page that is fetched. Rows may lack its writes that follow this call.
  RangeIterator iterate_range(std::string_view begin, std::string_view end, bool reverse = false,
                              ReadOptions options = {}) const;

  // Reads `key`, and yields a version at which its value differs from what this reader saw; later reads of the
  // database are at least that new. A change that is undone at once may be missed. The watch outlives the reader.
  // If a transaction has written before the call, the watch starts after its commit, and is cancelled without one.
  Future<Version> watch(std::string_view key, const WatchOptions& options = {}) const;
  // The same for the rows of [begin, end), which are read again after each write to the range.
  Future<Version> watch_range(std::string_view begin, std::string_view end, const WatchOptions& options = {}) const;

 protected:
  explicit Reader(std::shared_ptr<client::TransactionState> state) : state_(std::move(state)) {}
  client::TransactionState& get_state() const { return *state_; }

 private:
  friend std::shared_ptr<Transaction> detail::share_attempt(Transaction attempt);
  friend detail::RetainedAttempt detail::retain_attempt(const Reader& reader, bool can_write);

  std::shared_ptr<client::TransactionState> state_;
  detail::LifetimeMarker lifetime_;
};

// The state at one version, which stays readable while a handle exists, within the limits on disk space in
// docs/client.md. Beyond them, reads fail with ErrorCode::transaction_too_old.
class Snapshot : public Reader {
 public:
  explicit Snapshot(std::shared_ptr<client::TransactionState> state) : Reader(std::move(state)) {}

  Version get_version() const;
};

}  // namespace tillerkv
