#include "protocol/import_jobs.h"

#include <xxhash.h>

#include <charconv>

#include "common/bytes.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Job = proto::ImportJob;

constexpr std::size_t kEncodedTotalsBytes = 16;
constexpr std::size_t kNameFieldBytes = 17;  // 16 hexadecimal digits and a separator.
constexpr std::size_t kMaxRequestBytes = 2 * kMaxImportSampleBytes;

Result<void> validate_job(const proto::ImportJob& job) {
  if (job.begin() >= job.end() || job.end() > kKeySpaceEnd ||
      std::max(job.begin().size(), job.end().size()) > kMaxKeyBytes + 1) {
    return make_error(ErrorCode::invalid_argument, "the import range {} is invalid", quote_range(get_job_range(job)));
  }
  if (job.part_count() == 0 || job.part_count() > kMaxImportPartCount) {
    return make_error(ErrorCode::invalid_argument, "the part count {} is not between 1 and {}", job.part_count(),
                      kMaxImportPartCount);
  }
  if (!Job::Kind_IsValid(job.kind()) ||
      (job.kind() != Job::UNTYPED && job.kind() != get_job_kind(job.name(), get_job_range(job)))) {
    return make_error(ErrorCode::invalid_argument, "the job name {} is not one for a job of kind {}; choose another",
                      quote_key(job.name()), Job::Kind_Name(job.kind()));
  }
  if (job.name().size() > kMaxImportNameBytes) {
    return make_error(ErrorCode::invalid_argument, "the job name has {} bytes, and the limit is {}", job.name().size(),
                      kMaxImportNameBytes);
  }
  return {};
}

Result<void> validate_part(const proto::ImportRequest& request) {
  const proto::ImportJob& job = request.job();
  const proto::ImportPart& part = request.part();
  if (part.index() >= job.part_count()) {
    return make_error(ErrorCode::invalid_argument, "part {} is not below {}", part.index(), job.part_count());
  }
  if (part.begin() < job.begin() || part.end() > job.end() || part.begin() > part.end() ||
      std::max(part.begin().size(), part.end().size()) > job.begin().size() + kMaxSpanSuffixBytes) {
    return make_error(ErrorCode::invalid_argument, "the span {} of part {} is invalid",
                      quote_range({part.begin(), part.end()}), part.index());
  }
  std::string_view previous_key = part.begin();
  for (ByteReader reader(request.sample_keys()); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    if (!reader.is_valid() || key < std::exchange(previous_key, key) || key >= part.end() ||
        key.size() > kMaxKeyBytes) {
      return make_error(ErrorCode::invalid_argument, "the sample key {} is out of order or too long", quote_key(key));
    }
  }
  return {};
}

}  // namespace

