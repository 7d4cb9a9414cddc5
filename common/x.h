// Switches of a trial, read from X_NAME. One that is set to A/B/C takes one of those values by lot, in each epoch of
// 2^X_SHIFT cycles. bench/engine-trial then compares the epochs, so that the machine's drift cancels.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <cstdint>
#include <cstdlib>
inline std::uint64_t x_epoch() { static const int shift = getenv("X_SHIFT") ? atoi(getenv("X_SHIFT")) : 27; return __builtin_ia32_rdtsc() >> shift; }
struct XSwitch {
  long values[16], count = 0; std::uint64_t key = 0;
  XSwitch(const char* name, long otherwise) {
    char* text = getenv(name);
    if (!text) values[count++] = otherwise;
    else do values[count++] = strtol(text, &text, 10); while (*text++);
    for (name += 2; *name; ++name) key = key * 131 + *name;
  }
  long get() const {
    if (count == 1) return values[0];
    std::uint64_t z = (x_epoch() % 2048 + 1 + key * 2048) * 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return values[std::uint32_t((z ^ z >> 31) >> 32) % std::uint32_t(count)];
  }
};
#define XS(name, otherwise) ([] { static const XSwitch s("X_" #name, otherwise); return s.get(); }())
// Columns: operations, the ranks' CPU, the lanes' CPU, and others.
inline long* x_table() {
  static auto* table = getenv("X_TABLE") ? (long*)mmap(0, 2200 * 128, 3, MAP_SHARED, open(getenv("X_TABLE"), O_RDWR), 0) : nullptr;
  return table;
}
inline void x_lane(int lane, long ns) { if (x_table() && lane < 64 && x_table()[(x_epoch() - 1) % 2048 * 16]) x_table()[2048 * 16 + lane * 8] += ns; }
inline void x_count(int column, long count, int cpu_column) {
  long* const table = x_table();
  if (!table) return;
  thread_local long epoch, counts[16], cpu;
  counts[column] += count;
  if (const long now = x_epoch(); now != epoch) {
    timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    const long ns = t.tv_sec * 1000000000 + t.tv_nsec;
    counts[cpu_column] = ns - cpu, cpu = ns;
    for (int i = 0; i < 15; ++i) { if (epoch) __atomic_add_fetch(&table[epoch % 2048 * 16 + i], counts[i], 0); counts[i] = 0; }
    clock_gettime(CLOCK_MONOTONIC, &t);
    table[now % 2048 * 16 + 15] = t.tv_sec * 1000000000 + t.tv_nsec;
    epoch = now;
  }
}
inline long x_now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000 + t.tv_nsec; }
struct XTime { int column, cpu_column = 1; long began = x_now(); ~XTime() { x_count(column, x_now() - began, cpu_column); } };
// The time of a leg of a request, in one of eight classes: up to 25 us, 50 us and so on.
inline void x_leg(int leg, long since) {
  if (!x_table() || !XS(LEGS, 0) || !x_table()[(x_epoch() - 4) % 2048 * 16] || !x_table()[(x_epoch() - 1) % 2048 * 16]) return;
  thread_local long sums[256], calls;
  const long ns = x_now() - since;
  int bucket = 0;
  while (bucket < 7 && ns > 25000L << bucket) ++bucket;
  sums[leg * 16 + bucket] += ns, sums[leg * 16 + 8] += 1;
  if (++calls % 256 == 0) for (int i = 0; i < 256; ++i) if (sums[i]) __atomic_add_fetch(&x_table()[2100 * 16 + i], sums[i], 0), sums[i] = 0;
}
inline long x_stamp() { return XS(LEGS, 0) ? x_now() : 0; }
#include <sched.h>
// 1: ranks are bound to cores. 2: so are the lanes' threads. 3: both are only moved there, in each epoch.
inline void x_pin(int cpu, bool is_rank) {
  thread_local long was, epoch;
  const long mode = XS(PIN, 0);
  if (mode == was && (mode != 3 || epoch == long(x_epoch()))) return;
  was = mode, epoch = x_epoch();
  cpu_set_t one{}, all{};
  CPU_SET(cpu % 32, &one);
  for (int i = 0; i < 32; ++i) CPU_SET(i, &all);
  if (mode >= 2 - is_rank) sched_setaffinity(0, sizeof one, &one);
  if (mode == 3 || mode < 2 - is_rank) sched_setaffinity(0, sizeof all, &all);
}
#include <cstring>
// 1: rep movsq. 2: vectors, with both sides prefetched. 3: stores past the cache.
[[gnu::target("avx2,prfchw")]] inline bool x_copy(long how, void* to, const void* from, unsigned long bytes) {
  if (!how || bytes < 16384 || (bytes | (unsigned long)to) % 64) return false;
  typedef long long V __attribute__((vector_size(32)));
  if (how == 1) { bytes /= 8; asm volatile("rep movsq" : "+D"(to), "+S"(from), "+c"(bytes) :: "memory"); return true; }
  for (unsigned long at = 0; at < bytes; at += 64) {
    V a, b; V* out = (V*)((char*)to + at); const char* in = (const char*)from + at;
    __builtin_prefetch(in + 2048);
    memcpy(&a, in, 32), memcpy(&b, in + 32, 32);
    if (how == 2) { __builtin_prefetch(out + 64, 1); *(volatile V*)out = a; *(volatile V*)(out + 1) = b; }
    else asm volatile("vmovntdq %2, %0; vmovntdq %3, %1" : "=m"(out[0]), "=m"(out[1]) : "x"(a), "x"(b));
  }
  asm volatile("sfence" ::: "memory");
  return true;
}
