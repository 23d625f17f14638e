// The C library's headers are not included, because their declarations differ in attributes and inline variants.
#include "tests/unit/row_faults/file_calls.h"

#include <dlfcn.h>
#include <linux/fcntl.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <mutex>
#include <thread>

extern "C" long read_link(const char* path, char* target, std::size_t size) asm("readlink");
extern "C" int get_directory_descriptor(void* directory) asm("dirfd");
extern "C" long get_directory_position(void* directory) asm("telldir");

namespace tillerkv {
namespace {

struct Faults {
  std::string directory;
  FaultSelector select_fault;
};

std::mutex faults_mutex;
std::atomic<Faults*> active_faults = nullptr;

std::string get_path(const char* path) { return path; }

std::string get_path(int descriptor) {
  std::array<char, 512> target{};
  read_link(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), target.data(), target.size() - 1);
  return target.data();
}

int run_selector(const FileCall& call) {
  const std::lock_guard lock(faults_mutex);
  const Faults* const faults = active_faults;
  return faults != nullptr && call.path.starts_with(faults->directory) ? faults->select_fault(call) : 0;
}

// Sets errno if the result is positive.
int select_fault(FileCall call, auto file) {
  if (active_faults == nullptr) return 0;
  call.path = get_path(file);
  int fault = run_selector(call);
  for (; fault == kBlockCall; fault = run_selector(call)) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  if (fault > 0) errno = fault;
  return fault;
}

template <typename Function>
Function* find_original(Function* /*replacement*/, const char* symbol) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, symbol));
}

}  // namespace

ScopedFileFaults::ScopedFileFaults(const std::string& directory, FaultSelector select_fault) {
  active_faults = new Faults{directory, std::move(select_fault)};
}

ScopedFileFaults::~ScopedFileFaults() {
  const std::lock_guard lock(faults_mutex);
  delete active_faults.exchange(nullptr);
}

// The standard library is a shared object, so it finds only exported symbols.
#pragma GCC visibility push(default)
// NOLINTBEGIN(misc-use-internal-linkage,bugprone-macro-parentheses)
// Defines `symbol`. It returns `failure` if the fault for `file` is an error, and otherwise calls the original.
#define REPLACE_FUNCTION(type, symbol, parameters, arguments, file, failure, ...)  \
  type replace_##symbol parameters asm(#symbol);                                   \
  type replace_##symbol parameters {                                               \
    static const auto original = find_original(replace_##symbol, #symbol);         \
    return select_fault({__VA_ARGS__}, file) > 0 ? (failure) : original arguments; \
  }

#define REPLACE_OPEN(symbol)                                                                            \
  REPLACE_FUNCTION(int, symbol, (const char* path, int flags, int mode), (path, flags, mode), path, -1, \
                   .function = "open", .is_creation = (flags & O_CREAT) != 0)

#define REPLACE_STAT(symbol, name) \
  REPLACE_FUNCTION(int, symbol, (const char* path, void* status), (path, status), path, -1, name)

#define REPLACE_SYNC(symbol, parameters)        \
  int replace_##symbol parameters asm(#symbol); \
  int replace_##symbol parameters { return select_fault({#symbol}, descriptor) > 0 ? -1 : 0; }

REPLACE_OPEN(open)
REPLACE_STAT(stat, "stat")
REPLACE_STAT(lstat, "lstat")
REPLACE_STAT(statvfs, "statvfs")
REPLACE_SYNC(fsync, (int descriptor))
REPLACE_SYNC(fdatasync, (int descriptor))
REPLACE_SYNC(sync_file_range, (int descriptor, long /*offset*/, long /*size*/, unsigned /*flags*/))
REPLACE_FUNCTION(int, openat, (int parent, const char* path, int flags, int mode), (parent, path, flags, mode), path,
                 -1, "openat")
REPLACE_FUNCTION(int, access, (const char* path, int mode), (path, mode), path, -1, "access")
REPLACE_FUNCTION(int, mkdir, (const char* path, unsigned mode), (path, mode), path, -1, .function = "mkdir",
                 .is_creation = true)
REPLACE_FUNCTION(int, link, (const char* source, const char* target), (source, target), target, -1, .function = "link",
                 .is_creation = true)
REPLACE_FUNCTION(int, rename, (const char* source, const char* target), (source, target), target, -1, "rename")
REPLACE_FUNCTION(int, unlink, (const char* path), (path), path, -1, "unlink")
REPLACE_FUNCTION(int, remove, (const char* path), (path), path, -1, "remove")
REPLACE_FUNCTION(int, unlinkat, (int parent, const char* path, int flags), (parent, path, flags), parent, -1,
                 "unlinkat")
REPLACE_FUNCTION(void*, opendir, (const char* path), (path), path, nullptr, "opendir")
REPLACE_FUNCTION(long, write, (int descriptor, const void* bytes, std::size_t size), (descriptor, bytes, size),
                 descriptor, -1, .function = "write", .size = size)
REPLACE_FUNCTION(long, pwrite, (int descriptor, const void* bytes, std::size_t size, long offset),
                 (descriptor, bytes, size, offset), descriptor, -1, .function = "pwrite",
                 .offset = static_cast<std::uint64_t>(offset), .size = size)
REPLACE_FUNCTION(std::size_t, fread_unlocked, (void* bytes, std::size_t size, std::size_t count, std::FILE* file),
                 (bytes, size, count, file), fileno(file), 0, .function = "fread", .size = size * count)

// One system call reads a small directory whole, and a second finds its end. Only those two can fail.
void* replace_readdir(void* directory) asm("readdir");
void* replace_readdir(void* directory) {
  static const auto original = find_original(replace_readdir, "readdir");
  const bool is_first = get_directory_position(directory) == 0;
  void* const entry = original(directory);
  const int saved_errno = errno;
  if ((is_first || entry == nullptr) && select_fault({"readdir"}, get_directory_descriptor(directory)) > 0) {
    return nullptr;
  }
  errno = saved_errno;
  return entry;
}

long replace_pread(int descriptor, void* bytes, std::size_t size, long offset) asm("pread");
long replace_pread(int descriptor, void* bytes, std::size_t size, long offset) {
  static const auto original = find_original(replace_pread, "pread");
  const int fault =
      select_fault({.function = "pread", .offset = static_cast<std::uint64_t>(offset), .size = size}, descriptor);
  if (fault > 0) return -1;
  const long read_bytes = original(descriptor, bytes, size, offset);
  if (fault == kInvertBit && read_bytes > 0) static_cast<char*>(bytes)[read_bytes / 2] ^= 1;
  return read_bytes;
}
// NOLINTEND(misc-use-internal-linkage,bugprone-macro-parentheses)
#pragma GCC visibility pop

}  // namespace tillerkv
