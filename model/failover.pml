/* Leases and failover as src/core builds them: one shard, three nodes, one write that is sent again and again.
 *
 * The event log is the array of views. Every conductor lags behind it by any amount, and so does node 0's lane behind
 * its conductor. Any node may be suspected at any time.
 * A failed node carries on with its old view until it is restarted, empty.
 *
 * A repair is one step here, during which nothing is served.
 * A move is one step too, taken when the copies are equal. handover.pml has the steps that it really takes.
 * A primary that goes on alone forgets the previous holder at once. dormant.pml has the time in between.
 *
 * Time is abstract: a holder gives a lease up at any moment, and a grantor's wait ends only after that. Reads are
 * checked on node 0, which starts as the primary, so only its leases are kept.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#ifndef VIEWS
#define VIEWS 3 /* Events that take effect. */
#endif
#ifndef FAILURES
#define FAILURES 1
#endif
#define NOBODY 3

mtype = { serving, repairing, orphaned, lost };
typedef Placement { byte epoch; mtype phase; byte primary; byte mirror; byte previous; bool invited };

Placement view[VIEWS + 1];
byte top;                  /* The newest view. */
byte failures;
byte failed_at[4];         /* The view in which the node's agent failed, or 0. */
byte born_at[4];           /* The view in which it was restarted, or 0. */
byte holders = 3;          /* One bit for each live agent that held the shard when it last served. */

byte conductor[3], lane[3]; /* The view that each has acted on. */

byte times[3];   /* How often the copy contains the write. */
bool filter[3];  /* The copy knows that it does. */
bool unsettled[3], stopped[3], filled[3];
bool third_whole[3], third_behind[3]; /* What a primary knows of the copy on the node that it has invited. */
bool confirmed;  /* Somebody has been told of the write, or has seen it. */

bool lease[3];          /* Node 0 holds one from this node. */
byte takeover[3];       /* The epoch that this node has proposed to end, or 0. */
bool deposes_0[3];
byte must_have_seen[3]; /* What this node's grants demand of node 0's lane. */

#define NOW view[top]
#define SUCCESSOR(v) (v.phase == serving -> v.mirror : v.previous)
#define LEADS(v, n) (v.primary == n && (v.phase == serving || v.phase == repairing))
#define LIVE(n) (failed_at[n] == 0)
#define C view[conductor[n]]
#define L view[lane[n]]
#define SERVES (L.primary == n && L.phase == serving && !stopped[n])
#define FOLLOWS(m) (m != NOBODY && view[lane[m]].epoch == L.epoch)

#ifdef WITHOUT_EPOCHS
#define MAY_APPEND(e) (top < VIEWS && LIVE(n))
#else
#define MAY_APPEND(e) (top < VIEWS && LIVE(n) && e == NOW.epoch)
#endif

/* ---- View::apply ---- */

#define NEXT view[top + 1]

#define append(e, ph, p, m, old) \
  NEXT.epoch = e; NEXT.phase = ph; NEXT.primary = p; NEXT.mirror = m; NEXT.previous = old; publish()
#define begin_epoch(p, m, old) \
  append(NOW.epoch + 1, (m == NOBODY -> serving : repairing), p, (LIVE(m) -> m : NOBODY), (m == NOBODY -> NOBODY : old))
#define serve_at_once(p, m) append(NOW.epoch + 1, serving, p, m, NOBODY)

inline publish() {
  top++;
#ifdef WITHOUT_PREVIOUS_HOLDER
  NOW.previous = (NOW.phase == orphaned -> NOW.previous : NOBODY);
#endif
  holders = (NOW.phase == serving -> (1 << NOW.primary | 1 << NOW.mirror) & 7 : holders)
}

inline fail() {
  failures++;
  holders = holders & ~(1 << n);
  if
  :: LEADS(NOW, n) && SUCCESSOR(NOW) != NOBODY -> append(NOW.epoch + 1, orphaned, n, NOBODY, SUCCESSOR(NOW))
  :: LEADS(NOW, n) && SUCCESSOR(NOW) == NOBODY || NOW.phase == orphaned && NOW.previous == n ->
     append(NOW.epoch + 1, lost, NOBODY, NOBODY, NOBODY);
     assert(holders == 0) /* Lost only when every copy is. */
  :: NOW.mirror == n ->
     append(NOW.epoch + 1, repairing, NOW.primary, NOBODY, (NOW.previous == n -> NOBODY : NOW.previous))
  :: else -> NEXT.invited = 0; /* If a node was invited, it was this one. */
     append(NOW.epoch, NOW.phase, NOW.primary, NOW.mirror, (NOW.previous == n -> NOBODY : NOW.previous))
  fi;
  failed_at[n] = top
}

