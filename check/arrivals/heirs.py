"""What heirs read of a pool's output. Their reads of cells and mail are judged with everybody else's."""

from collections.abc import Iterator

from ..checker.history import DONE, Call, History, Violation

TERMS = 4  # Of a task. Its words are those from TERMS * task on.


def may_be_refused(history: History, read: Call) -> bool:
    """Partial sums go at the end of the pool, and the output at the end of the step."""
    last = {"STATE": "end", "ARGUMENT": "free", "BOUNDS": "free"}.get(read.status or "")
    return any((call.step, call.name) == (read.step, last) for call in history.of("collective"))


def _target_of(word: int, holders: list[int]) -> int:
    task, term = divmod(word, TERMS)
    return holders[(task + term * term) % len(holders)]


def _check_read(read: Call, claimed: set[int], confirmed: set[int]) -> Iterator[Violation]:
    where = f"heir {read.rank} in step {read.step}, on rank {read.target}"
    counts = dict(read.counts)
    words = (word for task in claimed for word in range(TERMS * task, TERMS * (task + 1)))
    own = {word for word in words if _target_of(word, read.holders) == read.target}
    if wrong := [word for word, count in counts.items() if count != 1 or word not in own]:
        yield Violation("exactly-once", f"words {wrong[:8]} had other terms than were added", (where,))
    if missing := sorted(word for word in own - set(counts) if word // TERMS in confirmed):
        yield Violation("flushed", f"{len(missing)} confirmed terms were missing, from word {missing[0]} on", (where,))
    if early := [word for word in read.flagged if word not in counts]:
        yield Violation("order", f"the flags of words {early[:8]} came without their terms", (where,))
    # The shared word gets each term just after the task's own word.
    if not sum(word // TERMS in confirmed for word in own) <= read.shared <= len(counts):
        yield Violation("order", f"the shared word had {read.shared} of {len(counts)} terms", (where,))


def check(history: History) -> Iterator[Violation]:
    reads = [call for call in history.of("inherit") if call.status in DONE]
    calls = [call for call in history.of("next", "fence") if call.status in DONE]
    for step in {read.step for read in reads}:
        claimed = {call.task for call in calls if call.step == step and call.op == "next" and call.task >= 0}
        confirmed = {task for call in calls if call.step == step for task in call.confirms or ()}
        first: dict[object, Call] = {}
        for read in (read for read in reads if read.step == step):
            yield from _check_read(read, claimed, confirmed)
            other = first.setdefault(read.target, read)
            if (read.counts, read.shared) != (other.counts, other.shared):
                yield Violation("taken-back", f"heirs {other.rank} and {read.rank} differ on rank {read.target}")
    latest = max((call.step for call in history.of("collective") if call.name == "admit" and call.status), default=0)
    for note in history.notes["heir"]:
        if note["step"] < latest:
            yield Violation("entry", f"an heir was given a step before {latest}", (note,))
    if history.notes["all_died"] and not history.notes["heir"]:
        yield Violation("progress", "all ranks died, and no heir came")
