/* When a pool gives a task up, as src/lib/tasks/runners.h decides it: only after MOST runs that ended by the task's own
 * fault, and without fail after MOST such runs on nodes that are still there.
 *
 * One task is run RUNS times, each time on either of two nodes. A run ends because the task kills its rank, or because
 * the node is warned. The job hears of a warning later than of the death, but within the pause before a verdict. A node
 * that has gone may be replaced.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define MOST 3
#define RUNS 6

byte joins[2] = 1;
bool warned[2], known[2];
#define STAY(n) (known[n] -> 0 : joins[n])

/* The cell's runners, the latest first. A stay of 0 is none. */
byte node[MOST], stay[MOST];
#if defined(WITHOUT_EXCUSES)
#define COUNTS(i) (stay[i] != 0)
#elif defined(WITHOUT_THE_STAY_IN_A_RUN)
#define COUNTS(i) (stay[i] != 0 && !known[node[i]])
#elif defined(WITHOUT_JUDGING_ANEW)
#define COUNTS(i) (stay[i] != 0 && (i > 0 || stay[i] == STAY(node[i])))
#else
#define COUNTS(i) (stay[i] != 0 && stay[i] == STAY(node[i]))
#endif
#define ALL_COUNT (COUNTS(0) && COUNTS(1) && COUNTS(2))

byte kills, kills_on[2];

inline push(n, s) {
  node[2] = node[1]; stay[2] = stay[1];
  node[1] = node[0]; stay[1] = stay[0];
  node[0] = n; stay[0] = s
}

inline drop_excused() {
  if :: !COUNTS(1) -> node[1] = node[2]; stay[1] = stay[2]; stay[2] = 0 :: else fi;
  if :: !COUNTS(0) -> node[0] = node[1]; stay[0] = stay[1]; node[1] = node[2]; stay[1] = stay[2] :: else fi
}

active proctype Task() {
  byte runs, n;
  do
  :: runs == RUNS -> break
  :: else ->
     atomic {
       runs++;
       select (n : 0 .. 1);
#ifndef WITHOUT_DROPPING_THE_EXCUSED
       drop_excused();
#endif
       push(n, STAY(n))
     }
     if
     :: atomic { kills++; kills_on[n] = kills_on[n] + (!warned[n] && stay[0] == joins[n]) }
     :: atomic { warned[n] = true; kills_on[n] = 0 }
     fi;
     atomic {
#ifndef WITHOUT_THE_PAUSE
       if :: ALL_COUNT -> known[0] = warned[0]; known[1] = warned[1] :: else fi;
#endif
       if
       :: ALL_COUNT -> assert(kills >= MOST); break
       :: else -> assert(kills_on[0] + kills_on[1] < MOST)
       fi
     }
  od
}

active [2] proctype Node() {
  byte me = _pid - 1;
end:
  do
  :: atomic { warned[me] && !known[me] -> known[me] = true }
  :: atomic { known[me] -> joins[me]++; warned[me] = false; known[me] = false }
  od
}
