#pragma once

#include <future>
#include <thread>
#include <utility>

namespace tillerkv {

// Runs `function` on a new thread that nobody joins. The thread waits until it is detached: pthread_detach of
// glibc 2.36 reads the thread's descriptor after it has allowed an exiting thread to unmap it.
template <typename Function>
void start_detached_thread(Function function) {
  // Its destruction makes the future ready.
  std::promise<void> detached;
  std::thread([future = detached.get_future(), function = std::move(function)]() mutable {
    future.wait();
    function();
  }).detach();
}

}  // namespace tillerkv
