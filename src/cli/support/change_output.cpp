#include "cli/support/change_output.h"

#include <fmt/chrono.h>

#include "cli/support/text.h"

namespace tillerkv::cli {

Json format_mutation_json(const ChangeMutation& mutation) {
  using enum ChangeMutation::Type;
  Json json;
  json["type"] = get_type_name(mutation.type);
  json["key"] = encode_text(mutation.key);
  if (mutation.type == set) {
    json["value"] = encode_text(mutation.value);
  } else if (mutation.type == clear_range || mutation.type == import) {
    json["end"] = encode_text(mutation.end);
  } else if (mutation.type != clear) {
    json["delta"] = mutation.delta;
  }
  return json;
}

std::string format_mutation_text(const ChangeMutation& mutation) {
  std::string text;
  for (const Json& field : format_mutation_json(mutation)) {
    if (!text.empty()) text += '\t';
    text += field.is_string() ? field.get<std::string>() : field.dump();
  }
  return text;
}

Json format_change_json(const Change& change) {
  Json json;
  json["version"] = change.version;
  json["commit_time"] = std::chrono::duration<double>(change.commit_time.time_since_epoch()).count();
  json["client_id"] = encode_text(change.client_id);
  json["annotation"] = encode_text(change.annotation);
  Json& mutations = json["mutations"] = Json::array();
  for (const ChangeMutation& mutation : change.mutations) mutations.push_back(format_mutation_json(mutation));
  return json;
}

std::string format_change_text(const Change& change) {
  const std::int64_t time_ms = change.commit_time.time_since_epoch().count();
  std::string text = fmt::format("{}\t{:%FT%T}.{:03}Z\t{}\t{}", change.version, fmt::gmtime(time_ms / 1000),
                                 time_ms % 1000, encode_text(change.client_id), encode_text(change.annotation));
  for (const ChangeMutation& mutation : change.mutations) text += "\n\t" + format_mutation_text(mutation);
  return text;
}

}  // namespace tillerkv::cli
