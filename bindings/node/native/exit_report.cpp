// Counts the pending calls of all threads. A worker thread that is stopped from outside runs no `exit` listener.
#include <atomic>
#include <cstdio>

#include "handles.h"

namespace tillerkv::nodejs {

void add_exit_functions(Napi::Env env, Exports& exports) {
  static std::atomic<int> process_call_count = 0;
  const auto thread_call_count = std::make_shared<int>(0);
  exports.add_function("addPendingCalls", [thread_call_count](Arguments arguments) {
    const int count = arguments[0].As<Napi::Number>();
    *thread_call_count += count;
    return Napi::Number::New(arguments.Env(), process_call_count += count);
  });
  env.AddCleanupHook([thread_call_count] {
    if (*thread_call_count == 0) return;
    process_call_count -= *thread_call_count;
    std::fprintf(stderr, "tillerkv: the end of a worker thread left %d calls unfinished; await db.close() first\n",
                 *thread_call_count);
  });
}

}  // namespace tillerkv::nodejs
