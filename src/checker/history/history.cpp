#include "checker/history/history.h"

#include "checker/history/encoding.h"

namespace tillerkv::checker {

void OperationList::append_operation(const Operation& operation) {
  encode_integer(bytes, std::to_underlying(operation.kind));
  encode_string(bytes, operation.key);
  switch (operation.kind) {
    case OperationKind::get:
    case OperationKind::set:
      encode_integer(bytes, operation.value.has_value());
      if (operation.value) encode_string(bytes, *operation.value);
      break;
    case OperationKind::get_range:
      encode_string(bytes, operation.end);
      encode_integer(bytes, operation.limit);
      encode_integer(bytes, operation.is_reverse);
      encode_integer(bytes, operation.rows.size());
      for (const auto& [key, value] : operation.rows) {
        encode_string(bytes, key);
        encode_string(bytes, value);
      }
      break;
    case OperationKind::clear:
      break;
    case OperationKind::clear_range:
      encode_string(bytes, operation.end);
      break;
    case OperationKind::add:
    case OperationKind::set_max:
    case OperationKind::set_min:
      encode_integer(bytes, operation.delta);
      break;
    case OperationKind::set_versionstamped_key:
      encode_integer(bytes, operation.offset);
      encode_string(bytes, operation.value.value_or(""));
      break;
  }
}

std::vector<Operation> OperationList::parse_operations() const {
  constexpr std::size_t kTypicalOperationCount = 8;
  std::vector<Operation> operations;
  operations.reserve(kTypicalOperationCount);
  for (Decoder decoder(bytes); !decoder.is_at_end();) {
    Operation& operation = operations.emplace_back();
    operation.kind = decoder.decode_enumerator(OperationKind::set_min);
    operation.key = decoder.decode_string();
    switch (operation.kind) {
      case OperationKind::get:
      case OperationKind::set:
        if (decoder.decode_integer() != 0) operation.value = decoder.decode_string();
        break;
      case OperationKind::get_range:
        operation.end = decoder.decode_string();
        operation.limit = decoder.decode_integer();
        operation.is_reverse = decoder.decode_integer() != 0;
        for (std::uint64_t row_count = decoder.decode_integer(); row_count > 0; --row_count) {
          const std::string_view key = decoder.decode_string();
          operation.rows.emplace_back(key, decoder.decode_string());
        }
        break;
      case OperationKind::clear:
        break;
      case OperationKind::clear_range:
        operation.end = decoder.decode_string();
        break;
      case OperationKind::add:
      case OperationKind::set_max:
      case OperationKind::set_min:
        operation.delta = static_cast<std::int64_t>(decoder.decode_integer());
        break;
      case OperationKind::set_versionstamped_key:
        operation.offset = decoder.decode_integer();
        operation.value = decoder.decode_string();
        if (operation.offset + sizeof(std::uint64_t) > operation.key.size()) {
          throw std::runtime_error("the history holds a versionstamp outside its key");
        }
        break;
    }
  }
  return operations;
}

}  // namespace tillerkv::checker
