#include "table/shard/repair/row_page.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "protocol/operations.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

bool is_valid_change(const Mutation& mutation, const KeyRange& range) {
  if (mutation.key < range.begin || mutation.key >= range.end) return false;
  if (mutation.type == MutationType::clear_range) return mutation.operand <= range.end;
  if (mutation.type == MutationType::add) return mutation.operand.size() == sizeof(std::uint64_t);
  return mutation.type == MutationType::set || mutation.type == MutationType::clear;
}

// Appends mutations that replace a non-empty prefix of `range` with its rows at `version`. Returns the end of that.
Result<std::string> append_replacement(RowStore& store, const KeyRange& range, Version version,
                                       std::string& mutations) {
  if (range.end == get_successor_key(range.begin)) {
    proto::ReadRequest request;
    append_string(*request.mutable_keys(), range.begin);
    proto::ReadReply reply;
    RETURN_IF_ERROR(store.read_bulk_rows(request, version, reply));
    ByteReader values(reply.values());
    const std::optional<std::string_view> value = read_optional_value(values);
    append_mutation(mutations, {value ? MutationType::set : MutationType::clear, range.begin, value.value_or("")});
    return range.end;
  }
  const Result<RowPage> page = read_page(store, range, version);
  RETURN_IF_ERROR(page);
  append_mutation(mutations, {MutationType::clear_range, range.begin, page->range.end});
  append_row_mutations(mutations, page->rows);
  return page->range.end;
}

}  // namespace

void RowPage::truncate_range(std::string_view end) {
  if (end >= range.end) return;
  range.end = end;
  ByteReader reader(rows);
  while (!reader.is_at_end() && ByteReader(reader).read_string() < range.end) {
    reader.read_string();
    reader.read_string();
  }
  rows.resize(rows.size() - reader.get_remaining().size());
}

Result<RowPage> read_page(RowStore& store, const KeyRange& range, Version version, std::uint32_t row_limit) {
  proto::ReadRequest request;
  proto::RangeRequest& scan = *request.add_ranges();
  scan.set_begin(range.begin);
  scan.set_end(range.end);
  scan.set_limit(row_limit);
  proto::ReadReply reply;
  RETURN_IF_ERROR(store.read_bulk_rows(request, version, reply));
  proto::RangeReply& result = *reply.mutable_ranges(0);
  RowPage page{range, std::move(*result.mutable_rows())};
  if (result.has_resume_key()) {
    page.range.end = result.resume_key();
  } else if (row_limit != 0 && result.row_count() == row_limit) {
    std::string_view last_key;
    for (ByteReader reader(page.rows); !reader.is_at_end(); reader.read_string()) last_key = reader.read_string();
    page.range.end = get_successor_key(last_key);
  }
  if (page.range.begin < page.range.end) return page;
  return make_error(ErrorCode::unavailable, "the scan from {} made no progress", quote_key(range.begin));
}

Result<std::uint32_t> validate_rows(std::string_view rows, const KeyRange& range) {
  std::uint32_t row_count = 0;
  std::string_view previous_key;
  for (ByteReader reader(rows); !reader.is_at_end(); ++row_count) {
    const std::string_view key = reader.read_string();
    reader.read_string();
    if (!reader.is_valid() || (row_count == 0 ? key < range.begin : key <= previous_key) || key >= range.end) {
      return make_error(ErrorCode::protocol_error, "row {} is malformed, out of order or outside {}", row_count,
                        quote_range(range));
    }
    previous_key = key;
  }
  return row_count;
}

void append_row_mutations(std::string& mutations, std::string_view rows) {
  for (ByteReader reader(rows); !reader.is_at_end();) {
    append_mutation(mutations, {MutationType::set, reader.read_string(), reader.read_string()});
  }
}

