"""Pools of tasks: each task counts exactly once, and is handed out again only if a run of it was left unfinished."""

from collections import Counter
from typing import NamedTuple

from .history import DONE, GIVE_UP, NEVER, TIMED_OUT, Call, History, Violation, group

THREADS = 2  # The most that call ferry_tasks_next in one rank.
TRIES = 3  # So often may a task be begun in vain.
NEVER_MARK = {"collective", "group", "tasks_next", "give_back", "stop", "abandon", "resume"}


class Run(NamedTuple):
    claim: Call  # The ferry_tasks_next that gave the task.
    handed_in: Call | None  # The thread's next one, unless it gave the task back first.
    finished: Call | None  # The first of those to give OK.
    quit: bool  # It was given back, or its rank entered the end.


class Pool:
    def __init__(self, history: History, begins: list[Call], calls: list[Call], ends: list[Call], notes: list[dict]):
        self.begin = min(begins, key=lambda call: (call.status not in DONE, call.end))
        self.begins = {call.rank: call for call in begins}  # Earlier attempts have timed out.
        self.ends = {call.rank: call for call in reversed(ends)}  # First attempts.
        self.count = self.begin.count
        self.nexts = [call for call in calls if call.op == "tasks_next"]
        self.stopped = any(call.op == "stop" for call in calls)
        ends = [end for end in ends if end.status in DONE | {"LOST", "TASK"}]
        self.end = max(ends, key=lambda end: history.last_heard[end.rank], default=None)
        self.left = {note["rank"] for note in notes if note["note"] == "left"}
        self.dismissals = [call for call in self.nexts if call.status == "OK" and call.task < 0]
        dismissed = {call.rank for call in self.dismissals}
        self.reports = [note for note in notes if note["note"] == "pool_report" and note["rank"] in dismissed]
        threads = group((call for call in calls if call.op != "stop"), lambda call: (call.rank, call.thread))
        self.runs = [run for calls in threads.values() for run in self._runs(sorted(calls, key=lambda call: call.start))]

    def _runs(self, calls: list[Call]):
        for i, claim in enumerate(calls):
            if claim.op == "tasks_next" and claim.status == "OK" and claim.task >= 0:
                outcome = next((c for c in calls[i + 1 :] if c.op == "give_back" or c.status == "OK"), None)
                handed_in = next((c for c in calls[i + 1 : i + 2] if c.op == "tasks_next"), None)
                gave_back = outcome is not None and outcome.op == "give_back"
                left = claim.rank in self.left and handed_in is None
                yield Run(claim, handed_in, None if gave_back else outcome, gave_back or left)

    @property
    def failed(self) -> set[int]:
        """The ranks that failed during it."""
        return set(self.end.failed) - set(self.begin.failed)

    @property
    def claimed(self) -> int | None:
        if not self.stopped:
            return self.count
        return self.reports[0]["claimed"] if self.reports else None


def pools_of(history: History) -> dict[int, Pool]:
    collectives = group((c for c in history.of("collective") if c.pool), lambda call: (call.name, call.pool))
    calls = group(history.of("tasks_next", "give_back", "stop"), lambda call: call.pool)
    notes = group(history.notes["left"] + history.notes["pool_report"], lambda note: note["pool"])
    return {
        number: Pool(history, collectives["tasks_begin", number], made, collectives["tasks_end", number], notes[number])
        for number, made in calls.items()
    }


def check(history: History):
    reads = group((read for read in history.of("pool_read") if read.status in DONE), lambda read: read.pool)
    of_tasks = group(history.of("task_get", "task_add"), lambda call: call.pool)
    failures = (call for call in history.calls if call.status not in DONE | {None, "TASK", "EXPELLED", "CONFLICT"})
    failures = [call for call in failures if call.op not in NEVER_MARK and not call.marks_nothing]
    for number, pool in pools_of(history).items():
        marks = _marks(pool, failures)
        yield from _check_answers(pool)
        yield from _check_marked_pool_fails(pool, marks)
        yield from _check_failed_tasks(history, pool, marks, of_tasks[number])
        if pool.end is None or pool.end.status == "LOST":
            continue
        yield from _check_handouts(history, pool)
        yield from _check_last_answers(pool)
        if pool.end.status == "TASK":
            yield from _check_error(history, pool, marks)
        else:
            yield from _check_sums(pool, reads[number])
            yield from _check_dismissals(history, pool)
            yield from _check_reports(history, pool)


def _marks(pool: Pool, failures: list[Call]) -> list[Call]:
    """Those that may have come while their own rank was in the loop of a watched pool."""
    if not pool.begin.watched:
        return []
    over = {rank: max(call.end for call in calls) for rank, calls in group(pool.nexts, lambda c: c.rank).items()}
    over |= {rank: pool.ends[rank].end if rank in pool.ends else NEVER for rank in pool.left}
    calls = (call for call in failures if call.rank in pool.begins)
    return [call for call in calls if pool.begins[call.rank].start < call.end and call.start < over.get(call.rank, 0)]


