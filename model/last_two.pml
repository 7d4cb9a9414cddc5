/* The last two nodes, as src/core lets them lose touch, meet again and lose touch again, any number of times.
 * Nobody crashes, so no mirrored memory may be lost: the first to go on alone must get every shard.
 *
 * failover.pml shows that each shard's holders have its data. This model has several shards and only their placements.
 * A node acts on any earlier view, and its proposals land at any later time. In place of epochs, a node's view of a
 * shard and its proposal are marked when they are out of date, so the number of events needs no bound.
 *
 * Time is abstract: expelling takes many leases, so it happens only when neither node has anything left to do.
 * Both nodes reach the log, and have room for every shard.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define NOBODY 2
#define OTHER (1 - n)

mtype = { serving, repairing, promote, remirror };
typedef Placement { mtype phase; byte primary; byte mirror; byte previous };
typedef Proposal { mtype kind; byte mirror; bool out_of_touch };
typedef Node { Placement view[2]; bool outdated[2]; Proposal proposed[2]; bool hears };

Placement newest[2];
Node node[2];
bool parted; /* For good. */

#define SUCCESSOR(v) (v.phase == serving -> v.mirror : v.previous)
#define IS_ALONE(v, m) (v.primary == m && v.phase == serving && v.mirror == NOBODY)
#define IS_ONLY_COPY(v, m) (v.primary == m && SUCCESSOR(v) == NOBODY)
#define SERVES_ALONE(view, m) (IS_ALONE(view[0], m) || IS_ALONE(view[1], m))

#ifdef WITHOUT_COUNTING_UNFINISHED_REPAIRS
#define HOLDS_ONLY_COPY(view, m) SERVES_ALONE(view, m)
#else
#define HOLDS_ONLY_COPY(view, m) (IS_ONLY_COPY(view[0], m) || IS_ONLY_COPY(view[1], m))
#endif

#define ME node[n]
#define SEEN ME.view[s]
#define MINE ME.proposed[s]
#define NOW newest[s]

#define set(v, ph, p, m, old) v.phase = ph; v.primary = p; v.mirror = m; v.previous = old
#define copy(to, from) set(to, from.phase, from.primary, from.mirror, from.previous)
#define EQUAL(a, b) (a.phase == b.phase && a.primary == b.primary && a.mirror == b.mirror && a.previous == b.previous)
#define forget(p) p.kind = 0; p.mirror = 0; p.out_of_touch = 0

/* ---- View::apply ---- */

inline end_epoch() {
  node[0].outdated[s] = 1; forget(node[0].proposed[s]);
  node[1].outdated[s] = 1; forget(node[1].proposed[s])
}

#ifdef WITHOUT_THE_LOG_DECIDING_WHO_WAS_FIRST
#define COMES_SECOND false
#else
#define COMES_SECOND (MINE.out_of_touch && kept != NOBODY && HOLDS_ONLY_COPY(newest, kept))
#endif

inline land() {
  kept = (MINE.kind == promote -> NOW.primary : SUCCESSOR(NOW));
  if
  :: MINE.kind == promote && SUCCESSOR(NOW) != n -> forget(MINE)
  :: else ->
     if
     :: MINE.mirror == NOBODY && !COMES_SECOND -> set(NOW, serving, n, NOBODY, NOBODY)
     :: else -> set(NOW, repairing, n, MINE.mirror, kept)
     fi;
     end_epoch()
  fi;
  kept = 0
}

/* ---- Failover ---- */

#define RIVAL (SEEN.primary == n -> SUCCESSOR(SEEN) : SEEN.primary)
#ifdef WITHOUT_EXPECTING_A_REPAIR_TO_END
#define OUT_OF_TOUCH (!ME.hears && RIVAL != NOBODY)
#else
#define OUT_OF_TOUCH (!ME.hears && (RIVAL != NOBODY || SEEN.mirror != NOBODY))
#endif
#define YIELDS (OUT_OF_TOUCH && RIVAL != NOBODY && HOLDS_ONLY_COPY(ME.view, OTHER))
#define MAY_PROPOSE (!ME.outdated[s] && MINE.kind == 0 && !YIELDS)
#define WANTS_TO_PROMOTE (SEEN.primary != n && SUCCESSOR(SEEN) == n && !ME.hears)
#define WANTS_TO_REMIRROR \
  (SEEN.primary == n && (SEEN.mirror == NOBODY -> (SEEN.phase == repairing || ME.hears) : !ME.hears))
#define propose(what) MINE.kind = what; MINE.mirror = (ME.hears -> OTHER : NOBODY); MINE.out_of_touch = OUT_OF_TOUCH

proctype shard(byte n; byte s) {
  byte kept;
end:
  do
  :: d_step { MAY_PROPOSE && WANTS_TO_PROMOTE -> propose(promote) }
  :: d_step { MAY_PROPOSE && WANTS_TO_REMIRROR -> propose(remirror) }
  :: d_step { MINE.kind != 0 -> land() }
  :: d_step { !parted && NOW.phase == repairing && NOW.mirror == n -> NOW.phase = serving; NOW.previous = NOBODY }
  :: d_step { NOW.phase == serving && NOW.primary == n && NOW.mirror != NOBODY && !parted ->
              set(NOW, serving, OTHER, n, NOBODY); end_epoch() } /* A swap, after draining. */
  od
}

#define IS_BEHIND(s) (ME.outdated[s] || !EQUAL(ME.view[s], newest[s]))

proctype conductor(byte n) {
end:
  do
  :: d_step { IS_BEHIND(0) || IS_BEHIND(1) ->
              copy(ME.view[0], newest[0]); copy(ME.view[1], newest[1]); ME.outdated[0] = 0; ME.outdated[1] = 0 }
  :: d_step { !parted || ME.hears -> ME.hears = !ME.hears }
  od
}

/* Failover::is_overdue, at the first of its two limits. */
#ifdef WITHOUT_WAITING_LONGER_FOR_AN_ONLY_COPY
#define EXPELS(m) true
#else
#define EXPELS(m) (!SERVES_ALONE(newest, 1 - m) || SERVES_ALONE(newest, m))
#endif
#define HAS_EVERYTHING(m) (IS_ALONE(newest[0], m) && IS_ALONE(newest[1], m))

init {
  atomic {
    set(newest[0], serving, 0, 1, NOBODY); set(newest[1], serving, 1, 0, NOBODY);
    node[0].outdated[0] = 1; node[0].outdated[1] = 1; node[1].outdated[0] = 1; node[1].outdated[1] = 1;
    run conductor(0); run conductor(1); run shard(0, 0); run shard(0, 1); run shard(1, 0); run shard(1, 1)
  }
  parted = 1;
  timeout;
  /* One of them ends the wait, and whichever may do so serves everything. */
  assert((EXPELS(0) || EXPELS(1)) && (!EXPELS(0) || HAS_EVERYTHING(0)) && (!EXPELS(1) || HAS_EVERYTHING(1)))
}
