/* A shard that serves while its new mirror is filled, as src/core/replication builds it, and the merge that follows if
 * the filling breaks off.
 *
 * A is the first primary and B its mirror. Either is left behind as the previous holder, and the other fills N. If that
 * is A, it goes on taking writes for a while. The primary may be lost at any step. N has old bytes, right or wrong.
 *
 * The shard has two blocks. Two origins each send one write, to either block or to both, again and again. A block's
 * value lists the writes that it has seen, in order. The origin of write 1 may fail.
 * failover.pml covers leases, and views that lag.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define A 0
#define B 1
#define N 2
#define CUT_OFF 2  /* In A's log, in place of a write. */
#define GARBAGE 15 /* No list of writes. */

mtype = { serving, repairing, filling, merging, over, chunk, digest, write, join };
typedef Copy { byte value[2]; byte filter; byte result[2]; bool cut_off };

mtype state = serving;
Copy copy[3];
byte touches[2]; /* One bit for each block. */
byte primary = A, previous = B;

byte log[3], logged, applied, acknowledged; /* From A to B. */
bool a_leads = 1, b_follows = 1;
bool failed, a_has_cut_off;

chan repair = [4] of { mtype, byte, byte }; /* From the primary to N. */
byte unsent, examined, absent, replayed;
bool join_sent, joined;

byte promised[2]; /* Each block's value must go on from this. */
bool banned;      /* Write 1 was seen to be absent after its origin had been reported. */

#define BIT(i) (1 << (i))
#define HAS(n, w) (copy[n].filter & BIT(w))
#define THEN(old, w) ((old) == GARBAGE || (old) > 3 -> GARBAGE : (old) * 4 + (w) + 1)
#define GOES_ON_FROM(v, old) ((old) == 0 || (v) == (old) || (v) / 4 == (old))
#define TIMES(v, w) (((v) % 4 == (w) + 1) + ((v) / 4 == (w) + 1))
#define IS_ATOMIC(w) (touches[w] != 3)
#define ITS_BLOCK(w) (touches[w] == 2)

inline change(n, w, blocks) {
  copy[n].value[0] = (touches[w] & blocks & 1 -> THEN(copy[n].value[0], w) : copy[n].value[0]);
  copy[n].value[1] = (touches[w] & blocks & 2 -> THEN(copy[n].value[1], w) : copy[n].value[1])
}

/* N skips its absent blocks. */
inline execute(n, w) {
  copy[n].result[w] = copy[n].value[ITS_BLOCK(w)];
  change(n, w, (n == N -> 3 - absent : 3));
  copy[n].filter = copy[n].filter | BIT(w)
}

inline promise(n, blocks) {
  promised[0] = (blocks & 1 -> copy[n].value[0] : promised[0]);
  promised[1] = (blocks & 2 -> copy[n].value[1] : promised[1])
}

/* The copy that the shard goes on with holds each write exactly as its filter says, and takes nothing back. */
#define AGREES(n, c, w) (TIMES(copy[n].value[c], w) == (HAS(n, w) && (touches[w] & BIT(c))))
#define IS_RIGHT(n, c) \
  (copy[n].value[c] != GARBAGE && GOES_ON_FROM(copy[n].value[c], promised[c]) && AGREES(n, c, 0) && AGREES(n, c, 1))
#define RESULT_FITS(n, w) \
  (!HAS(n, w) || !IS_ATOMIC(w) || GOES_ON_FROM(copy[n].value[ITS_BLOCK(w)], THEN(copy[n].result[w], w)))

inline go_on_with(n) {
  assert(IS_RIGHT(n, 0) && IS_RIGHT(n, 1) && RESULT_FITS(n, 0) && RESULT_FITS(n, 1) && !(banned && HAS(n, 1)));
  state = over; a_leads = 0; b_follows = 0
}

/* ---- Repair, and the Primary that runs it ---- */

/* If A is the primary, N also keeps its tail: the log from `acknowledged` on, which no longer changes. */
inline begin_repair() {
  state = repairing; unsent = 3; absent = 3;
  copy[N].filter = copy[primary].filter;
  copy[N].result[0] = copy[primary].result[0]; copy[N].result[1] = copy[primary].result[1]
}

#ifdef WITHOUT_COPYING_BEFORE_A_WRITE
#define WAY_IS_CLEAR(w) true
#else
#define WAY_IS_CLEAR(w) ((unsent & touches[w]) == 0)
#endif

#ifdef WITHOUT_WITHHOLDING_AFTER_A_FAILURE
#define SERVES (state == filling)
#else
#define SERVES (state == filling && (!failed || copy[primary].cut_off))
#endif

#ifdef WITHOUT_COMPARING_OLD_BYTES
#define MATCHES true
#else
#define MATCHES (copy[N].value[x] == y)
#endif

#define REPAIRS (state == repairing || state == filling)
#define MAY_SEND(c) (REPAIRS && (unsent & BIT(c)) && len(repair) < 4)
#define send_chunk(c) repair!chunk, c, copy[primary].value[c]; unsent = unsent & ~BIT(c)
#define send_digest(c) repair!digest, c, copy[primary].value[c]; examined = examined | BIT(c)
#define MAY_WRITE(w) (SERVES && !HAS(primary, w) && !(w == 1 && failed) && WAY_IS_CLEAR(w) && len(repair) < 4)
#define serve_write(w) execute(primary, w); repair!write, w, copy[primary].result[w]

