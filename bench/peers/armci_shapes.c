/* The shapes that real programs send, on the plain ARMCI API. README.md describes the modes.
 *
 *   armci_shapes all|one|same-node|allocate [--seconds S] [--seed N] [--only TEXT]
 *
 * The last line of output is key=value pairs, of the figures whose names contain TEXT.
 * The exit status is 1 if any value was wrong.
 */
#include <mpi.h>

#include <armci.h>
#include <message.h>

#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "number.h"

enum { KIB = 1024, MIB = 1024 * KIB };

static double seconds = 2;
static unsigned seed = 1;
static const char* only = "";
static int me, ranks, ranks_per_node;
static long wrong_values;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + 1e-9 * t.tv_nsec;
}

static void check(int error) {
  if (error) ARMCI_Error("an ARMCI call failed", error);
}

static double reduced(double value, char* operation) {
  armci_msg_dgop(&value, 1, operation);
  return value;
}

/* ---- Transfers ---- */

enum {
  WINDOW = 8,              /* transfers in a step, */
  WINDOW_BYTES = 32 * MIB, /* unless they would be larger than this together */
  SPOT_CHECK_EVERY = 512,  /* elements */
};

/* No get brings what an earlier one has, or a runtime that keeps copies would have nothing to move. Each get begins a
 * cache line further on than the last. That is not enough for long ones, which may be cut at fixed addresses. So before
 * each step of those, 1 is added to an element in every 64 KiB, which is timed with them. Lengths are in doubles. */
enum { SLIDE = 8, MOST_SLID = 4 * MIB / 8, LONGEST_SLIDING = 256 * KIB / 8, CHANGE_EVERY = 64 * KIB / 8 };

typedef enum { GET, PUT, ACCUMULATE } Verb;
static const char* const verb_name[] = {"get", "put", "acc"};

/* The local side is dense. The remote side of a strided shape is a nearly square patch of a matrix twice as wide. */
typedef struct {
  Verb verb;
  int strided, blocking;
  int len, row_len, window; /* lengths are in doubles */
  long steps;               /* that have begun */
} Shape;

static void** parts;
static double* local;
static int target, source; /* whom this rank sends to, and who sends to it; -1 for nobody */

static long remote_index(const Shape* s, long i) { return s->strided ? i + (i & -(long)s->row_len) : i; }

static int slides(const Shape* s) { return s->verb == GET && s->len <= LONGEST_SLIDING; }
static int changes(const Shape* s) { return s->verb == GET && !slides(s); }
static long slid(const Shape* s, long slot) { return slides(s) ? (s->steps * WINDOW + slot) * SLIDE % MOST_SLID : 0; }

/* What the latest step's gets must have left in element i. */
static double fetched(const Shape* s, long i) {
  int has_changed = changes(s) && i % CHANGE_EVERY == CHANGE_EVERY - 1;
  return target + remote_index(s, i) + slid(s, i / s->len) + (has_changed ? s->steps : 0);
}

static void change_what_is_fetched(const Shape* s) {
  static double ones[WINDOW_BYTES / sizeof(double) / CHANGE_EVERY];
  int count[2] = {sizeof(double), (long)s->window * s->len / CHANGE_EVERY};
  int dense = sizeof(double), wide = remote_index(s, CHANGE_EVERY) * sizeof(double);
  for (int i = 0; i < count[1]; i++) ones[i] = 1;
  double* first = (double*)parts[target] + remote_index(s, CHANGE_EVERY - 1);
  check(ARMCI_AccS(ARMCI_ACC_DBL, ones, ones, &dense, first, &wide, count, 1, target));
  ARMCI_Fence(target);
}

/* Global Arrays makes the strided calls for every patch, with no levels for a contiguous one. */
static void transfer(const Shape* s, int slot, armci_hdl_t* handle) {
  double one = 1, *here = local + (long)slot * s->len;
  double* there = (double*)parts[target] + remote_index(s, (long)slot * s->len) + slid(s, slot);
  int count[2] = {s->row_len * sizeof(double), s->len / s->row_len}, levels = s->strided;
  int dense = count[0], wide = 2 * count[0];
  if (s->blocking) {
    if (s->verb == GET) check(ARMCI_GetS(there, &wide, here, &dense, count, levels, target));
    if (s->verb == PUT) check(ARMCI_PutS(here, &dense, there, &wide, count, levels, target));
    if (s->verb == ACCUMULATE)
      check(ARMCI_AccS(ARMCI_ACC_DBL, &one, here, &dense, there, &wide, count, levels, target));
    return;
  }
  ARMCI_INIT_HANDLE(handle);
  if (s->verb == GET) check(ARMCI_NbGetS(there, &wide, here, &dense, count, levels, target, handle));
  if (s->verb == PUT) check(ARMCI_NbPutS(here, &dense, there, &wide, count, levels, target, handle));
  if (s->verb == ACCUMULATE)
    check(ARMCI_NbAccS(ARMCI_ACC_DBL, &one, here, &dense, there, &wide, count, levels, target, handle));
}

