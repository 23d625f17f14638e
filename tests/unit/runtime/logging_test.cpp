#include "common/logging.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <regex>

#include "runtime/descriptor.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;

// Far more than the pipe and the queue hold.
constexpr int kLineCount = 20'000;

// A child process whose standard error is a pipe that nobody reads until the child has logged kLineCount lines.
class LoggingTest : public testing::Test {
 protected:
  // Returns the wait status of the child, after it has stopped itself or ended.
  int run_child(void (*finish_child)()) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::pipe(descriptors.data()), 0);
    read_end = Descriptor(descriptors[0]);
    const Descriptor write_end(descriptors[1]);
    child_pid = ::fork();
    if (child_pid == 0) {
      ::dup2(write_end.get_number(), STDERR_FILENO);
      set_log_level(LogLevel::info);
      for (int index = 0; index < kLineCount; ++index) LOG_INFO("line {:0100}", index);
      finish_child();
      std::_Exit(0);
    }
    int status = 0;
    EXPECT_EQ(::waitpid(child_pid, &status, WUNTRACED), child_pid);
    return status;
  }

  std::string read_output() const {
    std::string output;
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = ::read(read_end.get_number(), buffer.data(), buffer.size())) > 0;) {
      output.append(buffer.data(), size);
    }
    return output;
  }

  // Returns the count of the lines that were printed, plus that of the lines that were reported as dropped.
  static int count_lines(const std::string& output) {
    const std::regex pattern("info line |warning dropped ([0-9]+) log lines");
    int line_count = 0;
    for (std::sregex_iterator match(output.begin(), output.end(), pattern); match != std::sregex_iterator(); ++match) {
      line_count += (*match)[1].matched ? std::stoi((*match)[1]) : 1;
    }
    return line_count;
  }

  Descriptor read_end;
  pid_t child_pid = 0;
};

TEST_F(LoggingTest, FullPipeDoesNotBlockAndEveryLineIsPrintedOrCounted) {
  ASSERT_TRUE(WIFSTOPPED(run_child([] {
    std::raise(SIGSTOP);
    flush_log();
  })));
  ::kill(child_pid, SIGCONT);
  const std::string output = read_output();
  EXPECT_EQ(::waitpid(child_pid, nullptr, 0), child_pid);
  EXPECT_THAT(output, HasSubstr("dropped"));
  EXPECT_EQ(count_lines(output), kLineCount);
}

TEST_F(LoggingTest, FailedCheckAbortsAndIsPrintedDespiteFullPipe) {
  const int status = run_child([] { CHECK_EQ(kLineCount, 0); });
  ASSERT_TRUE(WIFSIGNALED(status));
  EXPECT_EQ(WTERMSIG(status), SIGABRT);
  const std::string output = read_output();
  EXPECT_THAT(output, testing::EndsWith("check failed: kLineCount == 0 (20000 vs 0)\n"));
  EXPECT_EQ(count_lines(output), kLineCount);
}

}  // namespace
}  // namespace tillerkv
