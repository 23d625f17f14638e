#include "cli/import/json_lines.h"

#include <rapidjson/error/en.h>
#include <rapidjson/reader.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "cli/support/text.h"
#include "common/restore_state.h"
#include "protocol/rows.h"
#include "protocol/validation.h"

namespace tillerkv::cli {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xef\xbb\xbf";
// A cluster stays below this through 15 successive restores. It is a quarter of kMaxReadWriteRestoredVersion.
constexpr Version kVersionEstimateLimit = 16 * kMaxSkippedCount;

struct RowReference {
  std::uint64_t key_word = 0;  // Orders most rows without a look at their keys.
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t block_index = 0;
  std::uint32_t line_index = 0;
};

// Finds the fields "key", "value" and "snapshot_version" of one JSON object, and ignores all others.
class RowParser : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, RowParser> {
 public:
  explicit RowParser(StringFormat format) : format_(format) {}

  Result<void> parse_line(std::string_view line) {
    // RapidJSON takes a zero byte for the end of its input.
    if (line.contains('\0')) {
      return make_error(ErrorCode::invalid_argument,
                        "the line has a zero byte; the file must be UTF-8, not UTF-16 or binary");
    }
    key_ = value_ = snapshot_version_ = {};
    open_field_ = nullptr;
    depth_ = 0;
    rapidjson::InsituStringStream stream(buffer_.assign(line).append(kMaxUtf8SequenceBytes, '\0').data());
    const rapidjson::ParseResult result = reader_.Parse<kFlags>(stream, *this);
    if (!result.IsError()) return {};
    return make_error(ErrorCode::invalid_argument, "{} is not one JSON object in UTF-8, at byte {}: {}",
                      quote_key(line), result.Offset() + 1, rapidjson::GetParseError_En(result.Code()));
  }

  Result<std::string> decode_key() const { return decode_field("key", key_); }
  Result<std::string> decode_value() const { return decode_field("value", value_); }
  // Returns 0 if the line has none.
  Result<Version> decode_snapshot_version() const {
    Version version = 0;
    if (snapshot_version_.count == 0) return version;
    const std::string_view text = snapshot_version_.text.value_or("");
    const auto [end, error] = std::from_chars(text.begin(), text.end(), version);
    if (snapshot_version_.count == 1 && error == std::errc() && end == text.end()) {
      return version;
    }
    return make_error(ErrorCode::invalid_argument,
                      "expected one field \"snapshot_version\" with an unsigned 64-bit integer");
  }

  // NOLINTBEGIN(readability-identifier-naming): RapidJSON calls these.
  bool Key(const char* text, rapidjson::SizeType size, bool /*is_copy*/) {
    const std::string_view name(text, depth_ == 1 ? size : 0);
    open_field_ = name == "key" ? &key_ : name == "value" ? &value_ : nullptr;
    if (name == "snapshot_version") open_field_ = &snapshot_version_;
    if (open_field_) ++open_field_->count;
    return true;
  }
  bool String(const char* text, rapidjson::SizeType size, bool /*is_copy*/) {
    if (open_field_ && depth_ == 1) open_field_->text = std::string_view(text, size);
    return true;
  }
  bool RawNumber(const char* text, rapidjson::SizeType size, bool is_copy) {
    return open_field_ != &snapshot_version_ || String(text, size, is_copy);
  }
  bool StartObject() { return ++depth_ <= kMaxDepth; }
  bool EndObject(rapidjson::SizeType /*count*/) { return --depth_ >= 0; }
  bool StartArray() { return StartObject(); }
  bool EndArray(rapidjson::SizeType count) { return EndObject(count); }
  // NOLINTEND(readability-identifier-naming)

 private:
  static constexpr unsigned kFlags =
      rapidjson::kParseInsituFlag | rapidjson::kParseValidateEncodingFlag | rapidjson::kParseNumbersAsStringsFlag;
  // The parser is recursive.
  static constexpr int kMaxDepth = 256;
  // The validation reads a whole sequence, even past the end of the line.
  static constexpr std::size_t kMaxUtf8SequenceBytes = 4;

  struct Field {
    int count = 0;
    std::optional<std::string_view> text;
  };

  Result<std::string> decode_field(std::string_view name, const Field& field) const {
    if (field.count != 1 || !field.text) {
      return make_error(ErrorCode::invalid_argument, "expected an object with one string field \"{}\"", name);
    }
    // RapidJSON refuses a lone high surrogate, but encodes a lone low one like a character.
    const auto is_surrogate = [](unsigned char first, unsigned char second) { return first == 0xed && second >= 0xa0; };
    if (field.text->contains('\xed') && std::ranges::adjacent_find(*field.text, is_surrogate) != field.text->end()) {
      return make_error(ErrorCode::invalid_argument,
                        R"(the field "{}" has a lone surrogate; write a byte that is not UTF-8 as \\xNN)", name);
    }
    if (format_ == StringFormat::literal) return std::string(*field.text);
    if (format_ == StringFormat::by_line && snapshot_version_.count == 0 && field.text->contains('\\')) {
      return make_error(ErrorCode::invalid_argument,
                        R"(the field "{}" has a backslash, and the line has no "snapshot_version". Add --literal to )"
                        R"(store the strings as they are, or --escaped if they have the escapes of `scan --json`)",
                        name);
    }
    return decode_text(*field.text);
  }