inline restart() {
  failed_at[n] = 0; born_at[n] = top; conductor[n] = top; lane[n] = top;
  times[n] = 0; filter[n] = 0; unsettled[n] = 0; stopped[n] = 0; filled[n] = 0;
  third_whole[n] = 0; third_behind[n] = 0;
  takeover[n] = 0; deposes_0[n] = 0; must_have_seen[n] = 0;
  if
  :: n == 0 -> lease[1] = 0; lease[2] = 0
  :: else
  fi
}

/* ---- Liveness and Failover ---- */

#ifdef WITHOUT_WITHHOLDING_GRANTS
#define GRANTS true
#else
#define GRANTS (!deposes_0[n] && !(C.phase == orphaned && C.primary == 0))
#endif

#ifdef WITHOUT_VIEW_IN_GRANTS
#define KNOWS_OF_TAKEOVERS true
#else
#define KNOWS_OF_TAKEOVERS (lane[0] >= must_have_seen[n])
#endif

#ifdef WITHOUT_VIEW_AFTER_RESTART
#define KNOWS_OF_RESTART (conductor[0] >= born_at[n])
#else
#define KNOWS_OF_RESTART (lane[0] >= born_at[n])
#endif

#ifdef WITHOUT_WAITING_OUT_THE_LEASE
#define GRANT_HAS_LAPSED true
#else
#define GRANT_HAS_LAPSED (C.primary != 0 || !lease[n])
#endif

inline follow_log() {
  conductor[n]++;
  if
  :: takeover[n] != 0 && (C.epoch != takeover[n] || SUCCESSOR(C) != n) ->
     must_have_seen[n] = (deposes_0[n] -> conductor[n] : must_have_seen[n]);
     takeover[n] = 0; deposes_0[n] = 0
  :: else
  fi
}

#define promote(m) begin_epoch(n, m, (NOW.phase == orphaned -> NOBODY : NOW.primary))
#define MAY_PROMOTE (takeover[n] != 0 && MAY_APPEND(takeover[n]) && SUCCESSOR(NOW) == n)
#define MAY_REMIRROR (LEADS(C, n) && MAY_APPEND(C.epoch) && LEADS(NOW, n))

/* ---- Lane, Primary and Mirror ---- */

#ifdef WITHOUT_STOPPING_BEFORE_HAND_OVER
#define HANDS_OVER SERVES
#else
#define HANDS_OVER stopped[n]
#endif

#define MAY_MOVE (HANDS_OVER && MAY_APPEND(L.epoch) && NOW.primary == n && NOW.phase == serving && NOW.mirror != NOBODY)
#define THIRD(v) (3 - v.primary - v.mirror)
#define FEEDS_THIRD (SERVES && L.invited && view[lane[THIRD(L)]].invited && FOLLOWS(THIRD(L)))

#ifdef WITHOUT_DRAINING_TO_THE_THIRD_COPY
#define THIRD_IS_EQUAL (third_whole[n])
#else
#define THIRD_IS_EQUAL (third_whole[n] && !third_behind[n])
#endif

#ifdef WITHOUT_CHECKING_THE_INVITATION
#define IS_STILL_INVITED LIVE(THIRD(NOW))
#else
#define IS_STILL_INVITED NOW.invited
#endif

#ifdef WITHOUT_DRAINING
#define DRAINED true
#else
#define DRAINED (!unsettled[n])
#endif

#ifdef WITHOUT_LEASE_CHECK
#define LEASED true
#else
#define LEASED (L.mirror == NOBODY || lease[L.mirror])
#endif

inline follow_conductor() {
  lane[n]++;
  if
  :: L.epoch != view[lane[n] - 1].epoch -> unsettled[n] = 0; stopped[n] = 0; filled[n] = 0
  :: else
  fi;
  third_whole[n] = third_whole[n] && L.invited; third_behind[n] = third_behind[n] && L.invited;
  if
  :: !LEADS(L, n) && SUCCESSOR(L) != n && !filled[n] -> times[n] = 0; filter[n] = 0
  :: else
  fi
}

inline write() {
  if
  :: !filter[n] -> times[n]++; filter[n] = 1; unsettled[n] = (L.mirror != NOBODY); third_behind[n] = third_whole[n]
  :: else
  fi;
#ifdef WITHOUT_WAITING_FOR_THE_MIRROR
  confirmed = 1
#else
  confirmed = confirmed || !unsettled[n]
#endif
}

