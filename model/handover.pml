/* One move that nothing forces, which failover.pml takes as a single step: a swap, or a third copy that replaces the mirror.
 *
 * The old primary serves until it hears of the move. The event lands at any time after it was proposed, or never, and each
 * node hears of it at any later time, or never. At any point the successor may go on without the old primary.
 * A copy is the number of writes that it has. Leases are as in failover.pml, and only the old primary's are kept.
 *
 * A mirror that has been replaced is retiring. It stands in if both holders fail, unless it has been released. To fail is
 * only to be expelled, so those two may go on serving each other.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define GIVER 0
#define MIRROR 1
#define THIRD 2
#define WRITES 3

mtype = { serving, joint, proposed, draining, handed_over };
mtype step = serving;
byte taker;
bool moved, knows[3]; /* The event is in the log; this node has seen it. */
byte copy[3], confirmed;
bool lease[3], deposes[3];
bool taken_over; /* And so there are writes that the old primary lacks. */
byte due; /* The old primary's copy when it began to wait for the taker. */
bool failed, marked; /* Some other node; and the log says that its writes have ended. */
byte last, shown; /* The last of those; and what the mirror has shown of them in a sealed get. */
bool died; /* The third copy's node, before the move landed. */
bool released, retired; /* The old mirror has had that message; the log has given its copy up. */
bool orphaned, offers, stands_in; /* It has seen both holders fail; it has said that it has a copy; that has landed. */
bool anew; /* The primary serves with the new mirror alone. */

#define RETIRING (moved && taker == THIRD)
#define HEARS(n) (n != THIRD || !died)
#define SUCCESSOR (moved -> taker : MIRROR)
#define SERVES (step != draining && step != handed_over)
#define FOLLOWS(n) (!(taken_over && n == SUCCESSOR) && (n == taker || n == MIRROR && !knows[n]))

#ifdef WITHOUT_WAITING_FOR_THE_TAKER
#define TAKER_HAS_NEXT true
#else
#define TAKER_HAS_NEXT (step == serving || copy[taker] > confirmed)
#endif

#ifdef WITHOUT_CATCHING_UP
#define HAS_CAUGHT_UP true
#else
#define HAS_CAUGHT_UP (copy[taker] >= due)
#endif

#ifdef WITHOUT_HOLDING_BACK_THE_MARK
#define MAY_MARK true
#else
#define MAY_MARK (step == serving || taker == MIRROR || confirmed >= last)
#endif

#ifdef WITHOUT_A_LEASE_FROM_THE_TAKER
#define LEASED lease[MIRROR]
#else
#define LEASED (lease[MIRROR] && (step == serving || lease[taker]))
#endif

#ifdef WITHOUT_TAKEOVER_IN_A_SWAP
#define MAY_GO_ON (deposes[SUCCESSOR] || moved && taker == MIRROR)
#else
#define MAY_GO_ON deposes[SUCCESSOR]
#endif

#ifdef WITHOUT_DRAINING
#define DRAINED true
#else
#define DRAINED (copy[taker] == copy[GIVER])
#endif

#ifdef WITHOUT_HEARING_THE_NEW_MIRROR
#define RELEASES RETIRING
#else
#define RELEASES (RETIRING && step == handed_over)
#endif

#ifdef WITHOUT_WAITING_FOR_THE_RELEASE
#define MAY_SERVE_ANEW true
#else
#define MAY_SERVE_ANEW (released || retired)
#endif

#ifdef WITHOUT_IGNORING_A_FAILED_PRIMARY
#define LISTENS true
#else
#define LISTENS !orphaned
#endif

proctype follower(byte n) {
end:
  do
  :: d_step { FOLLOWS(n) && step != handed_over && copy[n] < copy[GIVER] -> copy[n]++ }
  :: d_step { moved && HEARS(n) && !knows[n] -> knows[n] = 1 }
  :: d_step { !lease[n] && !deposes[n] -> lease[n] = 1 }
  :: d_step { lease[n] -> lease[n] = 0 }
  :: d_step { !lease[n] && n == (knows[n] -> taker : MIRROR) -> deposes[n] = 1 }
  od
}

proctype giver() {
end:
  do
  :: d_step { SERVES && copy[GIVER] < WRITES -> copy[GIVER]++ }
  :: d_step { copy[MIRROR] > confirmed && TAKER_HAS_NEXT -> confirmed++ }
  :: d_step { !failed -> failed = 1; last = copy[GIVER] }
  :: d_step { SERVES && failed && !marked && MAY_MARK -> marked = 1 }
  :: d_step { marked && copy[MIRROR] >= last && shown < last -> shown = last }
  :: d_step { step == serving -> step = joint; due = copy[GIVER] }
  :: d_step { step == joint && HAS_CAUGHT_UP -> step = proposed }
  :: d_step { step == proposed && moved -> step = draining }
  :: d_step { step == draining && DRAINED && knows[taker] && !taken_over ->
              step = handed_over; assert(copy[taker] == copy[GIVER]) }

  /* The event log. */
  :: d_step { step == proposed && !moved && !taken_over -> moved = 1 }
  :: d_step { MAY_GO_ON && !taken_over -> taken_over = 1 }

  /* The successor has every write that was confirmed or shown, and no read misses one. */
  :: d_step { copy[SUCCESSOR] < confirmed || copy[SUCCESSOR] < shown -> assert(false) }
  :: d_step { SERVES && LEASED && taken_over -> assert(false) }
  od
}

proctype retirement() {
end:
  do
  :: d_step { step == proposed && !moved && !died -> died = 1 }
  :: d_step { RELEASES && LISTENS && !released -> released = 1 }
  :: d_step { RETIRING && step == handed_over && MAY_SERVE_ANEW && !anew -> anew = 1 }
  :: d_step { anew && !taken_over && copy[GIVER] < WRITES -> copy[GIVER]++; copy[THIRD]++; confirmed = copy[GIVER] }
  :: d_step { knows[MIRROR] && !lease[MIRROR] && !orphaned -> orphaned = 1; deposes[MIRROR] = 1 }
  :: d_step { orphaned && !released && !offers -> offers = 1 }

  /* The event log. The primary may take the old mirror for silent at any time. */
  :: d_step { RETIRING && !stands_in && !retired -> retired = 1 }
  :: d_step { offers && !retired && !stands_in -> stands_in = 1 }

  /* No copy is released for one that was dead. One that stands in lacks nothing, and nobody serves beside it. */
  :: d_step { released && died -> assert(false) }
  :: d_step { stands_in && (copy[MIRROR] < confirmed || copy[MIRROR] < shown) -> assert(false) }
  :: d_step { stands_in && (anew || SERVES && LEASED) -> assert(false) }
  od
}

init {
  atomic {
    if
    :: taker = MIRROR
    :: taker = THIRD; run retirement()
    fi;
    run giver(); run follower(MIRROR); run follower(THIRD)
  }
}
