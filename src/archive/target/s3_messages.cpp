#include "archive/target/s3_messages.h"

#include <expat.h>

#include <algorithm>
#include <cctype>
#include <climits>
#include <memory>

#include "common/keys.h"

namespace tillerkv {
namespace {

bool is_unreserved(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view("-._~").contains(static_cast<char>(character));
}

struct ParserState {
  S3Document document;
  std::string text;  // Since the last start tag.
};

void handle_start_tag(void* state, const char* /*name*/, const char** /*attributes*/) {
  static_cast<ParserState*>(state)->text.clear();
}

void handle_text(void* state, const char* text, int size) { static_cast<ParserState*>(state)->text.append(text, size); }

void handle_end_tag(void* state, const char* tag) {
  auto& [document, text] = *static_cast<ParserState*>(state);
  const std::string_view name = tag;
  if (name == "ListBucketResult") document.is_listing = true;
  // The only child of CommonPrefixes is Prefix.
  if (name == "Key" || name == "CommonPrefixes") document.keys.push_back(std::exchange(text, {}));
  if (name == "NextContinuationToken") document.continuation_token = text;
  if (name == "Code") document.error_code = text;
  if (name == "Message") document.error_message = text;
}

}  // namespace

Result<S3Location> parse_s3_location(std::string_view location) {
  constexpr std::string_view kScheme = "s3://";
  std::string path(location.starts_with(kScheme) ? location.substr(kScheme.size()) : "");
  if (!path.ends_with('/')) path += '/';
  const std::size_t separator_index = path.find('/');
  S3Location parsed{path.substr(0, separator_index), path.substr(separator_index + 1)};
  if (parsed.bucket.empty() || parsed.bucket.starts_with('.') || !std::ranges::all_of(parsed.bucket, is_unreserved) ||
      path.contains("//") || path.contains("/./") || path.contains("/../")) {
    return make_error(ErrorCode::invalid_argument, "{} is not of the form s3://BUCKET/PREFIX", quote_key(location));
  }
  return parsed;
}

std::string encode_uri(std::string_view text, bool is_path) {
  std::string encoded;
  for (const char character : text) {
    if (is_unreserved(character) || (is_path && character == '/')) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

S3Document parse_s3_document(std::string_view xml) {
  ParserState state;
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(XML_ParserCreate(nullptr), XML_ParserFree);
  XML_SetUserData(parser.get(), &state);
  XML_SetElementHandler(parser.get(), handle_start_tag, handle_end_tag);
  XML_SetCharacterDataHandler(parser.get(), handle_text);
  if (xml.size() > INT_MAX ||
      XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), XML_TRUE) != XML_STATUS_OK)
    return {};
  return std::move(state.document);
}

}  // namespace tillerkv