inline repair() {
  times[L.mirror] = times[n];
#ifdef WITHOUT_FILTER_IN_REPAIR
  filter[L.mirror] = 0;
#else
  filter[L.mirror] = filter[n];
#endif
  filled[L.mirror] = 1
}

/* Every confirmed write is exactly once in the primary's copy and in the successor's. */
#define HOLDS(m) (m == NOBODY || times[m] == 1)
#define IS_SAFE (times[0] <= 1 && times[1] <= 1 && times[2] <= 1 && \
                 (!confirmed || (NOW.phase == orphaned || HOLDS(NOW.primary)) && HOLDS(SUCCESSOR(NOW))))

proctype node(byte n) {
end:
  do
  :: d_step { top < VIEWS && failures < FAILURES && LIVE(n) -> fail() }
  :: d_step { !LIVE(n) -> restart() }

  :: d_step { conductor[n] < top && conductor[n] + 1 != failed_at[n] ->
              follow_log();
              if
              :: n != 0 -> follow_conductor()
              :: else
              fi }
  :: d_step { n != 0 && !lease[n] && GRANTS && KNOWS_OF_TAKEOVERS && KNOWS_OF_RESTART -> lease[n] = 1 }
  :: d_step { lease[n] -> lease[n] = 0 }
  :: d_step { SUCCESSOR(C) == n && takeover[n] == 0 && GRANT_HAS_LAPSED ->
              takeover[n] = C.epoch; deposes_0[n] = (C.primary == 0) }
  :: d_step { MAY_PROMOTE -> promote((n + 1) % 3) }
  :: d_step { MAY_PROMOTE -> promote((n + 2) % 3) }
  :: d_step { MAY_PROMOTE -> promote(NOBODY) }
  :: d_step { MAY_REMIRROR -> begin_epoch(n, (n + 1) % 3, SUCCESSOR(NOW)) }
  :: d_step { MAY_REMIRROR -> begin_epoch(n, (n + 2) % 3, SUCCESSOR(NOW)) }
  :: d_step { MAY_REMIRROR -> begin_epoch(n, NOBODY, NOBODY) }
  :: d_step { MAY_REMIRROR && NOW.phase == serving && NOW.mirror != NOBODY && !NOW.invited && LIVE(THIRD(NOW)) ->
              NEXT.invited = 1; append(NOW.epoch, serving, n, NOW.mirror, NOBODY) }

  :: d_step { lane[n] < conductor[n] -> follow_conductor() }
  :: d_step { SERVES -> write() }
  :: d_step { unsettled[n] && !stopped[n] && FOLLOWS(L.mirror) ->
              times[L.mirror]++; filter[L.mirror] = 1; unsettled[n] = 0; confirmed = 1 }
  :: d_step { L.primary == n && L.phase == repairing && FOLLOWS(L.mirror) && !filled[L.mirror] -> repair() }
  :: d_step { filled[n] && MAY_APPEND(L.epoch) && NOW.mirror == n && NOW.phase == repairing ->
              append(NOW.epoch, serving, NOW.primary, n, NOBODY) }
  :: d_step { SERVES && L.mirror != NOBODY -> stopped[n] = 1 }
  /* Any node may be the best primary, and any the best mirror. */
  :: d_step { MAY_MOVE && DRAINED -> serve_at_once(NOW.mirror, n) }
  :: d_step { MAY_MOVE && DRAINED -> serve_at_once(n, NOW.mirror) }
  :: d_step { FEEDS_THIRD && (!third_whole[n] || third_behind[n]) ->
              times[THIRD(L)] = times[n]; filter[THIRD(L)] = filter[n]; filled[THIRD(L)] = 1;
              third_whole[n] = 1; third_behind[n] = 0 }
  :: d_step { MAY_MOVE && DRAINED && THIRD_IS_EQUAL && IS_STILL_INVITED -> serve_at_once(n, THIRD(NOW)) }
  :: d_step { MAY_MOVE && DRAINED && THIRD_IS_EQUAL && IS_STILL_INVITED -> serve_at_once(THIRD(NOW), n) }

  /* A read never misses a confirmed write. */
  :: d_step { n == 0 && SERVES && LEASED && !unsettled[n] && confirmed && times[n] == 0 -> assert(false) }
  :: d_step { n == 0 && !IS_SAFE -> assert(false) }
  od
}

init {
  atomic {
    NOW.epoch = 1; NOW.phase = serving; NOW.primary = 0; NOW.mirror = 1; NOW.previous = NOBODY;
    run node(0); run node(1); run node(2)
  }
}