/* ---- Mirror ---- */

inline follow() {
  repair?kind, x, y;
  if
  :: kind == chunk -> copy[N].value[x] = (absent & BIT(x) -> y : copy[N].value[x]); absent = absent & ~BIT(x)
  :: kind == digest -> absent = (MATCHES -> absent & ~BIT(x) : absent)
  :: kind == write -> execute(N, x); copy[N].result[x] = y; promise(N, touches[x] & ~absent)
  :: kind == join -> joined = 1
  fi;
  kind = 0; x = 0; y = 0
}

#ifdef WITHOUT_THE_FILTER_IN_A_MERGE
#define IS_NEWS(w) true
#else
#define IS_NEWS(w) (!HAS(N, w))
#endif

#ifdef WITHOUT_REPLAYING_THE_TAIL
#define HAS_REPLAYED true
#else
#define HAS_REPLAYED (previous == B || replayed == logged)
#endif

#ifdef WITHOUT_KEEPING_NEWER_BLOCKS
#define TAKES 3
#else
#define TAKES absent
#endif

inline replay() {
  x = log[replayed];
  replayed++;
  if
  :: x != CUT_OFF && IS_NEWS(x) ->
     execute(N, x);
#ifndef WITHOUT_THE_RESULTS_OF_THE_TAIL
     copy[N].result[x] = (touches[x] & absent -> copy[A].result[x] : copy[N].result[x])
#endif
  :: else
  fi;
  x = 0
}

#ifdef WITHOUT_THE_PREVIOUS_HOLDERS_FILTER
#define B_LACKS(w) true
#else
#define B_LACKS(w) (!HAS(B, w))
#endif

/* The blocks that came from B get those writes of A's tail that B lacks. */
inline make_up_for_the_tail() {
#ifndef WITHOUT_THE_PRIMARYS_TAIL
  do
  :: previous == B && replayed < logged ->
     x = log[replayed];
     replayed++;
     if
     :: x != CUT_OFF && B_LACKS(x) -> change(N, x, absent)
     :: else
     fi
  :: else -> break
  od;
#endif
  x = 0
}

#define MAY_LOG(w) (a_leads && !HAS(A, w) && !(w == 1 && a_has_cut_off))
#define log_write(w) execute(A, w); log[logged] = w; logged++
#define any_value(v) if :: v = 0 :: v = 1 :: v = GARBAGE fi
#define any_blocks(v) if :: v = 1 :: v = 2 :: v = 3 fi

init {
  mtype kind;
  byte x, y;
  atomic { any_blocks(touches[0]); any_blocks(touches[1]); any_value(copy[N].value[0]); copy[N].value[1] = GARBAGE }
end:
  do
  :: d_step { state != over && !failed -> failed = 1 }

  /* The first epoch. */
  :: d_step { MAY_LOG(0) -> log_write(0) }
  :: d_step { MAY_LOG(1) -> log_write(1) }
  :: d_step { a_leads && failed && !a_has_cut_off ->
              a_has_cut_off = 1; copy[A].cut_off = 1; log[logged] = CUT_OFF; logged++ }
  :: d_step { b_follows && applied < logged && log[applied] == CUT_OFF -> copy[B].cut_off = 1; applied++ }
  :: d_step { b_follows && applied < logged && log[applied] != CUT_OFF ->
              execute(B, log[applied]); promise(B, (state == serving -> 3 : 0)); applied++ }
  :: d_step { a_leads && acknowledged < applied -> acknowledged++ }
  :: d_step { state == serving -> a_leads = 0; begin_repair() }
  :: d_step { state == serving -> b_follows = 0; primary = B; previous = A; begin_repair() }

  /* The repair. */
  :: d_step { MAY_SEND(0) -> send_chunk(0) }
  :: d_step { MAY_SEND(1) -> send_chunk(1) }
  :: d_step { MAY_SEND(0) && !(examined & 1) -> send_digest(0) }
  :: d_step { REPAIRS && (unsent & ~absent) -> unsent = unsent & absent } /* It hears of matches. */
  :: d_step { REPAIRS && !join_sent && len(repair) < 4 -> repair!join, 0, 0; join_sent = 1 }
  :: d_step { REPAIRS && len(repair) > 0 -> follow() }
  :: d_step { state == repairing && joined -> state = filling; promise(primary, 3) }
  :: d_step { MAY_WRITE(0) -> serve_write(0) }
  :: d_step { MAY_WRITE(1) -> serve_write(1) }
  :: d_step { SERVES && failed && !HAS(primary, 1) -> banned = 1 }
  :: d_step { REPAIRS && joined && unsent == 0 && len(repair) == 0 -> go_on_with(N) }

  /* The primary is lost. */
  :: d_step { state == repairing -> go_on_with(previous) }
#ifdef WITHOUT_MERGING
  :: d_step { state == filling -> go_on_with(previous) }
#endif
  :: d_step { state == filling -> state = merging; a_leads = 0; b_follows = 0; replayed = acknowledged }
  :: d_step { state == merging && !HAS_REPLAYED -> replay() }
  :: d_step { state == merging && HAS_REPLAYED ->
              copy[N].value[0] = (TAKES & 1 -> copy[previous].value[0] : copy[N].value[0]);
              copy[N].value[1] = (TAKES & 2 -> copy[previous].value[1] : copy[N].value[1]);
              make_up_for_the_tail();
              go_on_with(N) }
  od
}
