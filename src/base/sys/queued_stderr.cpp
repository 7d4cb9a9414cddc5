#include "base/sys/queued_stderr.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/data/bytes.h"

namespace ferry {
namespace {

constexpr Duration kWaitAtExit = 1s;

using Line = std::array<char, PIPE_BUF>;  // A pipe mixes no other writer's bytes into so many.

// What cannot be written is given up, as by any print. Another process may have made the stream non-blocking.
void write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(STDERR_FILENO, text.data(), text.size());
    pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT};
    if (count > 0)
      text.remove_prefix(count);
    else if (count < 0 && errno == EAGAIN)
      poll(&stream, 1, -1);
    else if (count == 0 || errno != EINTR)
      return;
  }
}

// It takes nothing from the heap, so it can also tell of a lack of memory.
class LineQueue {
 public:
  void push(std::string_view text) {
    const std::lock_guard lock(mutex_);
    for (const char letter : text) {
      if (end_ - begin_ == ring_.size()) {
        while (begin_ != end_ && pop() != '\n') continue;
        ++dropped_;
      }
      ring_[end_++ % ring_.size()] = letter;
    }
    is_written_ = begin_ == end_ && is_written_;
    has_text_.notify_one();
  }

  // The lock is never held during a write.
  [[noreturn]] void write_for_ever() {
    for (Line line;;) write_out(take(line));
  }

  bool is_written() const { return is_written_; }

 private:
  char pop() { return ring_[begin_++ % ring_.size()]; }

  std::string_view take(Line& line) {
    std::unique_lock lock(mutex_);
    is_written_ = begin_ == end_;
    has_text_.wait(lock, [this] { return begin_ != end_; });
    std::size_t length = 0;
    if (dropped_ > 0) {
      length = std::snprintf(line.data(), line.size(),
                             "ferry: %zu lines were dropped here, since standard error was not being read\n",
                             std::exchange(dropped_, 0));
    } else {
      do line[length++] = pop();
      while (line[length - 1] != '\n' && length < line.size() && begin_ != end_);
    }
    return {line.data(), length};
  }

  std::mutex mutex_;
  std::condition_variable has_text_;
  std::size_t begin_ = 0, end_ = 0;  // They only grow, and differ by at most the size of the ring.
  std::size_t dropped_ = 0;          // Lines just before begin_.
  std::atomic<bool> is_written_ = true;
  std::array<char, 256 * KiB> ring_;
};

LineQueue* queue = nullptr;  // Never destroyed, since its thread never ends.

// The thread takes no signal that is meant for the process. And with SIGTTOU blocked, a terminal under `stty tostop`
// takes its lines, and does not stop the process. Once this returns the thread holds no lock of an allocator, so a
// child that is forked may use the heap.
void start_writer() {
  static std::atomic<bool> has_started = false;
  const auto run = [](void*) -> void* {
    has_started = true;
    has_started.notify_one();
    queue->write_for_ever();
  };
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 256 * KiB);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread{};
  const int error = pthread_create(&thread, &attributes, run, nullptr);
  pthread_attr_destroy(&attributes);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a thread");
  has_started.wait(false);
}

void await_last_lines() { await_queued_stderr(kWaitAtExit); }

void on_abort(int number) {
  await_last_lines();
  raise(number);
}

}  // namespace

void queue_stderr() {
  queue = new LineQueue;
  start_writer();
  const auto push = [](void*, const char* text, std::size_t size) {
    queue->push({text, size});
    return static_cast<ssize_t>(size);
  };
  FILE* const stream = fopencookie(nullptr, "w", {.write = push});
  if (stream == nullptr) throw std::bad_alloc();
  static Line unfinished;
  setvbuf(stream, unfinished.data(), _IOLBF, unfinished.size());
  stderr = stream;

  std::atexit(await_last_lines);
  std::at_quick_exit(await_last_lines);
  struct sigaction once {};
  once.sa_handler = on_abort;
  once.sa_flags = SA_RESETHAND;
  sigaction(SIGABRT, &once, nullptr);
}

bool await_queued_stderr(Duration limit) {
  for (const Instant start = Clock::now(); queue != nullptr && !queue->is_written(); poll(nullptr, 0, 1))
    if (Clock::now() - start >= limit) return false;
  return true;
}

}  // namespace ferry
