#include "client/transaction/read_operation.h"

#include "protocol/rows.h"
#include "protocol/validation.h"

namespace tillerkv::client {

Result<void> ReadOperation::validate_reads(const ReadSet& reads) {
  for (ByteReader keys(reads.packed_keys_); !keys.is_at_end();) RETURN_IF_ERROR(validate_key(keys.read_string()));
  for (const ReadSet::Range& range : reads.ranges_) RETURN_IF_ERROR(validate_range(range.begin, range.end));
  return {};
}

ReadOperation::ReadOperation(ReadSet reads) : keys_(std::move(reads.packed_keys_)) {
  context_.is_snapshot = reads.is_snapshot_;
  result_.values.resize(reads.key_count_);
  scans_.reserve(reads.ranges_.size());
  for (ReadSet::Range& range : reads.ranges_) {
    scans_.emplace_back(std::move(range.begin), std::move(range.end), range.limit, range.is_reverse, range.max_bytes);
  }
}

void ReadOperation::start_read(const ReadContext& context) {
  const bool is_snapshot = context_.is_snapshot;
  context_ = {context.writes, is_snapshot ? nullptr : context.read_ranges, is_snapshot ? nullptr : context.cached_reads,
              is_snapshot};
  if (!context.writes) return;
  const std::string all_keys = std::exchange(keys_, {});
  ByteReader reader(all_keys);
  for (std::size_t index = 0; !reader.is_at_end(); ++index) {
    const std::string_view key = reader.read_string();
    const WriteIndex::Write* write = context.writes->find_write(key);
    if ((write && !write->needs_stored_value()) || context.writes->find_mask(key)) {
      if (write) result_.values[index] = write->resolve_value(std::nullopt);
    } else {
      append_string(keys_, key);
      value_indexes_.push_back(index);
    }
  }
}

void ReadOperation::set_value(std::size_t value_index, std::string_view key,
                              std::optional<std::string_view> stored_value) {
  if (const WriteIndex::Write* write = context_.writes ? context_.writes->find_write(key) : nullptr) {
    result_.values[value_index] = write->resolve_value(stored_value);
  } else {
    result_.values[value_index] = stored_value;
  }
}

ReadDependency ReadOperation::read_keys_from_cache() {
  if (!needs_cache_lookup_) return answered_key_bytes_ < keys_.size() ? ReadDependency::servers : ReadDependency::none;
  ReadDependency strongest = ReadDependency::none;
  std::string remaining_keys;
  std::vector<std::size_t> remaining_indexes;
  // The values are copied last, so that their cache misses overlap.
  absl::InlinedVector<std::tuple<std::size_t, std::string_view, std::optional<std::string_view>>, 32> cached_rows;
  ByteReader reader(keys_);
  for (std::size_t index = 0; !reader.is_at_end(); ++index) {
    const std::string_view key = reader.read_string();
    std::optional<std::string_view> value;
    const ReadDependency dependency = context_.cached_reads->read_key(key, value);
    strongest = std::max(strongest, dependency);
    if (dependency == ReadDependency::none) {
      if (value) prefetch_value(*value);
      cached_rows.push_back({get_value_index(index), key, value});
    } else {
      append_string(remaining_keys, key);
      remaining_indexes.push_back(get_value_index(index));
    }
  }
  for (const auto& [value_index, key, value] : cached_rows) set_value(value_index, key, value);
  keys_ = std::move(remaining_keys);
  value_indexes_ = std::move(remaining_indexes);
  needs_cache_lookup_ = strongest == ReadDependency::pending_commit;
  return strongest;
}

ReadDependency ReadOperation::read_from_cache() {
  ReadDependency strongest = read_keys_from_cache();
  std::size_t unfinished_count = 0;
  // fill_request takes no more unfinished scans than this.
  for (std::size_t index = finished_scan_count_; index < scans_.size() && unfinished_count < kMaxRangesPerRead;
       ++index) {
    const ReadDependency dependency = scans_[index].advance_in_cache(context_);
    strongest = std::max(strongest, dependency);
    unfinished_count += dependency != ReadDependency::none ? 1 : 0;
  }
  return strongest;
}

bool ReadOperation::fill_request(proto::ReadRequest& request) {
  const std::string_view remaining_keys = std::string_view(keys_).substr(answered_key_bytes_);
  ByteReader reader(remaining_keys);
  for (std::size_t count = 0; count < kMaxKeysPerRead && !reader.is_at_end(); ++count) reader.read_string();
  request.mutable_keys()->assign(remaining_keys.substr(0, remaining_keys.size() - reader.get_remaining().size()));

  requested_scans_.clear();
  for (std::size_t index = finished_scan_count_; index < scans_.size(); ++index) {
    if (requested_scans_.size() == kMaxRangesPerRead) break;
    if (scans_[index].advance_locally(context_)) {
      scans_[index].fill_request(*request.add_ranges());
      requested_scans_.push_back(&scans_[index]);
    } else if (index == finished_scan_count_) {
      ++finished_scan_count_;
    }
  }
  return !remaining_keys.empty() || !requested_scans_.empty();
}

Result<void> ReadOperation::merge_reply(const proto::ReadReply& reply) {
  ByteReader keys(std::string_view(keys_).substr(answered_key_bytes_));
  ByteReader values(reply.values());
  for (; !values.is_at_end() && !keys.is_at_end(); ++answered_key_count_) {
    const std::string_view key = keys.read_string();
    set_value(get_value_index(answered_key_count_), key, read_optional_value(values));
    ReadRanges* ranges =
        context_.cached_reads ? &context_.cached_reads->record_origin({reply.version()}) : context_.read_ranges;
    if (ranges != nullptr) ranges->add_range({key});
  }
  answered_key_bytes_ = keys_.size() - keys.get_remaining().size();

  bool is_valid =
      values.is_valid() && values.is_at_end() && std::cmp_less_equal(reply.ranges_size(), requested_scans_.size());
  for (int index = 0; is_valid && index < reply.ranges_size(); ++index) {
    is_valid = requested_scans_[index]->merge_reply(reply.ranges(index), reply.version(), context_);
  }
  if (!is_valid) return make_error(ErrorCode::protocol_error, "the node's read reply does not match the request");
  return {};
}

ReadResult ReadOperation::take_result() {
  result_.ranges.reserve(scans_.size());
  for (RangeScan& scan : scans_) result_.ranges.push_back(scan.take_rows());
  return std::move(result_);
}

}  // namespace tillerkv::client
