// Before ferry_init and after ferry_finalize. Each test is a process of its own, without a launcher.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <utility>

#include "lib/api/for_python.h"
#include "support/expect.h"

namespace {

void expect_no_job() {
  ferry_segment segment = {1};
  char byte = 0;
  EXPECT_EQ(ferry_rank(), -1);
  EXPECT_EQ(ferry_size(), 0);
  EXPECT_EQ(ferry_node_of(0), -1);
  EXPECT_STATUS(ferry_put({segment, 0, 0}, &byte, 1, nullptr), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_alloc(8, nullptr, &segment), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_fence(), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_barrier(), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_finalize(), FERRY_ERR_STATE);
}

TEST(Lifetime, CallsOutsideAJobAreRefused) {
  expect_no_job();
  EXPECT_OK(ferry_init());
  EXPECT_EQ(ferry_size(), 1);
  ferry_segment left_to_finalize;
  EXPECT_OK(ferry_alloc(8, nullptr, &left_to_finalize));
  EXPECT_OK(ferry_finalize());
  expect_no_job();
}

TEST(Lifetime, AHandleOfAnEarlierJobNamesNothing) {
  struct Handles {
    ferry_segment segment, of_group;
    ferry_tasks pool;
  } old, fresh;
  const auto begin_job = [](Handles& handles) {
    const int me = 0;
    EXPECT_OK(ferry_init());
    EXPECT_OK(ferry_alloc(8, nullptr, &handles.segment));
    EXPECT_OK(ferry_alloc_group(&me, 1, 8, nullptr, &handles.of_group));
    EXPECT_OK(ferry_tasks_begin(0, nullptr, 0, &handles.pool));
  };
  begin_job(old);
  EXPECT_OK(ferry_tasks_end(old.pool));
  EXPECT_OK(ferry_finalize());
  begin_job(fresh);
  EXPECT_OK(ferry_tasks_unwatch(fresh.pool));
  std::int64_t word = 0;
  EXPECT_STATUS(ferry_put({old.segment, 0, 0}, &word, 8, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_put({old.of_group, 0, 0}, &word, 8, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_tasks_next(old.pool, &word), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_tasks_end(fresh.pool));
  EXPECT_OK(ferry_finalize());
}

TEST(Lifetime, ThreadsMayGoOnCallingWhileARankThatHasFailedLeaves) {
  ferry_fail();  // Outside a job it does nothing.
  for (int job = 0; job < 5; ++job) {
    ASSERT_OK(ferry_init());
    ferry_fail();
    EXPECT_STATUS(ferry_fence(), FERRY_ERR_EXPELLED);
    EXPECT_EQ(ferry_rank(), 0);
    std::atomic<int> calling = 0;
    const auto call = [&] {
      for (bool first = true; ferry_size() == 1; calling += std::exchange(first, false)) {
        EXPECT_NE(ferry_fence(), FERRY_OK);
        EXPECT_LE(ferry_node_of(0), 0);
        EXPECT_FALSE(ferry_rank_failed(0));
      }
    };
    const std::jthread threads[] = {std::jthread(call), std::jthread(call)};
    while (calling < 2) std::this_thread::yield();
    EXPECT_STATUS(ferry_finalize(), FERRY_ERR_EXPELLED);
    expect_no_job();
  }
}

TEST(Lifetime, ABufferOutlastsItsJob) {
  char* buffer;
  EXPECT_OK(ferry_init());
  ASSERT_EQ(ferry_buffer_alloc(8, reinterpret_cast<void**>(&buffer)), FERRY_OK);
  buffer[7] = 7;
  EXPECT_OK(ferry_finalize());
  EXPECT_EQ(buffer[7], 7);
  EXPECT_OK(ferry_buffer_free(buffer));
  EXPECT_STATUS(ferry_buffer_free(buffer), FERRY_ERR_STATE);
}

// Otherwise a child that runs its parent's exit handlers would finalize the parent's rank.
TEST(Lifetime, AForkedChildIsOutsideTheJob) {
  EXPECT_OK(ferry_init());
  const pid_t child = fork();
  if (child == 0) _exit(ferry_rank() == -1 && ferry_finalize() == FERRY_ERR_STATE ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  ASSERT_EQ(status, 0);
  EXPECT_OK(ferry_barrier());
  EXPECT_OK(ferry_finalize());
}

TEST(Lifetime, AForkedChildHasItsOwnBuffers) {
  EXPECT_OK(ferry_init());
  void *kept, *freed;
  int go[2];
  ASSERT_EQ(pipe(go), 0);
  for (void** buffer : {&kept, &freed}) {
    EXPECT_OK(ferry_buffer_alloc(8192, buffer));
    std::memset(*buffer, 1, 8192);
  }
  const auto last_of = [](void* buffer) { return static_cast<volatile char*>(buffer)[8191]; };
  const pid_t child = fork();
  if (child == 0) {
    char byte;
    const bool is_as_it_was = read(go[0], &byte, 1) == 1 && last_of(kept) == 1 && last_of(freed) == 1;
    std::memset(kept, 3, 8192);
    _exit(is_as_it_was && ferry_buffer_free(kept) == FERRY_OK ? 0 : 1);
  }
  std::memset(kept, 2, 8192);
  EXPECT_OK(ferry_buffer_free(freed));
  EXPECT_EQ(write(go[1], "", 1), 1);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(last_of(kept), 2);
  EXPECT_OK(ferry_buffer_free(kept));
  EXPECT_OK(ferry_finalize());
}

char* buffer_of_fork;

// Whether a child reads 1 in that buffer and can free it, and leaves the parent's alone.
bool child_has_a_copy() {
  const pid_t child = fork();
  if (child == 0) _exit(buffer_of_fork[0]++ == 1 && ferry_buffer_free(buffer_of_fork) == FERRY_OK ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  return status == 0 && buffer_of_fork[0] == 1;
}

void make_buffer_of_fork() {
  EXPECT_OK(ferry_buffer_alloc(4 << 20, reinterpret_cast<void**>(&buffer_of_fork)));
  buffer_of_fork[0] = 1;
}

TEST(Lifetime, AForkHandlerMayWaitForAThreadThatAllocatesABuffer) {
  static bool is_armed = false;
  pthread_atfork([] { is_armed ? std::thread(make_buffer_of_fork).join() : void(); }, nullptr, nullptr);
  EXPECT_OK(ferry_init());
  is_armed = true;
  EXPECT_TRUE(child_has_a_copy());
  is_armed = false;
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// The signal comes when ferry_buffer_alloc stores its result, which it does with its mutex held.
TEST(Lifetime, ASignalHandlerMayForkWhileABufferIsAllocated) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer starts a thread in each child, and reports that itself in a signal handler";
#endif
  static void* const page = mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  static std::atomic<bool> had_a_copy = false;
  EXPECT_OK(ferry_init());
  make_buffer_of_fork();
  const auto before = std::signal(SIGSEGV, [](int) {
    std::signal(SIGSEGV, SIG_DFL);
    had_a_copy = child_has_a_copy();
    mprotect(page, 4096, PROT_READ | PROT_WRITE);
  });
  EXPECT_OK(ferry_buffer_alloc(1, static_cast<void**>(page)));
  std::signal(SIGSEGV, before);
  EXPECT_TRUE(had_a_copy);
  EXPECT_OK(ferry_buffer_free(*static_cast<void**>(page)));
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// The copying of the buffer meets a closed page, and the signal is raised just then.
TEST(Lifetime, ASignalHandlerMayForkWhileItsThreadIsForking) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer starts a thread in each child, and reports that itself in a signal handler";
#endif
  static std::atomic<bool> had_a_copy = false;
  EXPECT_OK(ferry_init());
  make_buffer_of_fork();
  const auto on_signal = std::signal(SIGUSR1, [](int) { had_a_copy = child_has_a_copy(); });
  const auto on_fault = std::signal(SIGSEGV, [](int) {
    std::signal(SIGSEGV, SIG_DFL);
    mprotect(buffer_of_fork, 4096, PROT_READ | PROT_WRITE);
    raise(SIGUSR1);
  });
  mprotect(buffer_of_fork, 4096, PROT_NONE);
  EXPECT_TRUE(child_has_a_copy());
  std::signal(SIGSEGV, on_fault);
  std::signal(SIGUSR1, on_signal);
  EXPECT_TRUE(had_a_copy);
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// A collector stops threads with a signal, and may hold a lock of malloc's, which the fork takes, until they answer.
// This handler is older than ferry's, so it runs where the fork would wait for that lock.
std::atomic<bool> signal_was_blocked_in_fork = false, fails_if_child_sees_buffer = false;
void watch_forks(int, char**, char**) {
  const auto look = [] {
    sigset_t mask;
    pthread_sigmask(SIG_SETMASK, nullptr, &mask);
    signal_was_blocked_in_fork = sigismember(&mask, SIGUSR2) == 1;
  };
  const auto look_in_child = [] {
    unsigned char page;
    if (fails_if_child_sees_buffer && mincore(buffer_of_fork, 1, &page) == 0) _exit(1);
  };
  pthread_atfork(look, nullptr, look_in_child);
}
[[gnu::used, gnu::section(".preinit_array")]] const auto kBeforeLibraries = watch_forks;

TEST(Lifetime, AThreadAnswersSignalsWhileItsForkWaits) {
  EXPECT_OK(ferry_init());
  make_buffer_of_fork();
  signal_was_blocked_in_fork = true;
  EXPECT_TRUE(child_has_a_copy());
  EXPECT_FALSE(signal_was_blocked_in_fork);
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// It may handle a signal before ferry has put its copies in place. The older handler runs then too.
TEST(Lifetime, AChildNeverHasItsParentsBuffers) {
  EXPECT_OK(ferry_init());
  make_buffer_of_fork();
  fails_if_child_sees_buffer = true;
  EXPECT_TRUE(child_has_a_copy());
  fails_if_child_sees_buffer = false;
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// The first child is made without the handlers, so it has no buffers at all.
TEST(Lifetime, AChildWithoutCopiesMayFork) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "the sanitizers must see every fork";
#endif
  const auto succeeds = [](pid_t child) {
    int status = -1;
    return waitpid(child, &status, 0) == child && status == 0;
  };
  EXPECT_OK(ferry_init());
  make_buffer_of_fork();
  const pid_t child = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
  if (child == 0) {
    const pid_t grandchild = fork();
    _exit(grandchild == 0 || succeeds(grandchild) ? 0 : 1);
  }
  EXPECT_TRUE(succeeds(child));
  EXPECT_OK(ferry_buffer_free(buffer_of_fork));
  EXPECT_OK(ferry_finalize());
}

// Otherwise one of ferry's descriptors takes the free number, and the program prints into the node's memory.
TEST(Lifetime, AProgramMayPrintToAStreamThatWasClosed) {
  for (const int closed : {STDOUT_FILENO, STDERR_FILENO}) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      close(closed);
      if (ferry_init() != FERRY_OK) _exit(1);
      for (int line = 0; line < 20'000; ++line) dprintf(closed, "line %d of a program with much to say\n", line);
      _exit(ferry_barrier() != FERRY_OK || ferry_finalize() != FERRY_OK);
    }
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
}

TEST(Lifetime, AMistypedSettingIsNamed) {
  struct Mistake {
    const char *name, *value, *advice;
  };
  for (const auto [name, value, advice] : {Mistake{"FERRY_TIMEOT", "5s", "FERRY_TIMEOUT"},
                                           {"FERRY_TIMEOUT", "5", "500ms"},
                                           {"FERRY_STAGING", "8MB", "64MiB"},
                                           {"FERRY_LANES", "99", "0..16"}}) {
    setenv(name, value, 1);
    EXPECT_STATUS(ferry_init(), FERRY_ERR_ARGUMENT);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, name, ferry_last_error());
    EXPECT_PRED_FORMAT2(testing::IsSubstring, advice, ferry_last_error());
    unsetenv(name);
  }
  EXPECT_OK(ferry_init());
  EXPECT_OK(ferry_finalize());
}

TEST(Lifetime, AnotherLauncherCanStartAJob) {
  EXPECT_STATUS(ferry_init_with(nullptr), FERRY_ERR_ARGUMENT);
  const ferry_bootstrap alone = {
      .size = sizeof alone,
      .rank = 0,
      .ranks = 1,
      .allgather = [](void*, const void* mine, void* all, size_t bytes) { return std::memcpy(all, mine, bytes), 0; },
      .broadcast = [](void*, void*, size_t, int) { return 0; }};
  EXPECT_OK(ferry_init_with(&alone));
  EXPECT_OK(ferry_barrier());
  EXPECT_OK(ferry_finalize());
}

TEST(Lifetime, StatusesHaveNames) {
  EXPECT_STREQ(ferry_status_name(FERRY_OK), "FERRY_OK");
  EXPECT_STREQ(ferry_status_name(FERRY_ERR_TIMEOUT), "FERRY_ERR_TIMEOUT");
  EXPECT_STREQ(ferry_status_name(FERRY_ERR_EXPELLED), "FERRY_ERR_EXPELLED");
}

}  // namespace