void RowTotals::add_row(std::string_view key, std::string_view value) {
  ++row_count;
  checksum += XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

proto::RowTotals encode_totals(const RowTotals& totals) {
  proto::RowTotals encoded;
  encoded.set_row_count(totals.row_count);
  encoded.set_checksum(totals.checksum);
  return encoded;
}

RowTotals compute_totals(std::string_view rows) {
  RowTotals totals;
  for (ByteReader reader(rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    totals.add_row(key, reader.read_string());
  }
  return totals;
}

RowTotals sum_part_totals(const proto::ImportJob& job) {
  RowTotals totals;
  for (const proto::ImportPart& part : job.parts()) totals += decode_totals(part.totals());
  return totals;
}

std::string encode_shard_totals(std::span<const RowTotals> totals) {
  std::string bytes;
  for (const RowTotals& shard : totals) {
    append_fixed64(bytes, shard.row_count);
    append_fixed64(bytes, shard.checksum);
  }
  return bytes;
}

std::vector<RowTotals> decode_shard_totals(std::string_view bytes) {
  std::vector<RowTotals> totals(bytes.size() / kEncodedTotalsBytes);
  ByteReader reader(bytes);
  for (RowTotals& shard : totals) shard = {reader.read_fixed64(), reader.read_fixed64()};
  return totals;
}

std::optional<StagedName> StagedName::parse_name(std::string_view name) {
  if (name.size() != 4 * kNameFieldBytes - 1) return std::nullopt;
  StagedName parsed;
  const char* digits = name.data();
  for (std::uint64_t* field : {&parsed.job_id, &parsed.source, &parsed.totals.row_count, &parsed.totals.checksum}) {
    std::from_chars(digits, digits + kNameFieldBytes - 1, *field, 16);
    digits = std::min(digits + kNameFieldBytes - 1, &name.back()) + 1;
  }
  return parsed.format_name() == name ? std::optional(parsed) : std::nullopt;
}

std::string StagedName::format_name() const {
  return fmt::format("{:016x}-{:016x}-{:016x}-{:016x}", job_id, source, totals.row_count, totals.checksum);
}

std::string derive_job_name(Job::Kind kind, const KeyRange& range) {
  constexpr std::string_view kCommands[] = {
      "import", "import", "restore", "restore", "standby", "lost-shards-exact", "lost-shards"};
  const std::string_view prefix =
      kind == Job::FILE_IMPORT || kind == Job::PREFIX_RESTORE ? range.begin : std::string_view();
  return fmt::format("{}-{:016x}", kCommands[kind], XXH3_64bits(prefix.data(), prefix.size()));
}

Job::Kind get_job_kind(std::string_view name, const KeyRange& range) {
  for (const Job::Kind kind :
       {Job::CLUSTER_RESTORE, Job::PREFIX_RESTORE, Job::STANDBY_LOAD, Job::EXACT_REFILL, Job::FORCED_REFILL}) {
    if (name == derive_job_name(kind, range)) return kind;
  }
  return Job::FILE_IMPORT;
}

Job::Kind get_job_kind(const Job& job) {
  return job.kind() != Job::UNTYPED ? job.kind() : get_job_kind(job.name(), get_job_range(job));
}

Version get_source_version(const Job& job, std::uint64_t backup_id) {
  if (job.parts().empty()) return 0;
  if (job.kind() != Job::UNTYPED) return job.backup_id() == backup_id ? job.source_version() : 0;
  const Job::Kind kind = get_job_kind(job);
  if (kind == Job::STANDBY_LOAD) return job.parts(0).fingerprint();
  return kind == Job::PREFIX_RESTORE && job.replaces_rows() ? job.parts(0).fingerprint() ^ backup_id : 0;
}

bool are_all_parts_staged(const proto::ImportJob& job) {
  return std::ranges::count_if(job.parts(), &proto::ImportPart::is_staged) == job.part_count();
}

const proto::ImportPart* find_part(const proto::ImportJob& job, std::uint32_t part_index) {
  const auto part = std::ranges::find(job.parts(), part_index, &proto::ImportPart::index);
  return part == job.parts().end() ? nullptr : &*part;
}

const proto::ImportJob* find_job(const proto::Topology& topology, std::uint64_t job_id) {
  const auto job = std::ranges::find(topology.imports(), job_id, &proto::ImportJob::id);
  return job == topology.imports().end() ? nullptr : &*job;
}

std::uint64_t get_last_job_id(const proto::Topology& topology) {
  std::uint64_t id = 0;
  for (const proto::ImportJob& job : topology.imports()) id = std::max(id, job.id());
  return id;
}

bool is_shard_reserved(const proto::Topology& topology, int shard_index) {
  const std::string& key = topology.shards(shard_index).begin();
  return std::ranges::any_of(topology.imports(), [&](const proto::ImportJob& job) {
    return is_job_active(job) && job.begin() <= key && key < job.end();
  });
}

std::pair<int, int> find_shard_indexes(const proto::Topology& topology, const KeyRange& range) {
  const int last_index = find_shard_index(topology, range.end);
  return {find_shard_index(topology, range.begin), last_index + (topology.shards(last_index).begin() < range.end)};
}

Result<void> validate_import_request(const proto::ImportRequest& request) {
  if (!proto::ImportRequest::Step_IsValid(request.step()) || request.ByteSizeLong() > kMaxRequestBytes ||
      request.abort_reason().size() > kMaxAbortReasonBytes) {
    return make_error(ErrorCode::invalid_argument, "import step {} with {} bytes is invalid",
                      static_cast<int>(request.step()), request.ByteSizeLong());
  }
  if (request.has_archive_report() && (get_required_role(request.job()) != Role::admin ||
                                       request.archive_report().copy_error().size() > kMaxCopyErrorBytes)) {
    return make_error(ErrorCode::invalid_argument, "the report of archive {:016x} is invalid",
                      request.archive_report().archive_id());
  }
  if (request.step() == proto::ImportRequest::QUERY) return {};
  RETURN_IF_ERROR(validate_job(request.job()));
  return request.step() == proto::ImportRequest::BEGIN_PART ? validate_part(request) : Result<void>();
}

}  // namespace tillerkv