  StringFormat format_;
  rapidjson::Reader reader_;
  std::string buffer_;
  Field key_;
  Field value_;
  Field snapshot_version_;
  Field* open_field_ = nullptr;
  int depth_ = 0;
};

void sort_rows(std::vector<RowReference>& rows, const auto& get_key) {
  std::string_view prefix = get_key(rows.front());
  for (const RowReference& row : rows) prefix = {prefix.begin(), std::ranges::mismatch(prefix, get_key(row)).in1};
  for (RowReference& row : rows) {
    get_key(row).copy(reinterpret_cast<char*>(&row.key_word), sizeof(row.key_word), prefix.size());
    row.key_word = std::byteswap(row.key_word);
  }
  std::ranges::sort(rows, [&](const RowReference& left, const RowReference& right) {
    return left.key_word != right.key_word ? left.key_word < right.key_word : get_key(left) < get_key(right);
  });
}

// Returns the highest number below kVersionEstimateLimit that any 8 bytes of `key` hold in big-endian order. A
// versionstamp may be at any offset, and cannot be told from other bytes.
Version estimate_key_version(std::string_view key) {
  Version max_version = 0;
  Version window = ~Version{0};
  for (const unsigned char byte : key) {
    window = window << 8 | byte;
    if (window < kVersionEstimateLimit) max_version = std::max(max_version, window);
  }
  return max_version;
}

Result<void> append_parsed_row(RowParser& parser, std::string_view line, const KeyRange& range, ParsedRun& run) {
  RETURN_IF_ERROR(parser.parse_line(line));
  Result<std::string> key = parser.decode_key();
  RETURN_IF_ERROR(key);
  Result<std::string> value = parser.decode_value();
  RETURN_IF_ERROR(value);
  if (*key < range.begin || *key >= range.end) {
    return make_error(ErrorCode::invalid_argument, "the key {} is outside the prefix {}", quote_key(*key),
                      quote_key(range.begin));
  }
  RETURN_IF_ERROR(validate_restored_row(*key, *value));
  const Result<Version> version = parser.decode_snapshot_version();
  RETURN_IF_ERROR(version);
  run.max_snapshot_version = std::max(run.max_snapshot_version, *version);
  if (*version == 0) run.max_estimated_version = std::max(run.max_estimated_version, estimate_key_version(*key));
  append_row(run.rows, *key, *value);
  return {};
}

}  // namespace

Result<ParsedRun> parse_sorted_run(std::vector<LineBlock> blocks, const KeyRange& range, StringFormat format) {
  const auto locate_row = [&](const RowReference& row) {
    return fmt::format("{}, line {}", blocks[row.block_index].path,
                       blocks[row.block_index].first_line_number + row.line_index);
  };
  ParsedRun run;
  std::string& rows = run.rows;
  RowParser parser(format);
  std::vector<RowReference> references;
  for (RowReference row; row.block_index < blocks.size(); ++row.block_index) {
    const std::string text = std::move(blocks[row.block_index].text);
    rows.reserve(rows.size() + text.size());
    row.line_index = 0;
    for (std::string_view rest = text; !rest.empty(); ++row.line_index) {
      std::string_view line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(std::min(line.size() + 1, rest.size()));
      if (line.starts_with(kUtf8ByteOrderMark)) line.remove_prefix(kUtf8ByteOrderMark.size());
      if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
      row.offset = rows.size();
      if (const Result<void> result = append_parsed_row(parser, line, range, run); !result) {
        return make_error(ErrorCode::invalid_argument, "{}: {}", locate_row(row), result.error().message);
      }
      row.size = rows.size() - row.offset;
      references.push_back(row);
    }
  }
  const auto get_key = [&](const RowReference& row) { return ByteReader({&rows[row.offset], row.size}).read_string(); };
  if (std::ranges::adjacent_find(references, std::greater_equal(), get_key) == references.end()) return run;
  sort_rows(references, get_key);
  if (const auto row = std::ranges::adjacent_find(references, {}, get_key); row != references.end()) {
    const auto [first, second] = std::ranges::minmax(row[0], row[1], {}, &RowReference::offset);
    return make_error(ErrorCode::invalid_argument, "{}: duplicate key {}, which is also in {}", locate_row(second),
                      quote_key(get_key(first)), locate_row(first));
  }
  std::string sorted_rows;
  sorted_rows.reserve(rows.size());
  for (const RowReference& row : references) sorted_rows.append(rows, row.offset, row.size);
  rows = std::move(sorted_rows);
  return run;
}

}  // namespace tillerkv::cli
