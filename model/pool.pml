/* A pool of tasks, as src/lib/tasks runs it: every part of every task must count exactly once, whoever fails.
 *
 * Three ranks run TASKS tasks of two parts, and up to two ranks fail, at any step. One shard takes all sums; it is as
 * durable as failover.pml shows, but may be copied to a new holder at any time. What a failed rank has sent may still
 * arrive, in part or whole, until a meeting has cut it off. One of the failed may come back, at any moment between two
 * meetings, and may be the next to fail.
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
byte tally_task[RANKS] = NONE; /* The shard has one tally for each cell: whose it is, and a bit for each part. */
byte tally_parts[RANKS];

/* A rank's stream to the shard. A receipt is 4 * cell + part. */
chan sent[RANKS] = [2] of { byte };
byte receipt_due[RANKS] = NONE; /* Only if receipts travel apart. */

bool dead[RANKS], waiting[RANKS];
byte deaths;
byte share[RANKS] = NONE; /* The cell of the orphan that a meeting has dealt to a rank. */
bool over, has_met, has_returned;

#define FENCED(r) (len(sent[r]) == 0 && receipt_due[r] == NONE)
#define HAS_PART(c, number) (tally_task[c] == cell[c] && (tally_parts[c] >> number & 1))
#define HAS_ARRIVED(r) (dead[r] || waiting[r])

inline record(receipt) {
#ifndef WITHOUT_REPLACING_THE_TALLY
  if :: tally_task[receipt / 4] != receipt % 4 / 2 -> tally_parts[receipt / 4] = 0 :: else fi;
#endif
  tally_task[receipt / 4] = receipt % 4 / 2;
  tally_parts[receipt / 4] = tally_parts[receipt / 4] | 1 << receipt % 2
}

inline cut_off(r) {
  do :: len(sent[r]) > 0 -> sent[r]?_ :: else -> break od;
  receipt_due[r] = NONE
}

inline run_task(c) {
  if :: !skips[0] -> sent[me]!4 * c + PART(task, 0) :: else fi;
  if :: !skips[1] -> sent[me]!4 * c + PART(task, 1) :: else fi;
#ifndef WITHOUT_FENCE_BEFORE_CLAIM
  FENCED(me);
#endif
  skips[0] = false; skips[1] = false
}

inline run_again(c) {
  task = cell[c];
  skips[0] = HAS_PART(c, 0);
  skips[1] = HAS_PART(c, 1);
  run_task(c)
}

active [RANKS] proctype Rank() {
  byte me = _pid, task;
  bool skips[2];
start:
  skip;
  {
    if
#if defined(WITHOUT_HEEDING_EARLIER_MEETINGS)
    :: cell[me] != NONE -> run_again(me)
#elif !defined(WITHOUT_INHERITING)
    :: cell[me] != NONE && !has_met -> run_again(me)
#endif
    :: else
    fi;
    do
    :: has_met -> break
    :: atomic {
         !has_met;
         task = (counter < TASKS -> counter : NONE);
         counter = (counter < TASKS -> counter + 1 : counter);
#ifdef WITHOUT_CELL_IN_THE_CLAIM
       } atomic {
#endif
         cell[me] = task
       }
       if :: task == NONE -> break :: else -> run_task(me) fi
    od;
    do
    :: atomic { FENCED(me) -> waiting[me] = true }
       !waiting[me];
       if
       :: over -> break
       :: !over && share[me] == NONE
       :: !over && share[me] != NONE ->
          run_again(share[me]);
          atomic { cell[share[me]] = NONE; share[me] = NONE }
       fi
    od
  } unless { dead[me] };
end:
  atomic {
    dead[me] && !over && !has_returned;
#ifndef WITHOUT_CUT_OFF_BEFORE_A_NEWCOMER
    cut_off(me);
#endif
    has_returned = true; dead[me] = false; waiting[me] = false;
    task = 0; skips[0] = false; skips[1] = false
  }
  goto start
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
          sum[part % 4]++;
          assert(sum[part % 4] == 1);
#ifdef WITHOUT_RECEIPT_IN_THE_SUM
          receipt_due[r] = part
#else
          record(part)
#endif
       :: receipt_due[r] != NONE -> record(receipt_due[r]); receipt_due[r] = NONE
       :: else
       fi;
       r = 0; part = 0
     }
#ifdef WITHOUT_RECEIPTS_IN_A_REPAIR
  :: atomic { for (r : 0 .. RANKS - 1) { tally_parts[r] = 0 }; r = 0 }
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
       has_met = true;
       for (r : 0 .. RANKS - 1) {
#ifndef WITHOUT_CUT_OFF
         cut_off(r);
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