/* A window of transfers, complete at their target. Every get has some of its elements spoilt first and checked after.
 */
static void step(Shape* s) {
  armci_hdl_t handles[WINDOW];
  s->steps++;
  if (changes(s)) change_what_is_fetched(s);
  long len = (long)s->window * s->len, spacing = s->len < SPOT_CHECK_EVERY ? s->len : SPOT_CHECK_EVERY;
  for (long i = spacing - 1; s->verb == GET && i < len; i += spacing) local[i] = -1;
  for (int slot = 0; slot < s->window; slot++) transfer(s, slot, &handles[slot]);
  for (int slot = 0; slot < s->window && !s->blocking; slot++) ARMCI_Wait(&handles[slot]);
  if (s->verb != GET) ARMCI_Fence(target);
  for (long i = spacing - 1; s->verb == GET && i < len; i += spacing) wrong_values += local[i] != fetched(s, i);
}

/* Element j of a rank's part starts as rank + j, and element i of what is written is i + 1. */
static void reset(const Shape* s) {
  long len = (long)s->window * s->len;
  for (long j = 0; source >= 0 && j < remote_index(s, len) + slides(s) * MOST_SLID; j++)
    ((double*)parts[me])[j] = me + j;
  for (long i = 0; target >= 0 && i < len; i++) local[i] = s->verb == GET ? -1 : i + 1;
}

/* Checks every element, and those between the rows too. */
static void verify(const Shape* s) {
  long len = (long)s->window * s->len, *steps = calloc(ranks, sizeof(long));
  steps[me] = s->steps;
  armci_msg_lgop(steps, ranks, "+");
  for (long i = 0; s->verb == GET && target >= 0 && i < len; i++) wrong_values += local[i] != fetched(s, i);
  for (long i = 0; s->verb != GET && source >= 0 && i < len; i++) {
    long j = remote_index(s, i);
    const double* part = parts[me];
    wrong_values += part[j] != (s->verb == PUT ? i + 1 : me + j + steps[source] * (i + 1));
    if (s->strided) wrong_values += part[j + s->row_len] != me + j + s->row_len;
  }
  free(steps);
}

static void measure(Verb verb, int strided, int blocking, int bytes, double duration) {
  char name[64];
  sprintf(name, "%s_%s_%s_%dk", verb_name[verb], strided ? "strided" : "contiguous", blocking ? "blocking" : "window",
          bytes / KIB);
  if (!strstr(name, only)) return;
  Shape s = {verb, strided, blocking, bytes / sizeof(double)};
  s.row_len = strided ? 1 << (int)ceil(log2(s.len) / 2) : s.len;
  s.window = WINDOW_BYTES / bytes < WINDOW ? WINDOW_BYTES / bytes : WINDOW;
  reset(&s);
  ARMCI_Barrier();
  if (target >= 0) step(&s); /* opens connections, and touches buffers */
  armci_msg_barrier();
  long steps = 0;
  double start = now();
  for (; target >= 0 && (steps == 0 || now() < start + duration); steps++) step(&s);
  double elapsed = reduced(now() - start, "max");
  ARMCI_Barrier();
  verify(&s);
  double moved = reduced((double)steps * s.window * bytes, "+");
  if (me == 0) printf("%s_mb_per_s=%.1f ", name, moved / elapsed / 1e6);
}

static void run_transfers(const char* mode) {
  target = (me + ranks_per_node) % ranks;
  source = (me + ranks - ranks_per_node) % ranks;
  if (strcmp(mode, "all")) {
    int receiver = strcmp(mode, "one") ? 1 : ranks_per_node;
    target = me == 0 ? receiver : -1;
    source = me == receiver ? 0 : -1;
  }
  parts = calloc(ranks, sizeof(void*));
  check(ARMCI_Malloc(parts, 2 * WINDOW_BYTES));
  local = malloc(WINDOW_BYTES);
  for (Verb verb = GET; verb <= ACCUMULATE; verb++)
    for (int strided = 0; strided < 2; strided++)
      for (int blocking = 1; blocking >= 0; blocking--)
        for (int bytes = KIB; bytes <= 16 * MIB; bytes *= 4) measure(verb, strided, blocking, bytes, seconds / 50);
  ARMCI_Barrier();
  ARMCI_Free(parts[me]);
}