def _check_marked_pool_fails(pool: Pool, marks: list[Call]):
    """A call of any thread, if it surely came in the loop. Those on owned memory are Python's, which mark nothing."""
    if pool.end is None or pool.end.status == "LOST":
        return
    for call in marks:
        nexts = [other for other in pool.nexts if other.rank == call.rank]
        last = [other.start for other in nexts if other in pool.dismissals] or [max(other.start for other in nexts)]
        in_loop = call.watched or (pool.begins[call.rank].end < call.start and call.end < min(last))
        if not in_loop or call.rank in pool.end.failed or call.segment == "owned":
            continue
        if pool.end.status in DONE:
            yield Violation("task-error", "a call failed in a watched pool, which ended well", (call, pool.end))
        elif all(mark.status == "LOST" for mark in marks if mark.rank == call.rank and mark.start < call.end):
            yield Violation("task-error", "a loss marked a rank, and the end did not say so", (call, pool.end))


def _check_failed_tasks(history: History, pool: Pool, marks: list[Call], calls: list[Call]):
    """A watched task's call is refused, or gives a timeout before FERRY_GIVE_UP, only after another has failed."""
    for call in calls:
        if call.watched and call.status in TIMED_OUT | {"TASK"} and call.end - call.start < GIVE_UP:
            if call.status == "TASK" and (pool.end is None or call.rank in pool.end.failed):
                continue  # Another run may have passed it.
            causes = (mark for mark in marks if mark.rank == call.rank and mark.start < call.end)
            if not any(not c.watched or c.status not in TIMED_OUT or c.end - c.start >= GIVE_UP for c in causes):
                yield Violation("task-error", "a task's call failed, but no other call of its rank had", (call,))


def _check_answers(pool: Pool):
    dismissed = {}
    for call in sorted(pool.dismissals, key=lambda call: call.end):
        dismissed.setdefault(call.rank, call)
    for call in pool.nexts:
        if call.end == NEVER:
            continue
        if call.status in DONE - {"OK"}:
            yield Violation("task-handout", "ferry_tasks_next must keep warnings for the end", (call,))
        elif not -1 <= call.task < (pool.count if call.status == "OK" else 0):
            yield Violation("task-handout", "no such task may be given", (pool.begin, call))
        elif call.task >= 0 and call.rank in dismissed and dismissed[call.rank].end < call.start:
            yield Violation("task-handout", "a task was given after -1", (dismissed[call.rank], call))


def _check_handouts(history: History, pool: Pool):
    for task, runs in group(pool.runs, lambda run: run.claim.task).items():
        for run in runs:
            failed = run.claim.rank in pool.end.failed
            if run.finished is None and (run.quit or failed):
                continue
            for other in runs:
                if other is run:
                    continue
                # A claim may begin long before its answer, and a rank that has failed may get that late.
                later = run.claim.end + history.settings.skew < other.claim.end
                if (later and other.claim.rank not in pool.end.failed) or (run.finished and other.finished):
                    message = f"task {task} was handed out again, though a run of it was not left unfinished"
                    yield Violation("task-handout", message, (run.claim, run.finished, other.claim, pool.end))


def _check_last_answers(pool: Pool):
    """A survivor's loop ends with FERRY_ERR_TASK only if the pool does, and with -1 only if it does not."""
    wrong = pool.dismissals if pool.end.status == "TASK" else [call for call in pool.nexts if call.status == "TASK"]
    for call in wrong:
        if call.rank not in pool.end.failed:
            yield Violation("task-error", "the loop and the end disagree about the error", (call, pool.end))


def _check_sums(pool: Pool, reads: list[Call]):
    for read in reads if pool.claimed is not None else ():
        adds = range(read.first_task, pool.claimed, read.every)
        wanted = "".join("1" if task in adds else "0" for task in range(len(read.least)))
        if read.invalid or not read.least == read.most == wanted:
            wrong = [task for task, times in enumerate(zip(read.least, read.most, wanted)) if len(set(times)) > 1]
            yield Violation("task-once", f"tasks {wrong} did not count as they should", (pool.end, read))


def _check_dismissals(history: History, pool: Pool):
    """Nobody is given -1 until some thread has come back from each task."""
    if not pool.dismissals or pool.claimed is None:
        return
    first = min(pool.dismissals, key=lambda call: call.end)
    if extra := [run.claim for run in pool.runs if run.claim.task >= pool.claimed]:
        yield Violation("task-handout", "a task was given that the report does not count as claimed", (extra[0],))
    back = {run.claim.task for run in pool.runs if run.handed_in and not history.before(first.end, run.handed_in)}
    if _all_recorded(history, pool) and (missing := set(range(pool.claimed)) - back):
        yield Violation("task-handout", f"-1 was given before tasks {sorted(missing)} were finished", (first,))


