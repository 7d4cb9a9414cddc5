"""The letters and signals that the lives of each rank sent, and what waits for them gave."""

from collections.abc import Iterator

from ..checker.history import DONE, NEVER, History, Violation, group
from .cells import Highest
from .lives import doomed_since, rank_of
from .roster import rounds


def check_signals(history: History) -> Iterator[Violation]:
    sent = {(rank_of(call.rank), call.stamp): call.start for call in history.of("send")}
    posts = group((call for call in history.of("post") if call.status in DONE), lambda call: rank_of(call.rank))
    answered = (call for call in history.of("receive") if call.status in DONE)
    for sender, waits in group(answered, lambda call: call.sender).items():
        safe = Highest([*((post.end, post.stamp) for post in posts[sender]), *((w.end, w.seen) for w in waits)])
        for wait in waits:
            if wait.seen <= wait.above or (wait.seen and sent.get((sender, wait.seen), NEVER) > wait.end):
                yield Violation("signal", "a wait ended well, though no such signal had been sent", (wait,))
            elif wait.seen < (stamp := safe.before(wait.start)):
                yield Violation("signal", f"the signal {divmod(stamp, 1 << 32)} had been flushed or seen", (wait,))
    for call in history.of("open"):
        if call.status in DONE and call.oldest < call.signal:
            yield Violation("signal", "the signal was seen without its data", (call,))


def check_dead_senders(history: History) -> Iterator[Violation]:
    """A life is at work once a collective has counted it, or a letter of it was accepted."""
    doomed = doomed_since(history)
    signs = [(call.end, call.rank) for call in history.of("send") if call.status in DONE]
    signs += [(each.first.end, life) for each in rounds(history) for life in each.members.values() if life is not None]
    at_work = {life: time for time, life in sorted(signs, reverse=True)}
    lives = group(at_work, rank_of)
    for wait in (call for call in history.of("receive") if call.status == "DEAD_RANK"):
        is_in_job = wait.end < doomed.get(wait.rank, NEVER)
        for life in lives[wait.sender] if is_in_job else ():
            if at_work[life] < wait.start and wait.end < doomed.get(life, NEVER):
                yield Violation("dead-sender", f"life {life} was at work", (wait,))
