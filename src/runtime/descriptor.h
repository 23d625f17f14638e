#pragma once

#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace tillerkv {

// Owns a file descriptor, or none.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release_number()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) ::close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  int get_number() const { return number_; }
  int release_number() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// A full disk, exhausted inodes, a quota and a limit on the file size.
inline constexpr std::array kOutOfSpaceErrorNumbers = {ENOSPC, EDQUOT, EFBIG};

inline std::string describe_errno(int error_number = errno) { return std::system_category().message(error_number); }

// Repeats `system_call` while a signal interrupts it.
template <typename SystemCall>
auto retry_interrupted(SystemCall system_call) {
  auto result = system_call();
  while (result < 0 && errno == EINTR) result = system_call();
  return result;
}

}  // namespace tillerkv
