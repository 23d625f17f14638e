#include "tuples.h"

#include <algorithm>
#include <cmath>
#include <memory>

#include "values.h"

namespace tillerkv::nodejs {
namespace {

template <typename T>
T unwrap_result(Napi::Env env, Result<T> result) {
  if (!result) throw convert_error(env, result.error());
  return std::move(*result);
}

bool is_integer(double number) { return std::isfinite(number) && std::trunc(number) == number; }

tuple::Element parse_number(Napi::Number value) {
  const double number = value.DoubleValue();
  if (!is_integer(number)) return number;
  if (std::abs(number) <= kMaxSafeInteger) return static_cast<std::int64_t>(number);
  throw Napi::TypeError::New(
      value.Env(), fmt::format("the tuple element {} is not a safe integer: use a bigint or a tuple.Double", number));
}

tuple::BigInteger parse_big_integer(Napi::BigInt value) {
  std::size_t word_count = value.WordCount();
  std::vector<std::uint64_t> words(word_count + 1);
  int sign_bit = 0;
  value.ToWords(&sign_bit, &word_count, words.data());
  const std::string_view bytes(reinterpret_cast<const char*>(words.data()), word_count * sizeof(std::uint64_t));
  return {sign_bit != 0, {bytes.rbegin(), bytes.rend()}};
}

template <typename Array>
Array parse_array(Napi::Object object, std::string_view name) {
  const std::string bytes = parse_bytes(object.Get("bytes"), name);
  Array array;
  if (bytes.size() != array.size()) {
    throw convert_error(object.Env(), format_error(ErrorCode::invalid_argument, "{} has {} bytes instead of {}", name,
                                                   bytes.size(), array.size()));
  }
  std::ranges::copy(bytes, array.begin());
  return array;
}

class TupleConverter {
 public:
  explicit TupleConverter(const Napi::CallbackInfo& arguments)
      : env_(arguments.Env()),
        single_float_class_(Napi::Persistent(arguments[0].As<Napi::Function>())),
        double_class_(Napi::Persistent(arguments[1].As<Napi::Function>())),
        uuid_class_(Napi::Persistent(arguments[2].As<Napi::Function>())),
        versionstamp_class_(Napi::Persistent(arguments[3].As<Napi::Function>())) {}

  tuple::Tuple parse_tuple(Napi::Value value, std::size_t depth = 0) const {
    if (!value.IsArray()) throw Napi::TypeError::New(env_, "elements must be an array");
    if (depth > tuple::kMaxNestingDepth) throw convert_error(env_, tuple::make_depth_error());
    const auto array = value.As<Napi::Array>();
    tuple::Tuple elements;
    for (std::uint32_t index = 0, size = array.Length(); index < size; ++index) {
      elements.push_back(parse_element(array.Get(index), depth));
    }
    return elements;
  }

  Napi::Value operator()(std::monostate /*null*/) const { return env_.Null(); }
  Napi::Value operator()(const tuple::Bytes& bytes) const { return convert_value(env_, bytes.value); }
  Napi::Value operator()(const std::string& text) const { return Napi::String::New(env_, text); }
  Napi::Value operator()(const tuple::Tuple& elements) const {
    Napi::Array array = Napi::Array::New(env_, elements.size());
    for (std::uint32_t index = 0; index < elements.size(); ++index) {
      array.Set(index, std::visit(*this, elements[index].get_value()));
    }
    return array;
  }
  Napi::Value operator()(std::int64_t integer) const {
    const auto number = static_cast<double>(integer);
    if (std::abs(number) > kMaxSafeInteger) return Napi::BigInt::New(env_, integer);
    return Napi::Number::New(env_, number);
  }
  Napi::Value operator()(const tuple::BigInteger& integer) const {
    std::vector<std::uint64_t> words((integer.magnitude.size() + 7) / 8);
    std::ranges::reverse_copy(integer.magnitude, reinterpret_cast<char*>(words.data()));
    return Napi::BigInt::New(env_, integer.is_negative ? 1 : 0, words.size(), words.data());
  }
  Napi::Value operator()(float number) const { return single_float_class_.New({Napi::Number::New(env_, number)}); }
  Napi::Value operator()(double number) const {
    const Napi::Value value = Napi::Number::New(env_, number);
    return is_integer(number) ? double_class_.New({value}) : value;
  }
  Napi::Value operator()(bool flag) const { return Napi::Boolean::New(env_, flag); }
  template <std::size_t kSize>
  Napi::Value operator()(const std::array<std::uint8_t, kSize>& bytes) const {
    return (kSize == sizeof(tuple::Uuid) ? uuid_class_ : versionstamp_class_)
        .New({Napi::Buffer<std::uint8_t>::Copy(env_, bytes.data(), kSize)});
  }

 private:
  tuple::Element parse_element(Napi::Value value, std::size_t depth) const {
    const napi_valuetype type = value.Type();
    if (type == napi_string) return parse_bytes(value, "a tuple element");
    if (type == napi_number) return parse_number(value.As<Napi::Number>());
    if (type == napi_bigint) return parse_big_integer(value.As<Napi::BigInt>());
    if (type == napi_boolean) return value.As<Napi::Boolean>().Value();
    if (type == napi_null) return {};
    if (value.IsTypedArray()) return tuple::Bytes{parse_bytes(value, "a tuple element")};
    if (value.IsArray()) return parse_tuple(value, depth + 1);
    if (type == napi_object) {
      const auto object = value.As<Napi::Object>();
      if (object.InstanceOf(uuid_class_.Value())) return parse_array<tuple::Uuid>(object, "a Uuid");
      if (object.InstanceOf(versionstamp_class_.Value()))
        return parse_array<tuple::Versionstamp>(object, "a Versionstamp");
      if (object.InstanceOf(double_class_.Value())) return object.Get("value").As<Napi::Number>().DoubleValue();
      if (object.InstanceOf(single_float_class_.Value())) return object.Get("value").As<Napi::Number>().FloatValue();
    }
    throw Napi::TypeError::New(env_,
                               "a tuple element must be null, a Uint8Array, a string, an array, a number, a bigint, a "
                               "boolean, or an instance of a class of tillerkv.tuple");
  }

  Napi::Env env_;
  Napi::FunctionReference single_float_class_;
  Napi::FunctionReference double_class_;
  Napi::FunctionReference uuid_class_;
  Napi::FunctionReference versionstamp_class_;
};

}  // namespace

Napi::Value create_tuple_functions(const Napi::CallbackInfo& arguments) {
  const auto converter = std::make_shared<TupleConverter>(arguments);
  Napi::Object functions = Napi::Object::New(arguments.Env());
  const auto add_function = [&](const char* name, const auto& function) {
    const auto call_function = [function](const Napi::CallbackInfo& call) { return function(call.Env(), call[0]); };
    functions.Set(name, Napi::Function::New(arguments.Env(), call_function, name));
  };
  add_function("pack", [converter](Napi::Env env, Napi::Value elements) {
    return convert_value(env, unwrap_result(env, tuple::pack(converter->parse_tuple(elements))));
  });
  add_function("unpack", [converter](Napi::Env env, Napi::Value key) {
    return (*converter)(unwrap_result(env, tuple::unpack(parse_bytes(key, "key"))));
  });
  add_function("getPrefixRange", [converter](Napi::Env env, Napi::Value prefix) {
    const auto [begin, end] = unwrap_result(env, tuple::get_prefix_range(converter->parse_tuple(prefix)));
    return convert_value(env, std::vector<std::string>{begin, end});
  });
  return functions;
}

}  // namespace tillerkv::nodejs
