/* Three launchers around a store that is restored to an older state (src/core/canvass). No agent may be shown an event
 * in a place where others have had another, and none may be confirmed with less than others have been shown.
 *
 * A log is a number: its events are the digits in base 4, and each names its writer. Launchers are paused at any
 * point, and a write lands at any time after it was allowed. An answer is heard as it is given: one that took longer
 * would only name less than its sender knows by then, and what the store has lost was known before the question.
 *
 * Time is abstract. Any launcher may pass for silent at any moment, but for the assumption: the witness, which knows
 * all that the store has lost, is heard. Or there is no witness, but each launcher can see the loss and
 * more than half know what was lost.
 *
 * Launcher 0 may be a newcomer. Then its first event is its arrival, and only those ask it whose log has that. It
 * introduces itself to the others at any time. By the assumption a witness does so before they have finished listening.
 *
 * After a mere outage the store may prove that it has lost nothing, which ends an inquiry at any moment. A question from
 * one who has found its log in the store is only compared by a launcher that has no doubt of its own.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define N 3
#define NOBODY 3
#define LONGEST 2
#define EVERYBODY 7

#define LENGTH(a) ((a > 0) + (a >= 4) + (a >= 16))
#define BEGINS(a, b) (a == 0 || a == b || a == b >> 2 || a == b >> 4)
#define DIFFER(a, b) (!BEGINS(a, b) && !BEGINS(b, a))

typedef Launcher {
  byte log;
  byte ahead;    /* The longest that another has named. Of two that differ, one will differ from this log too. */
  byte awaited;  /* A set of launchers. */
  bool is_away, is_listening, has_answer, has_lost, has_forked, is_writing
};
Launcher launcher[N];
byte store, shown, witness = NOBODY;
bool is_removed, has_newcomer, has_gone_back;

#define ME launcher[i]
#define HAS_ARRIVAL(a) (!has_newcomer || (a & 3) == 1 || (a >> 2) == 1)
#define OTHERS (EVERYBODY & ~(1 << i) & ~(HAS_ARRIVAL(ME.log) -> 0 : 1))

#ifdef WITHOUT_A_MAJORITY
#define HAS_MAJORITY true
#else
#define HAS_MAJORITY ME.has_answer /* With itself, that is two of three. */
#endif
#ifdef WITHOUT_WAITING_FOR_THE_LONGEST
#define IS_BEHIND false
#else
#define IS_BEHIND (ME.ahead != 0)
#endif
#define MAY_ACT (ME.awaited == 0 && !ME.is_listening && (!ME.has_lost || HAS_MAJORITY) && !IS_BEHIND && !ME.has_forked)

inline doubt() {
  ME.awaited = OTHERS;
#ifndef WITHOUT_LISTENING
  ME.is_listening = has_newcomer && i != 0; /* Otherwise there is nothing to hear. */
#endif
  ME.has_answer = false
}

inline hear(who, claim) {
  if
  :: DIFFER(who.log, claim) || DIFFER(who.ahead, claim) ->
#ifndef WITHOUT_COMPARING_LOGS
    who.has_forked = true;
#endif
    skip
  :: else -> if :: claim > who.log && claim > who.ahead -> who.ahead = claim :: else fi
  fi
}

inline deliver() {
  assert(!DIFFER(ME.log, shown));
  if :: BEGINS(shown, ME.log) -> shown = ME.log :: else fi
}