/* ---- Allocation ---- */

enum { LIVE_ARRAYS = 8 };

/* Makes an array, writes all of it, and reads a word of it from the next rank and from the next node. The parts are
 * sized as if the node had 8 ranks, so that a runtime that keeps ranks for itself holds as much as any other. */
static void make_array(void** bases, double bytes, long stamp) {
  double unevenness = 0.75 + 0.5 * ((stamp * 31 + me * 17) % 64) / 64;
  long len = bytes * unevenness * 8 / ranks_per_node / sizeof(long) + 1;
  check(ARMCI_Malloc(bases, len * sizeof(long)));
  for (long i = 0; i < len; i++) ((long*)bases[me])[i] = stamp + me;
  ARMCI_Barrier();
  int others[2] = {(me + 1) % ranks, (me + ranks_per_node) % ranks};
  for (int i = 0; i < 2; i++) {
    long word = -1;
    check(ARMCI_Get(bases[others[i]], &word, sizeof word, others[i]));
    wrong_values += word != stamp + others[i];
  }
  ARMCI_Barrier();
}

/* Each new array replaces a random one of those that are live. All ranks draw the same numbers. */
static void churn(const char* name, double least, double most, int arrays) {
  if (!strstr(name, only)) return;
  void** live[LIVE_ARRAYS] = {0};
  armci_msg_barrier();
  double start = now();
  for (int n = 0; n < arrays; n++) {
    int slot = rand_r(&seed) % LIVE_ARRAYS;
    if (live[slot])
      check(ARMCI_Free(live[slot][me]));
    else
      live[slot] = calloc(ranks, sizeof(void*));
    make_array(live[slot], least * pow(most / least, 1.0 * rand_r(&seed) / RAND_MAX), n);
  }
  for (int slot = 0; slot < LIVE_ARRAYS; slot++) {
    if (live[slot]) check(ARMCI_Free(live[slot][me]));
    free(live[slot]);
  }
  double elapsed = reduced(now() - start, "max");
  if (me == 0) printf("%s_us=%.0f ", name, elapsed / arrays * 1e6);
}

static void run_allocations(void) {
  churn("array_1k_to_64k", KIB, 64 * KIB, 100 * seconds);
  churn("array_64k_to_1m", 64 * KIB, MIB, 100 * seconds);
  churn("array_1m_to_16m", MIB, 16 * MIB, 25 * seconds);
  churn("array_1k_to_16m", KIB, 16 * MIB, 50 * seconds);
}

/* ---- Main ---- */

/* Ranks are numbered node by node, and every node has as many. */
static int count_ranks_per_node(void) {
  char host[256] = "";
  uint32_t hash = 0;
  gethostname(host, sizeof host - 1);
  for (char* c = host; *c; c++) hash = hash * 131 + *c;
  return reduced(hash == reduced(me == 0 ? hash : 0, "+"), "+");
}

static void usage(void) {
  fputs("usage: armci_shapes all|one|same-node|allocate [--seconds S] [--seed N] [--only TEXT]\n", stderr);
  exit(2);
}

int main(int argc, char** argv) {
  if (argc % 2) usage();
  const char* mode = argv[1];
  for (int i = 2; i < argc; i += 2) {
    if (!strcmp(argv[i], "--seconds"))
      seconds = decimal_in(argv[i + 1]);
    else if (!strcmp(argv[i], "--seed"))
      seed = whole_in(argv[i + 1]);
    else if (!strcmp(argv[i], "--only"))
      only = argv[i + 1];
    else
      usage();
  }

  MPI_Init(&argc, &argv);
  ARMCI_Init();
  me = armci_msg_me();
  ranks = armci_msg_nproc();
  ranks_per_node = count_ranks_per_node();

  if (!strcmp(mode, "allocate"))
    run_allocations();
  else if (!strcmp(mode, "all") || !strcmp(mode, "one") || !strcmp(mode, "same-node"))
    run_transfers(mode);
  else
    usage();

  armci_msg_lgop(&wrong_values, 1, "+");
  if (me == 0) printf("mode=%s ranks=%d verified=%s\n", mode, ranks, wrong_values ? "no" : "yes");
  fflush(stdout);
  ARMCI_Finalize();
  MPI_Finalize();
  return wrong_values != 0;
}
