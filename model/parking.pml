/* A thread that leaves tasks open, since their late sums are parked or since it runs ahead, and those who come after its
 * death. See src/lib/rma/parking.h and src/lib/tasks/replay.h. pool.pml has the rest of the pool.
 *
 * It runs three tasks of two parts with two cells and two places for parcels. Each part goes to either of two shards,
 * and may be held back first. A tally is its last part alone, as beyond a window, and the window may move between two
 * parts. A fence may come at any time, and a parcel may arrive at any time or never. Successors may die too, and one
 * may find the copies unreadable. Another run may send the parts elsewhere, where a delivery does not look.
 * long_tasks.pml and running_ahead.pml give it tasks of three parts.
 *
 * Whatever was fenced must be there after a replay, no finished task may need another run, and no part may count twice.
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#ifndef TASKS
#define TASKS 3
#define PARTS 2
#endif
#if TASKS * PARTS > 8
#define SET short
#else
#define SET byte
#endif
#define NONE 255
#define AT(c, s) (2 * c + s)
#define BIT(part) (1 << (part))
#define OF_TASK(task) (((1 << PARTS) - 1) << ((task) * PARTS))

/* Mirrored memory. Sets of parts are bits. */
byte counter;
byte cell[2] = NONE;
bool is_finished[2], is_repeated[2];
SET added, home, elsewhere; /* The second has the parts for shard 1. */
byte tally_task[4] = NONE;
byte tally_end[4], tally_window[4];
SET parcel[2];

/* The thread's own. */
SET issued, flying, held, parked, waived, fenced;
SET moved;   /* The parts whose window begins with themselves. */
SET of_cell; /* The parts of tasks in cell 1. */
SET needed[2];
bool is_under_way[2];
bool is_dead;

inline add(part, c, s) {
  assert(!(added & BIT(part)));
  added = added | BIT(part);
  if :: tally_task[AT(c, s)] != part / PARTS -> tally_end[AT(c, s)] = 0; tally_window[AT(c, s)] = 0 :: else fi;
  tally_task[AT(c, s)] = part / PARTS;
  if
  :: moved & BIT(part) -> tally_window[AT(c, s)] = part
  :: !(moved & BIT(part)) && part % PARTS == 2 && moved & BIT(part - 1) -> tally_window[AT(c, s)] = part - 1
  :: else
  fi;
  if :: part >= tally_end[AT(c, s)] -> tally_end[AT(c, s)] = part + 1 :: else fi
}

#define HOME(part) ((home >> (part)) & 1)
#define FOR_SHARD(s) (s -> home : ~home)
#define IN_CELL(c) (c -> of_cell : ~of_cell)
#define LOWEST(set) ((set) & -(set))
#define UNCOVERED (flying & ~parked & ~waived)
#ifdef WITHOUT_KEEPING_THE_CELL
#define IS_FREE(c) (!(UNCOVERED & IN_CELL(c)))
#elif defined(WITHOUT_KEEPING_THE_CELL_FOR_WHAT_IS_HELD)
#define IS_FREE(c) (!(flying & ~held & IN_CELL(c)))
#elif defined(WITHOUT_KEEPING_THE_CELL_IN_FLIGHT)
#define IS_FREE(c) (!(held & IN_CELL(c)))
#else
#define IS_FREE(c) (!(flying & IN_CELL(c)))
#endif
#ifdef WITHOUT_KEEPING_THE_PLACE
#define HAS_ROOM(k) (!is_under_way[k])
#else
#define HAS_ROOM(k) (!is_under_way[k] && !(needed[k] & flying))
#endif

