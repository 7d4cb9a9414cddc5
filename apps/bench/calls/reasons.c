/* Measures why rows of the table are slow. Run it on 4 nodes of 4 ranks, with a folder as its argument. */
#define _GNU_SOURCE
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { N = 145998 };
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
/* The least of 30 batches, in ns a step. */
#define TIME(name, steps, ...) { double best = 1e18; for (int r = 0; r < 30; r++) { double took = now(); \
  for (int i = 0; i < steps; i++) { __VA_ARGS__; __asm__("" ::: "memory"); } took = now() - took; if (took < best) best = took; } \
  if (ferry_rank() == 0) printf("%s=%.3g ", name, best / steps); }
/* A segment's id holds the number of the round in which it was made. */
static long round_now(void) {
  ferry_segment s;
  ferry_alloc(8, 0, &s), ferry_free(s);
  return s.id / 8192;
}
#define ROUNDS(name, ...) { long a = round_now(), b = round_now(); __VA_ARGS__; long c = round_now(); \
  if (ferry_rank() == 0) printf("%s=%ld ", name, c - b - (b - a)); }

static void bare_buffer(int file, size_t bytes) {
  void* p = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  madvise(p, bytes, MADV_POPULATE_WRITE), madvise(p, bytes, MADV_DONTFORK), madvise(p, bytes, MADV_REMOVE);
  munmap(p, bytes);
}

static void alone(ferry_address a) {
  static double here[N], there[4 * N];
  static size_t offsets[4 * N];
  static ferry_piece list[N];
  ferry_address m = {a.segment, 1, 512};
  ferry_shape row = {1, {56}};
  double x[7] = {1};
  void* p;
  int64_t old = 0, word = 0;
  size_t bits = 0;
  for (int i = 0; i < 4 * N; i++) { int j = rand() % (i + 1); offsets[i] = offsets[j], offsets[j] = i; }
  for (int i = 0; i < N; i++) list[i] = (ferry_piece){here + i, 8 * offsets[i], 8};
  __asm__("" ::"r"(here), "r"(there), "r"(&word));
  TIME("put", 1000, ferry_put(a, x, 8, 0)) TIME("get", 1000, ferry_get(x, a, 8, 0))
  TIME("acc", 1000, ferry_accumulate(a, x, 8, FERRY_DOUBLE, 0, 0)) TIME("shape", 1000, ferry_put_strided(a, x, &row, 0))
  TIME("flush", 1000, ferry_flush(1)) TIME("atomic", 1000, ferry_fetch_add(a, FERRY_INT64, 1, &old, 0))
  TIME("lock", 1000, ferry_lock(m), ferry_unlock(m))
  TIME("access", 1000, ferry_access_begin(a, 56, FERRY_READ, &p), ferry_access_end(p))
  TIME("locked", 1000, __sync_fetch_and_add(&word, 1)) TIME("clock", 1000, now())
  TIME("loop", N, there[offsets[i]] += here[i])
  TIME("loop+3locked", N, __sync_fetch_and_add(&word, 1), __sync_fetch_and_add(&word, 1), __sync_synchronize(),
       there[offsets[i]] += here[i])
  TIME("loop-of-calls", N, a.offset = 8 * offsets[i], ferry_accumulate(a, x, 8, FERRY_DOUBLE, 0, 0))
  a.offset = 0;
  TIME("read-list", N, bits |= list[i].offset | list[i].bytes | (size_t)list[i].local; __asm__("" : "+r"(bits)))
  word = bits;
  TIME("loop-on-list", N, there[list[i].offset / 8] += *(double*)list[i].local)
  TIME("vector", 1, ferry_accumulate_vector(a, list, N, FERRY_DOUBLE, 0, 0))
  int file = memfd_create("", 0);
  if (ftruncate(file, 8 * N + 4096)) return;
  TIME("bare-page", 20, bare_buffer(file, 4096)) TIME("bare-large", 1, bare_buffer(file, 8 * N))
  TIME("page", 20, ferry_buffer_alloc(56, &p), ferry_buffer_free(p))
  TIME("large", 1, ferry_buffer_alloc(8 * N, &p), ferry_buffer_free(p))
}

static void ping_pong(const char* name, ferry_segment s) {
  int me = ferry_rank(), other = ferry_size() - 1 - me;
  int64_t step = 0;
  ferry_address mine = {s, me, 8}, its = {s, other, 8}, data = {s, other, 0};
  if (me == 0 || other == 0)
    TIME(name, 100, if (me) ferry_wait_until(mine, FERRY_INT64, FERRY_GT, step, other, FERRY_FOREVER, 0);
         ferry_put_signal(data, &step, 8, its, step + 1, FERRY_SIGNAL_SET);
         if (!me) ferry_wait_until(mine, FERRY_INT64, FERRY_GT, step, other, FERRY_FOREVER, 0); ++step)
  ferry_barrier();
}

int main(int argc, char** argv) {
  ferry_segment s, t, u;
  ferry_alloc_options unmirrored = {.size = sizeof unmirrored, .unmirrored = 1};
  ferry_tasks pool;
  int64_t task;
  ferry_init(), ferry_alloc(32 * N, &unmirrored, &u), ferry_alloc(56, 0, &s);
  if (ferry_rank() == 0) alone((ferry_address){u, 1, 0});
  ferry_barrier();
  ping_pong("ping", s), ping_pong("ping-unmirrored", u);
  TIME("barrier", 100, ferry_barrier())
  TIME("alloc", 3, ferry_alloc(8 * N, 0, &t), ferry_free(t))
  TIME("alloc-unmirrored", 3, ferry_alloc(8 * N, &unmirrored, &t), ferry_free(t))
  TIME("alloc-small", 3, ferry_alloc(56, 0, &t), ferry_free(t))
  ROUNDS("\nrounds: alloc", ferry_alloc(56, 0, &t), ferry_free(t))
  ROUNDS("phase", ferry_accumulate_begin(s), ferry_accumulate_end(s))
  ROUNDS("pool", ferry_tasks_begin(7, &s, 1, &pool); while (ferry_tasks_next(pool, &task), task >= 0); ferry_tasks_end(pool))
  ROUNDS("save", ferry_save(s, argv[1])) ROUNDS("restore", ferry_restore(argv[1], &t), ferry_free(t))
  ferry_finalize();
}
