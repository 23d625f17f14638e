#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <string>

namespace tillerkv {

// Fills an empty repeated field with strings that it does not own, so that a message is serialized without a copy of
// them. The message must outlive this object and have no arena, and nothing else may modify the field meanwhile.
class BorrowedStrings {
 public:
  explicit BorrowedStrings(google::protobuf::RepeatedPtrField<std::string>& field) : field_(field) {}
  BorrowedStrings(const BorrowedStrings&) = delete;
  BorrowedStrings& operator=(const BorrowedStrings&) = delete;
  ~BorrowedStrings() {
    while (!field_.empty()) field_.UnsafeArenaReleaseLast();
  }

  // `bytes` must stay valid until the message has been serialized.
  void add_string(const std::string& bytes) { field_.UnsafeArenaAddAllocated(const_cast<std::string*>(&bytes)); }

 private:
  google::protobuf::RepeatedPtrField<std::string>& field_;
};

}  // namespace tillerkv
