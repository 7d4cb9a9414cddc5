/* A pool of tasks, as src/lib/tasks runs it: every part of every task must count exactly once, whoever fails.
 *
 * Three ranks run TASKS tasks of two parts, and up to two ranks fail, at any step. One shard takes all sums; it is as
 * durable as failover.pml shows, but may be copied to a new holder at any time. What a failed rank has sent may still
 * arrive, in part or whole, until a meeting has cut it off.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define RANKS 3
#define TASKS 2
#define NONE 255
#define PART(task, number) (2 * task + number)

byte counter;
byte cell[RANKS] = NONE;
byte sum[2 * TASKS];
bool receipt[2 * TASKS];

/* A rank's stream to the shard. */
chan sent[RANKS] = [2] of { byte };
byte receipt_due[RANKS] = NONE; /* Only if receipts travel apart. */

bool dead[RANKS], waiting[RANKS];
byte deaths;
byte share[RANKS] = NONE; /* The cell of the orphan that a meeting has dealt to a rank. */
bool over;

#define FENCED(r) (len(sent[r]) == 0 && receipt_due[r] == NONE)
#define IS_IN_A_CELL(task) (cell[0] == task || cell[1] == task || cell[2] == task)
#define HAS_ARRIVED(r) (dead[r] || waiting[r])

inline run_task() {
  if :: !skips[0] -> sent[me]!PART(task, 0) :: else fi;
  if :: !skips[1] -> sent[me]!PART(task, 1) :: else fi;
#ifndef WITHOUT_FENCE_BEFORE_CLAIM
  FENCED(me);
#endif
  skips[0] = false; skips[1] = false
}

active [RANKS] proctype Rank() {
  byte me = _pid, task;
  bool skips[2];
  {
    do
    :: atomic {
         task = (counter < TASKS -> counter : NONE);
         counter = (counter < TASKS -> counter + 1 : counter);
#ifdef WITHOUT_CELL_IN_THE_CLAIM
       } atomic {
#endif
         cell[me] = task
       }
       if :: task == NONE -> break :: else -> run_task() fi
    od;
    do
    :: atomic { FENCED(me) -> waiting[me] = true }
       !waiting[me];
       if
       :: over -> break
       :: !over && share[me] == NONE
       :: !over && share[me] != NONE ->
          task = cell[share[me]];
          skips[0] = receipt[PART(task, 0)];
          skips[1] = receipt[PART(task, 1)];
          run_task();
          atomic { cell[share[me]] = NONE; share[me] = NONE }
       fi
    od
  } unless { dead[me] }
}

active proctype Shard() {
  byte r, part;
end:
  do
  :: atomic {
       select (r : 0 .. 2);
       if
       :: len(sent[r]) > 0 && receipt_due[r] == NONE ->
          sent[r]?part;
          sum[part]++;
          assert(sum[part] == 1);
#ifdef WITHOUT_RECEIPT_IN_THE_SUM
          receipt_due[r] = part
#else
          receipt[part] = true
#endif
       :: receipt_due[r] != NONE -> receipt[receipt_due[r]] = true; receipt_due[r] = NONE
       :: else
       fi;
       r = 0; part = 0
     }
  /* A sweep. Reading the cells and forgetting are one step, since a task that has left its cell never returns. */
  :: atomic {
       for (part : 0 .. 2 * TASKS - 1) {
         if
#ifdef WITHOUT_SPARING_RUNNING_TASKS
         :: part / 2 < counter -> receipt[part] = false
#else
         :: part / 2 < counter && !IS_IN_A_CELL(part / 2) -> receipt[part] = false
#endif
         :: else
         fi
       }
       part = 0
     }
#ifdef WITHOUT_RECEIPTS_IN_A_REPAIR
  :: atomic { for (part : 0 .. 2 * TASKS - 1) { receipt[part] = false }; part = 0 }
#endif
  od
}

active proctype Death() {
  byte r;
end:
  do
  :: atomic { deaths < RANKS - 1 && !over -> select (r : 0 .. 2); deaths = deaths + !dead[r]; dead[r] = true; r = 0 }
  od
}

/* One orphan is dealt at each meeting, to any survivor. */
active proctype Meeting() {
  byte r, orphan;
end:
  do
  :: atomic {
       !over && HAS_ARRIVED(0) && HAS_ARRIVED(1) && HAS_ARRIVED(2) ->
       orphan = NONE;
       for (r : 0 .. RANKS - 1) {
#ifndef WITHOUT_CUT_OFF
         do :: len(sent[r]) > 0 -> sent[r]?_ :: else -> break od;
         receipt_due[r] = NONE;
#endif
         if :: cell[r] != NONE -> orphan = r :: else fi;
         waiting[r] = false;
         share[r] = NONE
       }
       if
       :: orphan == NONE -> over = true; for (r : 0 .. 2 * TASKS - 1) { assert(sum[r] == 1) }
       :: orphan != NONE && !dead[0] -> share[0] = orphan
       :: orphan != NONE && !dead[1] -> share[1] = orphan
       :: orphan != NONE && !dead[2] -> share[2] = orphan
       fi;
       r = 0; orphan = 0
     }
  od
}
