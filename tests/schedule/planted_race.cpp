// Two threads write one word, with no order between them that ThreadSanitizer accepts.
#include <atomic>
#include <thread>

int main() {
  static volatile int word;
  static std::atomic<bool> is_written;
  const std::jthread other([] {
    word = 1;
    is_written.store(true, std::memory_order_relaxed);
  });
  while (!is_written.load(std::memory_order_relaxed)) std::this_thread::yield();
  word = 2;
  return word - 2;
}
