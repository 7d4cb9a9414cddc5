"""Saves: what is restored or read is one save, whole, and no older than the last that was confirmed."""

from .cells import accepted
from .history import DONE, TIMED_OUT, History, Violation, group


def _which(call) -> tuple:
    return call.part_of, call.target


def check(history: History):
    saves = [call for call in history.of("collective") if call.name == "save" and call.status not in TIMED_OUT]
    confirmed = {save.save: save for save in saves if save.status in DONE}
    refused = {save.save: save for save in saves if save.status == "NOT_SAVED" and save.save not in confirmed}
    parts = [call for call in history.of("saved_part", "restored_part", "read_part") if call.status in DONE]
    for part in parts:
        if part.holds[3]:
            yield Violation("save", "some words belong to no version", (part,))

    # Nothing is written from one save to the next, so a survivor finds in memory what the save found.
    saved = {}
    for part in sorted((part for part in parts if part.op == "saved_part"), key=lambda p: history.last_heard[p.rank]):
        saved[part.save, _which(part)] = part
    fenced = confirmed | refused
    for put in filter(accepted, history.of("save_put")):
        save, part = fenced.get(put.save), saved.get((put.save, _which(put)))
        if save and part and put.rank not in save.failed and part.holds[1] != put.save:
            yield Violation("save", "a save did not complete a survivor's put", (put, save, part))

    # The state of a save is its number.
    opened = {(c.rank, c.save): c for c in history.of("collective") if c.name == "saved_open" and c.values}
    restored = group((part for part in parts if part.op != "saved_part"), lambda part: (part.rank, part.save))
    for (rank, latest), found in restored.items():
        oldest = max((number for number in confirmed if number <= latest), default=latest)
        opening = opened.get((rank, latest))
        possible = [number for number in range(oldest, latest + 1) if not opening or number == opening.values[0]]
        possible = [number for number in possible if number not in refused]

        def differing(number):
            return [part for part in found if saved.get((number, _which(part)), part).holds != part.holds]

        if all(map(differing, possible)):
            part = differing(possible[-1])[0] if possible else None
            message = "what was restored is not the last confirmed save, nor a later one"
            yield Violation("save", message, (confirmed.get(oldest), opening, part))
