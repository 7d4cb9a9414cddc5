// Switches of a trial, read from X_NAME. Some give wrong answers: they show the most that an idea could gain.
// One that is set to -K is on or off by lot, with bit K, in each epoch of 2^27 cycles. bench/trial-effects.py then
// compares the epochs, so that the machine's drift cancels.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <cstdint>
#include <cstdlib>
inline std::uint64_t x_epoch() { return __builtin_ia32_rdtsc() >> 27; }
inline long x_lot(long bit) {
  std::uint64_t z = (x_epoch() % 2048 + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return (z ^ z >> 31) >> bit & 1;
}
inline thread_local bool x_busy = false;
#define X(name, otherwise) ([] { static const long v = getenv("X_" name) ? atol(getenv("X_" name)) : (otherwise); return v < 0 ? x_lot(-v) : v; }())
// Columns: operations, the ranks' CPU, the lanes' CPU, and then as bench/trial-effects.py names them.
inline void x_count(int column, int count = 1, int cpu_column = 0) {
  static auto* table = getenv("X_TABLE") ? (long*)mmap(0, 2048 * 512, 3, MAP_SHARED, open(getenv("X_TABLE"), O_RDWR), 0) : nullptr;
  if (!table) return;
  thread_local long epoch, counts[64], cpu;
  counts[column] += count;
  if (const long now = x_epoch(); now != epoch && cpu_column) {
    timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    const long ns = t.tv_sec * 1000000000 + t.tv_nsec;
    counts[cpu_column] = ns - cpu, cpu = ns;
    for (int i = 0; i < 64; ++i) { if (epoch && counts[i]) __atomic_add_fetch(&table[epoch % 2048 * 64 + i], counts[i], 0); counts[i] = 0; }
    epoch = now;
  }
}