inline look() {
#ifndef WITHOUT_ASKING_AFTER_AN_ABSENCE
  if :: ME.is_away -> doubt() :: else fi;
#endif
  ME.is_away = false;
  if
  :: BEGINS(ME.log, store) ->
    if /* One who is still asking also asks whom it has just read of. */
    :: (ME.is_listening || ME.awaited != 0) && !HAS_ARRIVAL(ME.log) && HAS_ARRIVAL(store) -> ME.awaited = ME.awaited | 1
    :: else
    fi;
    ME.log = store;
    ME.has_lost = false;
    ME.has_answer = false;
    claim = ME.ahead;
    ME.ahead = 0;
    hear(ME, claim);
    claim = 0
  :: else ->
    if :: !ME.has_lost -> doubt() :: else fi;
    ME.has_lost = true
  fi;
#ifdef WITHOUT_WITHHOLDING_EVENTS
  deliver();
#endif
  if
  :: ME.has_forked || (MAY_ACT && DIFFER(ME.log, store)) -> is_removed = true
  :: MAY_ACT && ME.has_lost && BEGINS(store, ME.log) -> store = ME.log
  :: MAY_ACT && !ME.has_lost ->
    deliver();
    assert(ME.log == shown); /* It confirms. */
    if :: LENGTH(ME.log) < LONGEST -> ME.is_writing = true :: skip fi
  :: else
  fi
}

inline hear_question(who) {
  if
  :: !ME.has_lost && !ME.is_away && who.awaited == 0 && !who.is_listening && !DIFFER(who.log, ME.log)
  :: else -> hear(who, ME.log)
  fi
}

#ifdef WITHOUT_A_SOUND_PROOF
#define CAN_PROVE (ME.awaited != 0 && !ME.has_lost)
#else
#define CAN_PROVE (ME.awaited != 0 && !ME.has_lost && !has_gone_back)
#endif

inline ask(j) {
  if
  :: if :: i != 0 || HAS_ARRIVAL(launcher[j].log) -> hear_question(launcher[j]) :: else fi;
    hear(ME, launcher[j].log);
    ME.has_answer = ME.has_lost
  :: j != witness
  fi;
  ME.awaited = ME.awaited & ~(1 << j)
}

inline be_told() {
#ifndef WITHOUT_INTRODUCTIONS
  if :: !HAS_ARRIVAL(ME.log) -> hear(ME, launcher[0].log) :: else fi;
#endif
  skip
}

#define NEXT ((i + 1) % N)
#define LAST ((i + 2) % N)
#define IS_ASKED(j) (ME.awaited & 1 << j || (ME.has_lost && !ME.has_answer && OTHERS & 1 << j))

proctype machine(byte i) {
  byte claim;
end:
  do
  :: atomic { !is_removed && !ME.is_writing -> look() }
  :: atomic { IS_ASKED(NEXT) -> ask(NEXT) }
  :: atomic { IS_ASKED(LAST) -> ask(LAST) }
  :: atomic { i != 0 && !HAS_ARRIVAL(ME.log) -> be_told() }
  :: atomic { ME.is_listening -> if :: be_told() :: witness != 0 fi; ME.is_listening = false }
  :: atomic { CAN_PROVE -> ME.awaited = 0 }
  :: atomic { MAY_ACT -> deliver() }
  :: atomic {
      ME.is_writing ->
      ME.is_writing = false;
      if :: LENGTH(store) == LENGTH(ME.log) -> store = 4 * store + i + 1 :: else fi
    }
  od
}

#define L(i) launcher[i]
#define KNOWS_ALL(i) (BEGINS(L(0).log, L(i).log) && BEGINS(L(1).log, L(i).log) && BEGINS(L(2).log, L(i).log))
#define SEES_LOSS(i) (LENGTH(L(i).log) > LENGTH(backup) && !L(i).is_writing)

active proctype restore() {
  byte backup;
end:
  atomic {
    store > 0;
    backup = store;
    do :: backup > 0 -> backup = backup >> 2 :: break od;
    if
    :: KNOWS_ALL(0) -> witness = 0
    :: has_newcomer && KNOWS_ALL(1) -> witness = 1 /* The rest are alike. */
    :: SEES_LOSS(0) && SEES_LOSS(1) && SEES_LOSS(2) && KNOWS_ALL(0) + KNOWS_ALL(1) + KNOWS_ALL(2) > 1
    :: backup = store; witness = 0 /* A mere outage. */
    fi;
    has_gone_back = store != backup;
    store = backup;
    backup = 0;
    L(0).is_away = true; L(1).is_away = true; L(2).is_away = true
  }
}

init {
  atomic {
    if :: has_newcomer = true :: skip fi;
    run machine(0); run machine(1); run machine(2)
  }
}
