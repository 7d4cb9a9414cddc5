// What the machine gives 1 to 32 threads at once: copies of cold blocks, sums into cold blocks, and plain arithmetic.
#include <sys/mman.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>
int main() {
  const size_t n = 1ul << 31;
  char* m = (char*)mmap(0, n, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(m, n, MADV_HUGEPAGE), memset(m, 0, n);
  for (int kind : {0, 1, 2}) {
    printf("%s", kind == 0 ? "copy" : kind == 1 ? "; add" : "; hot add");
    for (int threads : {1, 16, 32}) {
      std::atomic<long> count = 0; std::atomic<bool> stop = false; std::vector<std::thread> all;
      for (int t = 0; t < threads; ++t) all.emplace_back([&, t] {
        alignas(4096) double own[8192] = {}; unsigned long r = t + 1, c = 0;
        for (; !stop; ++c) {
          r = r * 6364136223846793005 + 1; double* b = (double*)(m + (kind == 2 ? t : r >> 49) * 65536);
          if (kind == 0) memcpy(own, b, 65536); else for (int i = 0; i < 8192; ++i) b[i] += own[i];
          asm volatile("" ::"r"(own) : "memory");
        }
        count += c; });
      std::this_thread::sleep_for(std::chrono::milliseconds(150)); stop = true;
      for (auto& t : all) t.join();
      printf(" %.1f", 150e3 * threads / count);
    }
  }
  puts("");
}
