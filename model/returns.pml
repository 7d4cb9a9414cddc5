/* Ranks that come back, as src/core/collectives admits them. Each node has one rank. Round 1 leaves a door open, and
 * round 2 closes it. Ranks fail at any moment, newcomers too, and each vacant rank may get a new process.
 *
 * It shows that a newcomer is counted in round 2 and in no earlier one, that every outcome of round 2 counts every rank
 * that is in the job, that survivors have the same outcomes, and that nobody waits for ever.
 *
 * A node acts on any earlier roster, and its `admit` lands at any later time. The tree is flat: its root decides once
 * each member has arrived in the root's roster, and an outcome passes between any two members with the same roster.
 * A node keeps its state when its rank fails, as an agent does. A new agent knows less, and appends no old event.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#ifndef FAILURES
#define FAILURES 2
#endif
#define NODES 3
#define ROSTERS (2 * FAILURES + 3)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define LOWEST(set) ((set) & -(set))

/* By roster, from 1: the ranks that are in the job, and those of them that are newcomers. */
byte alive[ROSTERS + 1], late[ROSTERS + 1];
byte newest = 1, waiting, failures;

typedef Node {
  byte roster;
  byte finished;
  byte outcome[3]; /* By round: the ranks that it counted, or 0 if this process had no part in it. */
  short arrived_in; /* The rosters in which it has arrived in its next round. Those messages may come at any time. */
  byte admitting_in;
  bool door, proposed
};
Node node[NODES];

#define ME node[n]
#ifdef WITHOUT_LEAVING_NEWCOMERS_OUT_OF_EARLIER_ROUNDS
#define MEMBERS(roster, round) alive[roster]
#else
#define MEMBERS(roster, round) ((round) == 1 -> alive[roster] & ~late[roster] : alive[roster])
#endif
#define TREE MEMBERS(ME.roster, ME.finished + 1)
#define TAKES_PART (ME.finished < 2 && HAS(TREE, n))
#define HAS_ARRIVED(m) (!HAS(TREE, m) || (node[m].finished == ME.finished && HAS(node[m].arrived_in, ME.roster)))
#define CAN_TELL(m) (HAS(TREE, m) && node[m].roster == ME.roster && node[m].finished == ME.finished + 1)

#ifdef WITHOUT_WAITING_FOR_THE_ADMISSION
#define HOLDS_DOOR false
#else
#define HOLDS_DOOR (ME.admitting_in == ME.roster)
#endif
#ifdef WITHOUT_VOIDING_IN_OTHER_ROSTERS
#define IS_VALID (newest < ROSTERS)
#else
#define IS_VALID (ME.admitting_in == newest)
#endif

/* ---- View::apply ---- */

inline next_roster(ranks, newcomers) {
  alive[newest + 1] = ranks; late[newest + 1] = newcomers; newest++
}

/* ---- The promises ---- */

#define IN_JOB(n) HAS(alive[newest], n)
#define IS_FIRST(n) HAS(alive[newest] & ~late[newest], n)
#define SAME(a, b, round) \
  (node[a].finished < round || node[b].finished < round || node[a].outcome[round] == node[b].outcome[round])
#define AGREE(a, b) ((!IS_FIRST(a) || !IS_FIRST(b) || SAME(a, b, 1)) && (!IN_JOB(a) || !IN_JOB(b) || SAME(a, b, 2)))
#define COUNTED_ALL(n) (node[n].finished < 2 || (alive[newest] & ~node[n].outcome[2]) == 0)
#define COUNTED_ITSELF(n) (!IS_FIRST(n) || node[n].finished == 0 || HAS(node[n].outcome[1], n))
#define IS_DONE(n) (!IN_JOB(n) || node[n].finished == 2)
#define EACH(holds) (holds(0) && holds(1) && holds(2))

inline check() { assert(AGREE(0, 1) && AGREE(0, 2) && AGREE(1, 2) && EACH(COUNTED_ALL) && EACH(COUNTED_ITSELF)) }

/* ---- Collectives ---- */

#define OUTCOME(m) node[m].outcome[ME.finished + 1]
inline finish() {
  ME.finished++; ME.arrived_in = 0; ME.door = ME.finished == 1;
  check()
}

proctype conductor(byte n) {
end:
  do
  :: d_step { ME.roster < newest -> ME.roster++;
       if
       :: HAS(late[ME.roster], n) && ME.finished == 0 -> ME.finished = 1; ME.arrived_in = 0; ME.door = 1
       :: else
       fi }
  :: d_step { TAKES_PART && ME.door && waiting != 0 && !ME.proposed && ME.admitting_in != ME.roster ->
       ME.admitting_in = ME.roster; ME.proposed = 1 }
  :: d_step { ME.proposed -> ME.proposed = 0;
       if
       :: IS_VALID && alive[newest] != 0 -> next_roster(alive[newest] | waiting, late[newest] | waiting); waiting = 0
       :: else
       fi;
       check() }
  :: d_step { TAKES_PART && !HAS(ME.arrived_in, ME.roster) && !HOLDS_DOOR ->
       ME.arrived_in = ME.arrived_in | BIT(ME.roster);
#ifndef WITHOUT_CLOSING_THE_DOOR_ON_ARRIVAL
       ME.door = 0
#endif
     }
  :: d_step { TAKES_PART && LOWEST(TREE) == BIT(n) && !HOLDS_DOOR && EACH(HAS_ARRIVED) -> OUTCOME(n) = TREE; finish() }
  :: d_step { TAKES_PART && CAN_TELL((n + 1) % NODES) -> OUTCOME(n) = OUTCOME((n + 1) % NODES); finish() }
  :: d_step { TAKES_PART && CAN_TELL((n + 2) % NODES) -> OUTCOME(n) = OUTCOME((n + 2) % NODES); finish() }
  :: d_step { IN_JOB(n) && failures < FAILURES -> failures++;
       next_roster(alive[newest] & ~BIT(n), late[newest] & ~BIT(n)) }
  :: d_step { !IN_JOB(n) && ME.roster == newest && !HAS(waiting, n) -> waiting = waiting | BIT(n) }
  od
}

/* The job starts without one rank, which would be the root or a leaf. */
init {
  atomic {
    if
    :: alive[1] = 6
    :: alive[1] = 3
    fi;
    node[0].roster = 1; node[1].roster = 1; node[2].roster = 1;
    run conductor(0); run conductor(1); run conductor(2)
  }
  timeout -> assert(EACH(IS_DONE))
}
