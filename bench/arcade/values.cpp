#include "bench/arcade/values.h"

#include <array>
#include <span>

#include "common/logging.h"

namespace tillerkv::bench {
namespace {

constexpr auto kWords = std::to_array<std::string_view>(
    {"sword",  "shield", "potion",  "helmet", "dragon", "forest", "castle", "arrow",  "silver", "golden", "ancient",
     "cursed", "frozen", "burning", "shadow", "royal",  "goblin", "wizard", "knight", "archer", "cavern", "harbor",
     "desert", "temple", "amulet",  "scroll", "ring",   "boots",  "cloak",  "dagger", "hammer", "crystal"});

// The value is an integer in [minimum, maximum], or a word if `maximum` is 0.
struct Field {
  std::string_view prefix;
  std::uint32_t minimum = 0;
  std::uint32_t maximum = 0;
};

constexpr std::uint32_t kFirstTime = 1'790'000'000;
constexpr std::uint32_t kLastTime = 1'800'000'000;

constexpr std::array<std::array<Field, 8>, 3> kSchemas = {{
    {{{R"("item_id":)", 0, 9'999'999},
      {R"("template":)"},
      {R"("material":)"},
      {R"("level":)", 1, 60},
      {R"("durability":)", 0, 100},
      {R"("attack_bonus":)", 0, 20},
      {R"("socket_count":)", 0, 3},
      {R"("acquired_at":)", kFirstTime, kLastTime}}},
    {{{R"("quest_id":)", 0, 499},
      {R"("quest_giver":)"},
      {R"("objective_target":)"},
      {R"("objective_progress":)", 0, 9},
      {R"("objective_required":)", 10, 10},
      {R"("reward_gold":)", 0, 999},
      {R"("attempt_count":)", 1, 2},
      {R"("updated_at":)", kFirstTime, kLastTime}}},
    {{{R"("match_id":)", 0, 999'999'999},
      {R"("map":)"},
      {R"("team_size":)", 4, 5},
      {R"("kills":)", 0, 19},
      {R"("deaths":)", 0, 9},
      {R"("rating_change":)", 0, 30},
      {R"("duration_seconds":)", 0, 1799},
      {R"("ended_at":)", kFirstTime, kLastTime}}},
}};

// The last record ends with a field "tag", whose length makes up the requested size.
constexpr std::string_view kTagPrefix = R"("tag":")";
constexpr std::string_view kDocumentEnd = R"("}])";

void append_field(std::string& output, const Field& field, Random& random) {
  output += field.prefix;
  if (field.maximum == 0) {
    output += '"';
    output += kWords[random.draw_bits() % kWords.size()];
    output += '"';
  } else {
    const fmt::format_int number(random.draw_integer(field.minimum, field.maximum));
    output.append(number.data(), number.size());
  }
}

// Appends fields, each followed by its separator, while `output` stays within `max_size`.
void append_records(std::string& output, std::size_t max_size, Random& random) {
  while (true) {
    const auto& schema = kSchemas[random.draw_bits() % kSchemas.size()];
    for (const Field& field : schema) {
      const std::size_t previous_size = output.size();
      append_field(output, field, random);
      output += &field == &schema.back() ? "},{" : ",";
      if (output.size() > max_size) return output.resize(previous_size);
    }
  }
}

void append_json(std::string& output, std::size_t byte_count, Random& random) {
  CHECK_LE(kMinJsonBytes, byte_count);
  const std::size_t tag_end = output.size() + byte_count - kDocumentEnd.size();
  output += "[{";
  append_records(output, tag_end - kTagPrefix.size(), random);
  output += kTagPrefix;
  while (output.size() < tag_end) output += kWords[random.draw_bits() % kWords.size()];
  output.resize(tag_end);
  output += kDocumentEnd;
}

}  // namespace

void append_value(std::string& output, ValueKind kind, std::size_t byte_count, Random& random) {
  kind == ValueKind::json ? append_json(output, byte_count, random) : random.append_bytes(output, byte_count);
}

}  // namespace tillerkv::bench