Result<void> read_file_patch(RowStore& store, const std::string& file_name, const KeyRange& range, Version version,
                             proto::CopyReply& reply) {
  const Result<FileDifferences> differences = store.get_copyable_files().list_differences(file_name, range, version);
  RETURN_IF_ERROR(differences);
  reply.set_end(differences->end);
  std::string mutations;
  for (const KeyRange& difference : differences->ranges) {
    const Result<std::string> end = append_replacement(store, difference, version, mutations);
    RETURN_IF_ERROR(end);
    if (*end == difference.end && mutations.size() < kReadReplyBytes) continue;
    reply.set_end(*end);
    break;
  }
  if (mutations.empty()) return {};
  append_varint(*reply.mutable_file_patch(), version);
  append_string(*reply.mutable_file_patch(), mutations);
  return {};
}

Result<std::vector<VersionedMutations>> parse_changes(std::string_view entries, const KeyRange& range,
                                                      Version base_version, Version last_version) {
  std::vector<VersionedMutations> changes;
  for (ByteReader reader(entries); !reader.is_at_end();) {
    const VersionedMutations entry{reader.read_varint(), reader.read_string()};
    bool is_valid = reader.is_valid() && entry.version > base_version && entry.version <= last_version &&
                    (changes.empty() || entry.version >= changes.back().version);
    const auto check_mutation = [&](const Mutation& mutation) { is_valid &= is_valid_change(mutation, range); };
    if (!visit_mutations(entry.mutations, check_mutation) || !is_valid) {
      return make_error(ErrorCode::protocol_error, "the changes of version {} are invalid for {} and versions {} to {}",
                        entry.version, quote_range(range), base_version, last_version);
    }
    changes.push_back(entry);
  }
  return changes;
}

PageDigests::PageDigests(RowPage page, std::uint64_t seed) : page_(std::move(page)) {
  for (ByteReader reader(page_.rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    const std::uint64_t key_hash = XXH3_64bits_withSeed(key.data(), key.size(), seed);
    rows_.push_back({key_hash, XXH3_64bits_withSeed(value.data(), value.size(), key_hash), key, value});
  }
}

std::span<const PageDigests::Row> PageDigests::find_rows(std::uint32_t level, std::uint64_t bucket) const {
  if (level == 0) return bucket == 0 ? std::span<const Row>(rows_) : std::span<const Row>();
  if (!std::exchange(is_sorted_, true)) std::ranges::sort(rows_, {}, &Row::key_hash);
  return std::ranges::equal_range(rows_, bucket, {},
                                  [level](const Row& row) { return row.key_hash >> (64 - kBitsPerLevel * level); });
}

std::uint64_t PageDigests::compute_digest(std::uint32_t level, std::uint64_t bucket) const {
  std::uint64_t digest = 0;
  for (const Row& row : find_rows(level, bucket)) digest += row.digest;
  return digest;
}

std::vector<std::uint64_t> PageDigests::list_row_digests(std::uint32_t level, Buckets buckets) const {
  std::vector<std::uint64_t> digests;
  for (const std::uint64_t bucket : buckets) {
    for (const Row& row : find_rows(level, bucket)) digests.push_back(row.digest);
  }
  return digests;
}

void PageDigests::compute_difference(const proto::CopyRequest& request, proto::CopyReply& reply) const {
  absl::flat_hash_set<std::uint64_t> unmatched_digests(request.row_digests().begin(), request.row_digests().end());
  std::vector<const Row*> missing_rows;
  for (const std::uint64_t bucket : request.buckets()) {
    for (const Row& row : find_rows(request.level(), bucket)) {
      if (unmatched_digests.erase(row.digest) == 0) missing_rows.push_back(&row);
    }
  }
  std::ranges::sort(missing_rows, {}, &Row::key);
  for (const Row* row : missing_rows) append_row(*reply.mutable_rows(), row->key, row->value);
  for (const std::uint64_t digest : request.row_digests()) {
    if (unmatched_digests.contains(digest)) reply.add_digests(digest);
  }
}

std::string PageDigests::build_mutations(const proto::CopyReply& reply) const {
  const absl::flat_hash_set<std::uint64_t> outdated_digests(reply.digests().begin(), reply.digests().end());
  std::string mutations;
  for (const Row& row : rows_) {
    if (outdated_digests.contains(row.digest)) append_mutation(mutations, {MutationType::clear, row.key, {}});
  }
  append_row_mutations(mutations, reply.rows());
  return mutations;
}

}  // namespace tillerkv
