#include "checker/history/model_store.h"
#include "checker/workload/recorder.h"

namespace tillerkv::checker {
namespace {

Rows convert_rows(std::vector<KeyValue>& rows) {
  Rows converted;
  converted.reserve(rows.size());
  for (KeyValue& row : rows) converted.emplace_back(std::move(row.key), std::move(row.value));
  return converted;
}

Future<std::vector<Operation>> execute_reads(Reader reader, std::vector<Operation> reads, ReadOptions options) {
  ReadSet read_set;
  for (const Operation& read : reads) {
    if (read.kind == OperationKind::get) {
      read_set.add_key(read.key);
    } else {
      read_set.add_range(read.key, read.end, read.limit, read.is_reverse);
    }
  }
  AWAIT_OR_RETURN(result, reader.read(std::move(read_set), options));
  std::size_t value_index = 0;
  std::size_t range_index = 0;
  for (Operation& read : reads) {
    if (read.kind == OperationKind::get) {
      read.value = std::move(result.values.at(value_index++));
    } else {
      read.rows = convert_rows(result.ranges.at(range_index++));
    }
  }
  co_return std::move(reads);
}

}  // namespace

Future<std::vector<Operation>> RecordedReader::read_batch(std::vector<Operation> reads) {
  AWAIT_OR_RETURN(results, execute_reads(reader_, std::move(reads), {}));
  for (const Operation& read : results) operations_.append_operation(read);
  co_return std::move(results);
}

Future<std::optional<std::string>> RecordedReader::get(std::string key) {
  AWAIT_OR_RETURN(value, reader_.get(key));
  operations_.append_operation({.kind = OperationKind::get, .key = std::move(key), .value = value});
  co_return std::move(value);
}

Future<Rows> RecordedReader::get_range(std::string begin, std::string end, std::uint32_t limit, bool is_reverse) {
  AWAIT_OR_RETURN(rows, reader_.get_range(begin, end, limit, is_reverse));
  Operation read{.kind = OperationKind::get_range,
                 .key = std::move(begin),
                 .end = std::move(end),
                 .limit = limit,
                 .is_reverse = is_reverse,
                 .rows = convert_rows(rows)};
  operations_.append_operation(read);
  co_return std::move(read.rows);
}

// An invalid write makes the commit fail with the same error, so the results of the writes are ignored.
void RecordedTransaction::set(std::string key, std::string value) {
  std::ignore = transaction_.set(key, value);
  record_write({.kind = OperationKind::set, .key = std::move(key), .value = std::move(value)});
}

void RecordedTransaction::clear(std::string key) {
  std::ignore = transaction_.clear(key);
  record_write({.kind = OperationKind::clear, .key = std::move(key)});
}

void RecordedTransaction::clear_range(std::string begin, std::string end) {
  std::ignore = transaction_.clear_range(begin, end);
  record_write({.kind = OperationKind::clear_range, .key = std::move(begin), .end = std::move(end)});
}

void RecordedTransaction::add(std::string key, std::int64_t delta) {
  std::ignore = transaction_.add(key, delta);
  record_write({.kind = OperationKind::add, .key = std::move(key), .delta = delta});
}

void RecordedTransaction::set_max(std::string key, std::int64_t value) {
  std::ignore = transaction_.set_max(key, value);
  record_write({.kind = OperationKind::set_max, .key = std::move(key), .delta = value});
}

void RecordedTransaction::set_min(std::string key, std::int64_t value) {
  std::ignore = transaction_.set_min(key, value);
  record_write({.kind = OperationKind::set_min, .key = std::move(key), .delta = value});
}

void RecordedTransaction::set_annotation(std::string annotation) {
  std::ignore = transaction_.set_annotation(annotation);
  annotation_ = std::move(annotation);
}

void RecordedTransaction::set_versionstamped_key(const std::string& prefix, std::string value) {
  const Operation write{.kind = OperationKind::set_versionstamped_key,
                        .key = prefix + std::string(sizeof(Version), '?'),
                        .value = std::move(value),
                        .offset = static_cast<std::uint32_t>(prefix.size())};
  std::ignore = transaction_.set_versionstamped_key(write.key, write.offset, *write.value);
  record_write(write);
}

Future<Operation> RecordedTransaction::read_without_conflict(Operation read) const {
  AWAIT_OR_RETURN(results, execute_reads(transaction_, {std::move(read)}, {.snapshot = true}));
  co_return std::move(results.front());
}

void RecordedTransaction::protect_read(const Operation& read) {
  const auto [begin, end] = get_key_range(read, 0);
  std::ignore = transaction_.add_read_conflict_range(begin, end);
  get_mutable_operations().append_operation(read);
}

void RecordedTransaction::record_write(const Operation& write) {
  if (!read_prefix_bytes_) read_prefix_bytes_ = get_operations().bytes.size();
  get_mutable_operations().append_operation(write);
}

OperationList RecordedTransaction::get_initial_reads() const {
  return {get_operations().bytes.substr(0, read_prefix_bytes_.value_or(std::string::npos))};
}

}  // namespace tillerkv::checker