active proctype Thread() {
  byte c, k, part;
  bool may_claim = true;
end:
  do
  :: atomic {
       !is_dead && may_claim && counter < TASKS && (IS_FREE(0) || IS_FREE(1)) ->
       c = !IS_FREE(0); cell[c] = counter; is_finished[c] = false;
       if :: c -> of_cell = of_cell | OF_TASK(counter) :: else fi;
       if
       :: waived = waived | OF_TASK(counter)
#ifndef ALWAYS_AHEAD
       :: skip
#endif
       fi;
       counter++; may_claim = false
     }
  :: atomic {
       !is_dead && part < counter * PARTS ->
       if :: skip :: part % PARTS == 1 -> home = home | BIT(part) fi;
       if
#ifdef WITHOUT_KEEPING_THE_WINDOW_FOR_A_COPY
       :: part % PARTS > 0 && !(UNCOVERED & IN_CELL(c)) && !(waived & BIT(part)) -> moved = moved | BIT(part)
#elif defined(WITHOUT_KEEPING_THE_WINDOW_FOR_WHAT_IS_HELD)
       :: part % PARTS > 0 && !(flying & ~held & IN_CELL(c)) -> moved = moved | BIT(part)
#else
       :: part % PARTS > 0 && !(flying & IN_CELL(c)) -> moved = moved | BIT(part)
#endif
       :: skip
       fi;
       if
       :: held = held | BIT(part)
#ifndef WITHOUT_FOLLOWING_WHAT_IS_HELD
       :: !(held & FOR_SHARD(HOME(part)))
#else
       :: skip
#endif
       fi;
       issued = issued | BIT(part); flying = flying | BIT(part); part++
     }
  :: atomic {
       !is_dead && UNCOVERED && (HAS_ROOM(0) || HAS_ROOM(1)) ->
       k = !HAS_ROOM(0); parcel[k] = 0; is_under_way[k] = true;
       if
       :: needed[k] = UNCOVERED
#ifdef WITHOUT_PARKING_ALL_AT_ONCE
       :: needed[k] = UNCOVERED & ~LOWEST(UNCOVERED)
#endif
       fi;
#ifdef WITHOUT_WAITING_FOR_THE_COPY
       parked = parked | needed[k];
#endif
       k = 0
     }
  :: atomic { !is_dead && !UNCOVERED -> fenced = issued & ~waived }
  :: atomic {
       !is_dead && !may_claim && part == counter * PARTS && !UNCOVERED ->
       fenced = issued & ~waived; may_claim = true;
#ifdef WITHOUT_TELLING_RUNNING_AHEAD_APART
       is_finished[c] = true
#else
       is_finished[c] = !(waived & BIT(part - 1))
#endif
     }
  od
}

active [2] proctype Holder() {
  byte s = _pid - 1, part;
end:
  do
  :: d_step { !is_dead && is_under_way[s] -> parcel[s] = needed[s]; parked = parked | needed[s]; is_under_way[s] = false }
  :: d_step { !is_dead && held & FOR_SHARD(s) -> held = held & ~LOWEST(held & FOR_SHARD(s)) }
  :: d_step {
       !is_dead && flying & ~held & FOR_SHARD(s) ->
       do :: flying & ~held & FOR_SHARD(s) & BIT(part) -> break :: else -> part++ od;
       add(part, ((of_cell >> part) & 1), s);
       flying = flying & ~BIT(part); part = 0
     }
  od
}

#define BELOW(bound, c, s) (tally_task[AT(c, s)] == part / PARTS && part < bound[AT(c, s)])
#define IS_COUNTED (BELOW(tally_window, c, 0) || BELOW(tally_window, c, 1) || BELOW(tally_end, c, HOME(part)))
#define IS_OPEN (cell[c] == part / PARTS)

active proctype Successor() {
  byte part, c;
  bool may_die = true, is_unreadable, has_been_unreadable, runs;
  d_step {
    is_dead = true;
    flying = 0; held = 0; parked = 0; waived = 0; needed[0] = 0; needed[1] = 0
  }
again:
  atomic {
    part = 0;
    if :: is_unreadable = false :: may_die -> is_unreadable = true; has_been_unreadable = true fi;
    do
    :: part == counter * PARTS || is_unreadable -> break
    :: else ->
       c = (of_cell >> part) & 1;
       if
#ifdef WITHOUT_ASKING_THE_TALLIES
       :: IS_OPEN && !is_repeated[c] && (parcel[0] | parcel[1]) & BIT(part) -> add(part, c, HOME(part))
#else
       :: IS_OPEN && !is_repeated[c] && (parcel[0] | parcel[1]) & BIT(part) && !IS_COUNTED -> add(part, c, HOME(part))
#endif
       :: else
       fi;
       if :: IS_OPEN && is_finished[c] && part % PARTS == PARTS - 1 -> cell[c] = NONE :: else fi;
       if :: may_die -> may_die = false; goto again :: part++ fi
    od;
    assert(has_been_unreadable || !(fenced & ~added));

    /* Another run adds exactly what the tallies lack. */
    part = 0;
    if :: runs = false :: may_die && has_been_unreadable -> runs = true fi;
    do
    :: part == counter * PARTS -> break
    :: else ->
       c = (of_cell >> part) & 1;
       assert(((added >> part) & 1) == (!IS_OPEN || IS_COUNTED || (elsewhere >> part) & 1));
       if
       :: IS_OPEN ->
          assert(has_been_unreadable || !is_finished[c]);
#ifndef WITHOUT_UNFINISHING_BEFORE_ADOPTION
          is_finished[c] = false;
#endif
#ifndef WITHOUT_MARKING_THE_REPEAT
          is_repeated[c] = true;
#endif
          if :: runs && !(added & BIT(part)) -> added = added | BIT(part); elsewhere = elsewhere | BIT(part) :: else fi
       :: else
       fi;
       part++
    od;
    if :: may_die -> may_die = false; goto again :: skip fi
  }
}
