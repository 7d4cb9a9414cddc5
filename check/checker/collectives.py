"""Collectives: the same outcome on all survivors, and an outcome that fits what happened."""

from .history import DONE, NEVER, Call, History, Violation, group


def carried_out(call: Call) -> bool:
    return call.status in DONE or call.status in ("LOST", "TASK", "NOT_SAVED")


def first_reports(history: History) -> dict[int, Call]:
    """For each failed rank, the first collective to return that named it."""
    reports = {}
    for call in sorted(filter(carried_out, history.of("collective")), key=lambda call: call.end):
        for rank in call.failed or ():
            reports.setdefault(rank, call)
    return reports


def check(history: History):
    by_index = group(history.of("collective"), lambda call: call.index)
    last = {call.rank: call.index for call in history.of("collective") if carried_out(call)}
    failed_before, told, refusals = {}, {}, {call.save: call for call in history.of("refuse_save")}
    for index, attempts in sorted(by_index.items()):
        entered = {call.rank: call for call in attempts}  # Earlier attempts timed out before they entered.
        done = [call for call in entered.values() if carried_out(call) or call.status == "ARGUMENT"]
        survivors = [
            call for call in done if last.get(call.rank, 0) > index or history.ends.get(call.rank) == "finished"
        ]
        for call in done if survivors else ():
            if _outcome(call) == _outcome(survivors[0]):
                continue
            if call in survivors:
                yield Violation("agreement", "survivors got different outcomes", (survivors[0], call))
            elif not _may_be_decided_afresh(history, attempts):
                yield Violation("agreement", "a rank saw another outcome, and then failed", (survivors[0], call))
        for call in done:
            # A refused call announces no failures, and nothing can be asked after finalizing.
            if call.failed is not None and carried_out(call):
                refusal = refusals.get(call.save) if call.name == "save" else None
                known = told.get(call.rank, set())
                yield from _check_failed_set(call, failed_before.get(call.rank, set()), known, refusal)
                yield from _check_participants(history, call, entered)
                yield from _check_results(history, call, entered, failed_before.get(call.rank, set()))
                yield from _check_half_done(history, call, entered, failed_before.get(call.rank, set()))
                if call.name == "save" and call.status in DONE and failed_before.get(call.rank, set()) - known:
                    hidden = failed_before[call.rank] - known
                    message = f"it went ahead, though no status had said that ranks {hidden} had failed"
                    yield Violation("save", message, (call,))
                failed_before[call.rank] = set(call.failed)
                if call.status in ("RANKS_FAILED", "NOT_SAVED"):
                    told[call.rank] = set(call.failed)

    ids = group((call for call in history.of("collective") if call.id), lambda call: call.id)
    for calls in ids.values():
        if calls[0].index != calls[-1].index:
            yield Violation("allocation", "a segment's id was used again", (calls[0], calls[-1]))


def _may_be_decided_afresh(history, attempts) -> bool:
    """Two nodes hold an outcome before anyone leaves with it, so both must have gone meanwhile."""
    skew = history.settings.skew
    start, end = attempts[0].start - skew, max(call.end for call in attempts if call.end < NEVER) + skew
    crashes = (f for f in history.faults if history.destroys(f) and f.start < end and start < f.healed)
    return not history.knows_faults or len({node for crash in crashes for node in crash.nodes}) > 1


def _outcome(call: Call):
    return call.name, call.status, call.failed, call.values, call.id, call.sizes


def _check_failed_set(call, before, told, refusal):
    failed = set(call.failed)
    if not before <= failed or call.rank in failed:
        yield Violation("failed-set", f"the failed ranks were {sorted(before)} before", (call,))
    elif refusal:
        if call.status in DONE:
            yield Violation("save", "it went ahead, though a rank had refused it", (refusal, call))
    elif call.status == "NOT_SAVED" and failed != told:
        pass  # They have just failed, or another status has hidden them.
    elif call.status in DONE | {"NOT_SAVED"} and (call.status in ("RANKS_FAILED", "NOT_SAVED")) != (failed != before):
        yield Violation("failed-set", f"the status does not fit: the failed ranks were {sorted(before)}", (call,))


def _check_half_done(history, call, entered, before):
    if call.name == "save" and call.status in DONE:
        for rank in (history.whole & set(call.failed)) - before - set(entered):
            yield Violation("save", f"it went ahead, though nobody knew that rank {rank} had failed before it", (call,))


def _check_participants(history, call, entered):
    for rank in history.whole - set(call.failed):
        if rank not in entered or history.before(call.end, entered[rank]):
            message = f"it returned before rank {rank} had entered, and did not report that rank"
            yield Violation("barrier", message, (call, entered.get(rank)))


def _check_results(history, call, entered, failed_before):
    if call.name == "allreduce":
        if call.values[:-1] != [0 if rank in call.failed else call.index + 1 for rank in history.ranks]:
            yield Violation("allreduce", "the sum is not that of the ranks not reported as failed", (call,))
    for rank, size in enumerate(call.sizes or ()):
        asked = entered[rank].asked if rank in entered else None
        if (rank in failed_before and size != 0) or (rank not in call.failed and asked not in (None, size)):
            yield Violation("allocation", f"rank {rank}'s part has the wrong size", (call, entered.get(rank)))
