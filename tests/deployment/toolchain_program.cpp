// Usage: toolchain_program ADDRESSES. Exits with 0 if every call has the expected result.
#include <tillerkv/tillerkv.h>

#include <cstdlib>

#ifdef REPLACE_ALLOCATOR
// The offset makes these blocks incompatible with those of malloc.
constexpr std::size_t kHeaderBytes = 64;
void* operator new(std::size_t size) { return static_cast<char*>(std::malloc(size + kHeaderBytes)) + kHeaderBytes; }
void operator delete(void* block) noexcept {
  if (block != nullptr) std::free(static_cast<char*>(block) - kHeaderBytes);
}
void operator delete(void* block, std::size_t /*size*/) noexcept { operator delete(block); }
#endif

namespace {

tillerkv::Future<bool> pass_braced_options(tillerkv::Database database) {
  const std::vector<tillerkv::CacheRange> ranges{{"alice/", "alice0"}};
  std::stop_source source;
  source.request_stop();
  const auto session = co_await database.open_session("alice", {.cache_ranges = ranges});
  const auto snapshot = co_await database.snapshot();
  const auto fence = co_await session.value().wait_until_fenced({.stop_token = source.get_token()});
  const auto key_change = co_await snapshot.value().watch("alice/gold", {.stop_token = source.get_token()});
  const auto range_change =
      co_await snapshot.value().watch_range("alice/", "alice0", {.stop_token = source.get_token()});
  const auto is_cancelled = [](const auto& result) {
    return !result && result.error().code == tillerkv::ErrorCode::cancelled;
  };
  co_return session->begin_run().is_queued() && is_cancelled(fence) && is_cancelled(key_change) &&
      is_cancelled(range_change);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const tillerkv::Result<tillerkv::Database> database = tillerkv::connect(arguments[1]);
  const auto write_gold = [](tillerkv::Transaction& transaction) -> tillerkv::Future<void> {
    co_return transaction.set("alice/gold", "1");
  };
  return database && database->run(write_gold).wait() && pass_braced_options(*database).wait().value_or(false) ? 0 : 1;
}
