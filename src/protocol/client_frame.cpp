#include "protocol/client_frame.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <bitset>

#include "common/bytes.h"
#include "wire.pb.h"

namespace tillerkv {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;

constexpr std::size_t kMaxFieldCount = 16'384;
constexpr std::size_t kMaxUnknownFieldCount = 16;
constexpr std::size_t kMaxDeclaredFieldCount = 128;  // In the schema of one message.

struct FieldCounts {
  std::size_t total = 0;
  std::size_t unknown = 0;
};

// Returns the bytes of a length-delimited value, and nothing for a number.
std::string_view read_value(ByteReader& reader, std::uint32_t tag) {
  switch (WireFormatLite::GetTagWireType(tag)) {
    case WireFormatLite::WIRETYPE_LENGTH_DELIMITED:
      return reader.read_string();
    case WireFormatLite::WIRETYPE_VARINT:
      reader.read_varint();
      break;
    case WireFormatLite::WIRETYPE_FIXED64:
      reader.read_bytes(sizeof(std::uint64_t));
      break;
    case WireFormatLite::WIRETYPE_FIXED32:
      reader.read_bytes(sizeof(std::uint32_t));
      break;
    default:
      reader.invalidate();
  }
  return {};
}

// Returns null if the parser stores the field as an unknown one, as it does for another wire type.
const FieldDescriptor* find_field(const Descriptor& descriptor, std::uint32_t tag) {
  const FieldDescriptor* field = descriptor.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
  if (field == nullptr) return nullptr;
  const WireFormatLite::WireType type = WireFormatLite::GetTagWireType(tag);
  const bool is_packed = field->is_packable() && type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED;
  const auto field_type = static_cast<WireFormatLite::FieldType>(field->type());
  return is_packed || type == WireFormatLite::WireTypeForFieldType(field_type) ? field : nullptr;
}

// NOLINTNEXTLINE(misc-no-recursion): no message of the schema contains itself.
Result<void> count_fields(std::string_view bytes, const Descriptor& descriptor, FieldCounts& counts) {
  std::bitset<kMaxDeclaredFieldCount> present_fields;
  for (ByteReader reader(bytes); !reader.is_at_end();) {
    const auto tag = static_cast<std::uint32_t>(reader.read_varint());
    const std::string_view value = read_value(reader, tag);
    if (!reader.is_valid()) return make_error(ErrorCode::protocol_error, "{} is malformed", descriptor.name());
    const FieldDescriptor* field = find_field(descriptor, tag);
    counts.total += 1 + (field != nullptr && field->is_packable() ? value.size() : 0);
    counts.unknown += field == nullptr;
    if (counts.total > kMaxFieldCount || counts.unknown > kMaxUnknownFieldCount) {
      return make_error(ErrorCode::protocol_error, "frame has more than {} fields or {} unknown fields", kMaxFieldCount,
                        kMaxUnknownFieldCount);
    }
    if (field == nullptr) continue;
    if (present_fields.test(field->index())) {
      return make_error(ErrorCode::protocol_error, "singular field {} occurs twice", field->full_name());
    }
    present_fields.set(field->index(), !field->is_repeated());
    if (const Descriptor* nested = field->message_type()) RETURN_IF_ERROR(count_fields(value, *nested, counts));
  }
  return {};
}

}  // namespace

Result<void> validate_client_frame(std::string_view payload) {
  return validate_client_message(payload, *proto::Message::descriptor());
}

Result<void> validate_client_message(std::string_view bytes, const Descriptor& descriptor) {
  FieldCounts counts;
  return count_fields(bytes, descriptor, counts);
}

void append_other_fields(std::string& output, std::string_view message, std::span<const int> omitted_numbers) {
  // Consecutive fields are appended together.
  const char* begin = message.data();
  for (ByteReader reader(message); !reader.is_at_end();) {
    const char* field = reader.get_remaining().data();
    const auto tag = static_cast<std::uint32_t>(reader.read_varint());
    read_value(reader, tag);
    if (std::ranges::count(omitted_numbers, WireFormatLite::GetTagFieldNumber(tag)) == 0) continue;
    if (begin != field) output.append(begin, field - begin);
    begin = reader.get_remaining().data();
  }
  output += message.substr(begin - message.data());
}

}  // namespace tillerkv
