#pragma once

#include <memory>
#include <utility>

namespace tillerkv::detail {

// A T that may be a member of a braced aggregate inside a co_await expression. There g++ 12 constructs each member
// outside the aggregate, copies its bytes in, and destroys both at the end of the expression. Only the object that was
// constructed releases the value, and a move copies it.
template <typename T>
class OptionMember : public T {
 public:
  using T::T;
  OptionMember() = default;
  OptionMember(T value) : T(std::move(value)) {}  // NOLINT(google-explicit-constructor)
  OptionMember(const OptionMember& other) : T(other) {}
  OptionMember& operator=(const OptionMember& other) {
    if (this != &other) T::operator=(other);
    return *this;
  }
  ~OptionMember() {
    if (constructed_address_ != this) std::construct_at(static_cast<T*>(this));
  }

 private:
  const void* constructed_address_ = this;
};

}  // namespace tillerkv::detail
