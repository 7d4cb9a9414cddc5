/* A thread that runs ahead of its fences, as src/lib/tasks/open_tasks.h and backlog.h have it. pool.pml has the rest of
 * the pool. Whenever the rank dies, the cells and tallies must say exactly which parts are missing.
 *
 * It runs three tasks of three parts with two cells. Each part goes to either of two shards, at once or from the
 * task's backlog. A tally is its last part alone, as beyond a window, and the window may move between two parts.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define TASKS 3
#define PARTS 3
#define NONE 255
#define AT(c, s) (2 * c + s)

byte counter;
byte cell[2] = NONE;
bit home[TASKS * PARTS], sum[TASKS * PARTS];
byte tally_task[4] = NONE;
byte tally_end[4], tally_window[4];

chan sent[2] = [2 * PARTS] of { byte, byte, byte }; /* The cell, the part among those of all tasks, and the window. */
chan backlog[4] = [PARTS] of { byte, byte };
byte in_flight[2];
bool is_dead;

#define HAS_BACKLOG(c) (len(backlog[AT(c, 0)]) + len(backlog[AT(c, 1)]) > 0)
#if defined(WITHOUT_KEEPING_THE_CELL_IN_FLIGHT)
#define IS_FREE(c) (!HAS_BACKLOG(c))
#elif defined(WITHOUT_KEEPING_THE_CELL_FOR_A_BACKLOG)
#define IS_FREE(c) (in_flight[c] == 0)
#else
#define IS_FREE(c) (in_flight[c] == 0 && !HAS_BACKLOG(c))
#endif

active proctype Thread() {
  byte c, s, part, window;
end:
  do
  :: atomic {
       !is_dead && part == counter * PARTS && counter < TASKS && (IS_FREE(0) || IS_FREE(1)) ->
       c = !IS_FREE(0); cell[c] = counter; counter++; window = part
     }
  :: atomic {
       !is_dead && part < counter * PARTS ->
       if :: s = 0 :: part % PARTS == 1 -> s = 1 fi;
       home[part] = s;
       if
#ifdef WITHOUT_KEEPING_THE_WINDOW_FOR_A_BACKLOG
       :: in_flight[c] == 0 -> window = part
#else
       :: in_flight[c] == 0 && !HAS_BACKLOG(c) -> window = part
#endif
       :: skip
       fi;
       if
       :: backlog[AT(c, s)]!part, window
#ifdef WITHOUT_FOLLOWING_THE_BACKLOG
       :: true ->
#else
       :: len(backlog[AT(c, s)]) == 0 ->
#endif
          sent[s]!c, part, window; in_flight[c]++
       fi;
       part++; s = 0
     }
  od
}

active [2] proctype Shard() {
  byte s = _pid - 1, c, part, window;
end:
  do
  :: atomic {
       !is_dead && len(backlog[AT(0, s)]) + len(backlog[AT(1, s)]) > 0 ->
       if :: backlog[AT(0, s)]?part, window :: backlog[AT(1, s)]?part, window -> c = 1 fi;
       sent[s]!c, part, window; in_flight[c]++;
       c = 0; part = 0; window = 0
     }
  :: atomic {
       !is_dead && len(sent[s]) > 0 ->
       sent[s]?c, part, window;
       in_flight[c]--; sum[part] = 1;
       if :: tally_task[AT(c, s)] != part / PARTS -> tally_end[AT(c, s)] = 0 :: else fi;
       tally_task[AT(c, s)] = part / PARTS; tally_window[AT(c, s)] = window;
       if :: part >= tally_end[AT(c, s)] -> tally_end[AT(c, s)] = part + 1 :: else fi;
       c = 0; part = 0; window = 0
     }
  od
}

#define BELOW(bound, c, s) (tally_task[AT(c, s)] == part / PARTS && part < bound[AT(c, s)])
active proctype Successor() {
  byte part, c;
  atomic {
    is_dead = true;
    do
    :: part == counter * PARTS -> break
    :: else ->
       c = (cell[1] == part / PARTS);
       if
       :: cell[c] != part / PARTS -> assert(sum[part])
       :: else ->
          assert(sum[part] == (BELOW(tally_window, c, 0) || BELOW(tally_window, c, 1) || BELOW(tally_end, c, home[part])))
       fi;
       part++
    od
  }
}
