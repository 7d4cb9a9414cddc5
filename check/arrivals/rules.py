"""Judges the records of a job whose ranks come back. ../PROMISES.md says which rule covers which promise."""

from collections import Counter
from collections.abc import Iterator

from ..checker.history import DONE, NEVER, TIMED_OUT, Call, History, Violation, group
from . import cells, groups, heirs, mail, roster
from .lives import doomed_since, rank_of


def check_statuses(history: History) -> Iterator[Violation]:
    """No fault here may lose memory or end a pool."""
    doomed = doomed_since(history)
    for call in history.calls:
        is_expelled = call.status == "EXPELLED" and doomed.get(call.rank, NEVER) < call.end
        allowed = {"STATE"} if call.op == "trespass" else DONE | TIMED_OUT
        allowed = allowed | {"DEAD_RANK"} if call.op == "receive" else allowed  # `dead-sender` judges that.
        is_gone = call.op == "inherit" and call.status not in allowed and heirs.may_be_refused(history, call)
        if call.status and call.status not in allowed and not is_expelled and not is_gone:
            yield Violation("status", "nothing allows this status", (call,))


def check_mutexes(history: History) -> Iterator[Violation]:
    """A holder swaps its id into the guarded word, and out again."""
    doomed = doomed_since(history)
    for note in history.notes["entered"]:
        if note["found"] != -1 and not (note["taken_over"] and doomed.get(note["found"], NEVER) < note["t"]):
            yield Violation("mutex", "it was taken from a living holder, or from a dead one without a word", (note,))
    for note in history.notes["left"]:
        if note["found"] != note["rank"]:
            yield Violation("mutex", "another had entered while it was held", (note,))


def _repeats(history: History) -> list[list[Call]]:
    claims = (call for call in history.of("next") if call.status == "OK" and call.task >= 0)
    return [runs for runs in group(claims, lambda call: (call.step, call.task)).values() if len(runs) > 1]


def check_pools(history: History) -> Iterator[Violation]:
    for note in history.notes["sums"]:
        if (note["least"], note["most"], note["shared"]) != (1, 1, note["terms"]):
            yield Violation("task-once", "some term was not added exactly once", (note,))
    doomed, unfinished = doomed_since(history), list[Call]()
    for runs in _repeats(history):
        # A life that was frozen may record its claim after the repeat, so the order is that of the deaths.
        *earlier, _ = sorted(runs, key=lambda run: (doomed.get(run.rank, NEVER), run.end))
        unfinished += earlier
        is_own = len({run.rank for run in runs}) < len(runs)
        if is_own or any(doomed.get(run.rank, NEVER) > max(each.end for each in runs) for run in earlier):
            yield Violation("task-repeat", "a task was run again, though its process lived", tuple(runs))
    for runs in group(unfinished, lambda run: run.rank).values():
        if len(runs) > runs[0].in_hand:
            yield Violation("task-repeat", "a death cost more tasks than it may", tuple(runs))


def check_progress(history: History) -> Iterator[Violation]:
    for note in history.notes["stuck"]:
        yield Violation("progress", f"waited in vain for {note['for']}")
    for note in history.notes["exits"]:
        if any(code != bool(history.notes["all_died"]) for code in note["codes"]):
            yield Violation("exit", f"the launchers exited with {note['codes']}")


RULES = [check_statuses, check_mutexes, check_pools, check_progress, cells.check, roster.check_agreement]
RULES += [roster.check_counting, roster.check_deaths, roster.check_news, roster.check_entries]
RULES += [mail.check_signals, mail.check_dead_senders, groups.check, heirs.check]


def judge(history: History) -> list[Violation]:
    return [violation for rule in RULES for violation in rule(history)]


def coverage(history: History) -> Counter[str]:
    """What the rules had to judge."""
    begins = (call for call in history.of("collective") if call.name == "begin" and call.status in DONE)
    taken = [note for note in history.notes["entered"] if note["found"] != -1]
    counts = {
        "newcomers": sum(note["newcomer"] for note in history.notes["entry"]),
        "newcomers in open pools": sum(not roster.is_counted(call) for call in begins),
        "mutexes of the dead": len(taken),
        "mutexes of a rank's earlier process": sum(rank_of(note["found"]) == rank_of(note["rank"]) for note in taken),
        "pools": len({note["step"] for note in history.notes["sums"]}),
        "pools that ran ahead": len({note["step"] for note in history.notes["sums"] if note["depth"]}),
        "repeated tasks": len(_repeats(history)),
        "signals of newcomers": sum(call.signal >> 32 > 0 for call in history.of("open")),
        "waits for dead senders": sum(call.status == "DEAD_RANK" for call in history.of("receive")),
        "deaths in groups": len({call.step for call in history.of("meet") if call.status == "RANKS_FAILED"}),
        "early writes": len(history.of("trespass")),
        "heirs": len(history.notes["heir"]),
        "outputs that heirs read": sum(call.status in DONE for call in history.of("inherit")),
    }
    return Counter(counts)
