// An LD_PRELOAD library that fails or stalls the file operations of one server, and steps its wall clock.
//
// A file named COMPONENT-FAULT in $TILLERKV_FAULT_DIRECTORY enables a fault for as long as it exists. With the suffix
// "-once", the first affected call removes it. COMPONENT is "log" or "rows", a directory in the data directory.
//   sync-error   fsync and fdatasync fail with EIO.
//   sync-stall   They block.
//   write-error  write and pwrite store the first half of the blocks, then fail with EIO.
// The target of the symbolic link "clock-offset" is added to the wall clock, in seconds. libfaketime cannot do this:
// its initialization allocates, and jemalloc's initialization reads the clock.
//
// With the file "long-sleep-skip", a sleep of 0.5 s or more, such as that of a command's rate limit, is a barrier: it
// lasts exactly as long as "long-sleep-stall" exists, and creates "long-sleep-stalled" if it has to wait.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr long kMinBarrierNanoseconds = 500'000'000;
constexpr useconds_t kStallPollMicroseconds = 10'000;

bool is_in_component(int descriptor, const std::string& component) {
  std::array<char, 4096> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return readlink(link.c_str(), path.data(), path.size() - 1) > 0 &&
         (std::string(path.data()) + "/").contains("/" + component + "/");
}

bool has_fault(int descriptor, const char* fault) {
  static const char* const directory = std::getenv("TILLERKV_FAULT_DIRECTORY");
  for (const std::string component : {"log", "rows"}) {
    const std::string path = std::string(directory) + "/" + component + "-" + fault;
    const std::string once_path = path + "-once";
    if (access(path.c_str(), F_OK) == 0 && is_in_component(descriptor, component)) return true;
    if (access(once_path.c_str(), F_OK) == 0 && is_in_component(descriptor, component) &&
        unlink(once_path.c_str()) == 0) {
      return true;
    }
  }
  return false;
}

long read_clock_offset() {
  std::array<char, 4096> path{};
  std::array<char, 32> offset{};
  std::snprintf(path.data(), path.size(), "%s/clock-offset", std::getenv("TILLERKV_FAULT_DIRECTORY"));
  return readlink(path.data(), offset.data(), offset.size() - 1) > 0 ? std::atol(offset.data()) : 0;
}

int fail_call() {
  errno = EIO;
  return -1;
}

int sync_file(long call_number, int descriptor) {
  while (has_fault(descriptor, "sync-stall")) usleep(kStallPollMicroseconds);
  return has_fault(descriptor, "sync-error") ? fail_call() : static_cast<int>(syscall(call_number, descriptor));
}

ssize_t write_file(long call_number, int descriptor, const void* bytes, size_t size, off_t offset) {
  if (!has_fault(descriptor, "write-error")) return syscall(call_number, descriptor, bytes, size, offset);
  syscall(call_number, descriptor, bytes, size / 2 / kBlockBytes * kBlockBytes, offset);
  return fail_call();
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += read_clock_offset();
  return result;
}

int gettimeofday(timeval* time, void* zone) noexcept {
  const int result = static_cast<int>(syscall(SYS_gettimeofday, time, zone));
  time->tv_sec += read_clock_offset();
  return result;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

int nanosleep(const timespec* duration, timespec* remaining) {
  const std::string prefix = std::string(std::getenv("TILLERKV_FAULT_DIRECTORY")) + "/long-sleep-";
  const bool is_long = duration->tv_sec > 0 || duration->tv_nsec >= kMinBarrierNanoseconds;
  if (!is_long || access((prefix + "skip").c_str(), F_OK) != 0) {
    return static_cast<int>(syscall(SYS_nanosleep, duration, remaining));
  }
  while (access((prefix + "stall").c_str(), F_OK) == 0) {
    close(creat((prefix + "stalled").c_str(), S_IRUSR | S_IWUSR));
    usleep(kStallPollMicroseconds);
  }
  return 0;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return write_file(SYS_write, descriptor, bytes, size, 0);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return write_file(SYS_pwrite64, descriptor, bytes, size, offset);
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off_t offset) {
  return pwrite(descriptor, bytes, size, offset);
}
}
