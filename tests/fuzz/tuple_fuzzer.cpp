// A key that unpacks has one canonical form, which its JSON form reproduces.
#include "cli/support/tuple_json.h"
#include "common/logging.h"
#include "tillerkv/tuple.h"

using namespace tillerkv;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (const Result<std::string> parsed = cli::parse_tuple_json(input)) CHECK(tuple::unpack(*parsed).has_value());
  const Result<tuple::Tuple> elements = tuple::unpack(input);
  if (!elements) return 0;
  const std::string key = tuple::pack(*elements).value();
  CHECK_LE(key.size(), size);
  CHECK(cli::parse_tuple_json(cli::format_tuple_json(key).dump()).value() == key);
  return 0;
}
