#include "bench/arcade/cpu_meter.h"

#include <ctime>
#include <optional>

namespace tillerkv::bench {
namespace {

std::optional<Duration> read_cpu_time(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (pid <= 0 || ::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

Result<CpuMeter> CpuMeter::start(const std::vector<int>& pids) {
  CpuMeter meter;
  for (const int pid : pids) {
    const std::optional<Duration> time = read_cpu_time(pid);
    if (!time) return make_error(ErrorCode::invalid_argument, "--server-pids: process {} does not exist", pid);
    meter.last_samples_[pid] = *time;
  }
  return meter;
}

Duration CpuMeter::sample_cpu_time() {
  for (auto& [pid, last_sample] : last_samples_) {
    if (const std::optional<Duration> time = read_cpu_time(pid); time > last_sample) {
      total_ += *time - last_sample;
      last_sample = *time;
    }
  }
  return total_;
}

}  // namespace tillerkv::bench
