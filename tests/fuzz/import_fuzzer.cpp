// The parsers of an import accept only what later steps can use, and no valid step makes the topology invalid.
#include "cli/import/json_lines.h"
#include "common/logging.h"
#include "protocol/lost_ranges.h"
#include "table/import/staging_server.h"
#include "table/placement/import_steps.h"
#include "tests/fuzz/fuzz_input.h"

using namespace tillerkv;

namespace {

constexpr int kServerCount = 5;

proto::Topology create_topology() {
  std::vector<proto::Server> servers(kServerCount);
  for (int index = 0; index < kServerCount; ++index) servers[index].set_name(fmt::format("table{}", index));
  return create_initial_topology(servers, kMinLogReplicaCount);
}

void check_rows(FuzzedDataProvider& input) {
  static const proto::Topology topology = create_topology();
  proto::ImportJob job;
  job.set_end(std::string(kSystemKeyBegin));
  proto::StagingRequest request;
  request.set_file_name(input.ConsumeRandomLengthString());
  request.set_rows(input.ConsumeRandomLengthString());
  std::ignore = validate_staged_rows(request, topology, job, "table0");
  if (const auto name = StagedName::parse_name(request.file_name())) CHECK(name->format_name() == request.file_name());

  std::string text;
  while (input.remaining_bytes() > 0) {
    const std::string bytes = input.ConsumeRandomLengthString();
    text += input.ConsumeBool() ? bytes : fmt::format("{{\"key\":\"{0}\",\"value\":\"{0}\"}}\n", bytes);
  }
  const Result<cli::ParsedRun> run =
      cli::parse_sorted_run({{.text = text}}, get_job_range(job), static_cast<cli::StringFormat>(text.size() % 3));
  if (!run || run->rows.empty()) return;
  request.set_file_name(StagedName{.totals = compute_totals(run->rows)}.format_name());
  request.set_rows(run->rows);
  CHECK(validate_staged_rows(request, topology, job, "table0").has_value());
}

proto::ImportRequest consume_step(FuzzedDataProvider& input, const proto::Topology& topology) {
  proto::ImportRequest request;
  request.set_step(static_cast<proto::ImportRequest::Step>(consume_number(input)));
  request.set_job_id(consume_number(input));
  request.set_last_job_id(get_last_job_id(topology));
  if (const proto::ImportJob* job = find_job(topology, request.job_id()); job && input.ConsumeBool()) {
    *request.mutable_job() = *job;
  } else {
    request.mutable_job()->set_name(consume_key(input));
    request.mutable_job()->set_begin(consume_key(input));
    request.mutable_job()->set_end(consume_key(input));
    request.mutable_job()->set_part_count(consume_number(input));
  }
  request.mutable_part()->set_index(consume_number(input));
  request.mutable_part()->set_begin(consume_key(input));
  request.mutable_part()->set_end(consume_key(input));
  while (input.ConsumeBool()) append_string(*request.mutable_sample_keys(), consume_key(input));
  request.set_sampled_bytes(consume_number(input));
  const proto::ImportReply state = describe_import({.topology = std::make_shared<proto::Topology>(topology)}, request);
  request.set_layout_hash(state.layout_hash());
  request.set_shard_totals(input.ConsumeBool() ? consume_key(input)
                                               : encode_shard_totals(std::vector<RowTotals>(state.shards_size())));
  return request;
}

void check_steps(FuzzedDataProvider& input) {
  ClusterView view{.topology = std::make_shared<proto::Topology>(create_topology())};
  while (input.remaining_bytes() > 0) {
    const proto::ImportRequest request = consume_step(input, *view.topology);
    if (!validate_import_request(request)) continue;
    const std::optional<proto::Topology> next = plan_import_step(view, request).value_or(std::nullopt);
    if (!next) continue;
    CHECK(validate_topology(*next).has_value());
    for (const proto::ImportJob& job : next->imports()) {
      if (is_job_active(job))
        CHECK(create_blocked_ranges(*next)->find_overlap(job.begin())->range == get_job_range(job));
    }
    view.topology = std::make_shared<proto::Topology>(*next);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  set_log_level(LogLevel::off);
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? check_rows(input) : check_steps(input);
  return 0;
}