def _check_reports(history: History, pool: Pool):
    if len({(report["claimed"], report["repeated"]) for report in pool.reports}) > 1:
        yield Violation("task-report", "the ranks' reports differ", tuple(pool.reports))
    most = sum(run.quit for run in pool.runs) + THREADS * len(pool.failed) + len(pool.left)
    for report in pool.reports[:1]:
        if report["claimed"] != pool.claimed:
            yield Violation("task-report", "not every task was claimed", (pool.begin, report))
        elif report["repeated"] > most and _all_recorded(history, pool):
            yield Violation("task-report", f"at most {most} tasks had to be repeated", (report, pool.end))


def _check_error(history: History, pool: Pool, marks: list[Call]):
    """The client's runs never differ. A rank that failed amid a claim may have had any task."""
    if marks:
        return
    last = {(call.rank, call.thread): call for call in sorted(pool.nexts, key=lambda call: call.start)}
    claiming = {call.rank for call in last.values() if call.status != "OK"} & pool.failed
    unfinished = [run for run in pool.runs if run.finished is None]
    finished = {run.claim.task for run in pool.runs if run.finished}
    in_vain = Counter(run.claim.task for run in unfinished if run.claim.rank not in claiming or run.quit)
    nobody_left = set(history.ranks) - set(pool.end.failed) <= pool.left
    if max(in_vain.values(), default=0) + len(claiming) >= TRIES or nobody_left or not _all_recorded(history, pool):
        return

    def explain(runs: list[Run]) -> bool:
        runners = ({run.claim.rank for run in some} for some in group(runs, lambda run: run.claim.task).values())
        in_open_tasks = {run.claim.rank for run in runs if run.claim.task not in finished}
        if _leave_only_the_last(history, pool, claiming | (in_open_tasks & pool.failed)):
            return True
        return any(_leave_no_spare(history, pool, claiming | (ranks & pool.failed)) for ranks in [set(), *runners])

    if not explain(unfinished):
        yield Violation("task-error", "no task was begun three times in vain, and ranks were left", (pool.end,))
    elif not explain([run for run in unfinished if not run.quit]):
        yield Violation("given-back", "a run that was given back has counted as a death", (pool.end,))


def _crashed_nodes(history: History, pool: Pool, victims: set[int]) -> set[int]:
    nodes = {history.node_of[rank] for rank in victims}
    gone = {node for f in history.faults if f.start < pool.end.end and history.destroys(f) for node in f.nodes}
    return nodes & gone if history.knows_faults else nodes


def _are_two_deaths(history: History, pool: Pool, victims: set[int]) -> bool:
    """The ranks of a node that crashed are one death, unless a fault has killed some of them apart."""
    nodes = {history.node_of[rank] for rank in victims}
    apart = not history.knows_faults or any(f.effect == "kill_ranks" and victims & set(f.ranks) for f in history.faults)
    return len(nodes) >= 2 or (len(victims) >= 2 and (apart or not _crashed_nodes(history, pool, victims)))


def _leave_only_the_last(history: History, pool: Pool, victims: set[int]) -> bool:
    """Two died with tasks that nobody finished. One rank was left; or one node, if a node was among the two."""
    survivors = set(history.ranks) - set(pool.end.failed)
    one_node = len({history.node_of[rank] for rank in survivors}) == 1
    is_last = len(survivors) == 1 or (one_node and bool(_crashed_nodes(history, pool, victims)))
    return is_last and _are_two_deaths(history, pool, victims)


def _leave_no_spare(history: History, pool: Pool, victims: set[int]) -> bool:
    """Two died with one task. A node was among them, and one more crash could lose data."""
    survivors = set(history.ranks) - set(pool.end.failed)
    if not _are_two_deaths(history, pool, victims) or not _crashed_nodes(history, pool, victims):
        return False
    warned = (call for call in history.calls if call.status == "UNPROTECTED")
    if any(pool.begin.start < call.end and call.start < pool.end.end for call in warned):
        return True
    return len(history.machines_of(history.node_of[rank] for rank in survivors)) == 1


def _all_recorded(history: History, pool: Pool) -> bool:
    """Whether every rank that took part has a record that is whole, or goes on past the pool."""
    ranks = set(history.ranks) - set(pool.begin.failed) - history.whole
    return all(history.last_heard.get(rank, 0) > pool.end.end + history.settings.skew for rank in ranks)
