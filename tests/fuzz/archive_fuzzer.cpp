// Reads archives whose checksums are valid and whose manifests, blocks and entries are arbitrary.
#include "archive/format/compression.h"
#include "archive/format/framed_file.h"
#include "archive/format/log_file_builder.h"
#include "archive/manifest_store.h"
#include "archive/target/s3_messages.h"
#include "archive/timestamps.h"
#include "common/logging.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/support/memory_target.h"

using namespace tillerkv;

namespace {

void parse_text(const std::string& text) {
  parse_s3_document(text);
  std::ignore = parse_s3_location(text);
  if (const Result<std::uint64_t> time_ms = parse_time(text))
    CHECK(parse_time(format_time(*time_ms)).value() == *time_ms);
  if (LogFileBuilder log; log.add_batch({5, 1, text}) && log.get_byte_count() > 0) std::move(log).finish_file();
  MemoryTarget target;
  target.objects["file"] = "TKBACKUP" + text;
  std::ignore = read_framed_file(target, "file");
}

// A file is either one arbitrary root block, or well-formed blocks with arbitrary entries.
std::string consume_content(FuzzedDataProvider& input, proto::BackupFile& file) {
  if (input.ConsumeIntegralInRange(0, 3) == 3) {
    std::string content;
    append_compressed(content, input.ConsumeRandomLengthString());
    file.set_root_bytes(content.size());
    file.set_checksum(compute_archive_checksum(content));
    content += content;
    file.set_file_bytes(content.size());
    return content;
  }
  SortedFileBuilder builder(/*block_bytes=*/16);
  for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
    std::string value;
    for (int index = 0; index < 3; ++index) append_varint(value, consume_number(input));
    builder.add_entry({consume_key(input), input.ConsumeBool() ? consume_key(input) : "", value + consume_key(input)});
  }
  for (const std::string_view section : {kCommitSectionPrefix, kTimeSectionPrefix}) {
    builder.add_entry({make_section_key(section, consume_number(input)), "", input.ConsumeRandomLengthString(32)});
  }
  return builder.finish_file(file);
}

void write_archive(FuzzedDataProvider& input, MemoryTarget& target) {
  proto::BackupManifest manifest;
  manifest.set_backup_id(1);
  manifest.mutable_state()->set_last_version(5);
  manifest.mutable_state()->set_last_time_ms(5);
  manifest.add_files()->set_end(std::string(kKeySpaceEnd));
  for (proto::BackupFile* file : {manifest.mutable_files(0), manifest.add_log_files(), manifest.add_log_files()}) {
    file->set_number(target.objects.size());
    file->set_version(consume_number(input));
    file->set_time_ms(consume_number(input));
    target.objects[get_file_name(*file)] = consume_content(input, *file);
  }
  manifest.MergeFromString(input.ConsumeRandomLengthString());
  CHECK(write_backup_manifest(target, manifest).has_value());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  parse_text(std::string(reinterpret_cast<const char*>(data), size));
  FuzzedDataProvider input(data, size);
  const KeyRange range{consume_key(input), consume_key(input)};
  const Version version = consume_number(input);
  const auto target = std::make_shared<MemoryTarget>();
  write_archive(input, *target);
  const auto archive = ArchiveReader::open_archive(target);
  if (!archive) return 0;
  const ArchiveReader& reader = **archive;
  std::ignore = reader.find_version_at_time(version);
  std::ignore = reader.find_batch_end(version);
  std::ignore = reader.list_partitions(range, version);
  std::ignore = reader.read_rows(range, version, [&](std::string_view key, std::string_view /*value*/) {
    CHECK(range.begin <= key && key < range.end);
    return Result<void>();
  });
  std::ignore =
      reader.read_commits(range, 0, version, OutsideMutations::keys_and_values, [](const ArchivedCommit& commit) {
        CHECK(visit_mutations(commit.mutations, [](const Mutation&) {}));
        return Result<void>();
      });
  return 0;
}
