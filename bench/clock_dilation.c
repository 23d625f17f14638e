// A preloaded library for bench/packets.py. The clocks of a process run DILATION times slower, from the origins
// MONOTONIC_ORIGIN and REALTIME_ORIGIN on, which are in nanoseconds. The compiler's command line defines all three.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

static const long long kSecond = 1000000000;

static __typeof__(clock_gettime)* real_clock_gettime;
static __typeof__(pthread_cond_clockwait)* real_cond_clockwait;

__attribute__((constructor)) static void resolve_functions(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_cond_clockwait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
}

// Multiplies the distance of `time` from `origin`. A time before the origin, or centuries after it, is unchanged.
static struct timespec scale_time(struct timespec time, long long origin, int numerator, int denominator) {
  const __int128 distance = (__int128)time.tv_sec * kSecond + time.tv_nsec - origin;
  const __int128 result = origin + distance * numerator / denominator;
  if (distance <= 0 || result > LLONG_MAX) return time;
  return (struct timespec){(time_t)(result / kSecond), (long)(result % kSecond)};
}

static long long get_origin(clockid_t clock) { return clock == CLOCK_REALTIME ? REALTIME_ORIGIN : MONOTONIC_ORIGIN; }

static int scale_timeout(int ms) { return ms > 0 && ms < INT_MAX / DILATION ? ms * DILATION : ms; }

// The allocator calls it before resolve_functions.
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result =
      real_clock_gettime ? real_clock_gettime(clock, time) : (int)syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
    *time = scale_time(*time, get_origin(clock), 1, DILATION);
  }
  return result;
}

// The program's timers use CLOCK_MONOTONIC.
int timerfd_settime(int timer, int flags, const struct itimerspec* setting, struct itimerspec* previous) {
  const long long origin = flags & TFD_TIMER_ABSTIME ? MONOTONIC_ORIGIN : 0;
  const struct itimerspec scaled = {scale_time(setting->it_interval, 0, DILATION, 1),
                                    scale_time(setting->it_value, origin, DILATION, 1)};
  return (int)syscall(SYS_timerfd_settime, timer, flags, &scaled, previous);
}

int epoll_wait(int epoll, struct epoll_event* events, int count, int ms) {
  return epoll_pwait(epoll, events, count, scale_timeout(ms), NULL);
}

int poll(struct pollfd* entries, nfds_t count, int ms) {
  const struct timespec timeout = scale_time((struct timespec){ms / 1000, ms % 1000 * 1000000L}, 0, DILATION, 1);
  return ppoll(entries, count, ms < 0 ? NULL : &timeout, NULL);
}

int nanosleep(const struct timespec* duration, struct timespec* remainder) {
  struct timespec scaled = scale_time(*duration, 0, DILATION, 1);
  const int result = (int)syscall(SYS_nanosleep, &scaled, &scaled);
  if (result != 0 && remainder) *remainder = scale_time(scaled, 0, 1, DILATION);
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const struct timespec scaled = scale_time(*deadline, get_origin(clock), DILATION, 1);
  return real_cond_clockwait(condition, mutex, clock, &scaled);
}
