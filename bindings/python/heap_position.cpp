#include "heap_position.h"

#include <bit>

namespace tillerkv::python {
namespace {

static_assert(PY_MAJOR_VERSION == 3 && PY_MINOR_VERSION == 11, "compare ListNode with PyGC_Head of this version");

// PyGC_Head of internal/pycore_gc.h, which precedes each tracked object. Each generation is a circular list.
struct ListNode {
  ListNode* next;
  std::uintptr_t previous_and_flags;
};

// The sentinel node of each generation lies in this prefix of PyInterpreterState, which contains no object.
constexpr std::uintptr_t kInterpreterPrefixBytes = 65536;

}  // namespace

void HeapPosition::visit_objects(const std::function<void(PyObject*)>& visitor) const {
  const auto is_sentinel = [interpreter = std::bit_cast<std::uintptr_t>(PyInterpreterState_Get())](ListNode* node) {
    return std::bit_cast<std::uintptr_t>(node) - interpreter < kInterpreterPrefixBytes;
  };
  ListNode* node = reinterpret_cast<ListNode*>(anchor_.ptr()) - 1;
  for (; !is_sentinel(node); node = node->next) visitor(reinterpret_cast<PyObject*>(node + 1));
}

}  // namespace tillerkv::python
