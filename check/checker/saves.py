"""Saves: what is restored is one save, whole, and no older than the last that was confirmed."""

from .cells import accepted
from .history import DONE, TIMED_OUT, History, Violation, group


def check(history: History):
    saves = [call for call in history.of("collective") if call.name == "save" and call.status not in TIMED_OUT]
    confirmed = {save.save: save for save in saves if save.status in DONE}
    parts = [call for call in history.of("saved_part", "restored_part") if call.status in DONE]
    for part in parts:
        if part.holds[3]:
            yield Violation("save", "some words belong to no version", (part,))

    # Nothing is written from one save to the next, so a survivor finds in memory what the save found.
    saved = {}
    for part in sorted((part for part in parts if part.op == "saved_part"), key=lambda p: history.last_heard[p.rank]):
        saved[part.save, part.target] = part
    for put in filter(accepted, history.of("save_put")):
        save, part = confirmed.get(put.save), saved.get((put.save, put.target))
        if save and part and put.rank not in save.failed and part.holds[1] != put.save:
            yield Violation("save", "a save did not complete a survivor's put", (put, save, part))

    restored = group((part for part in parts if part.op == "restored_part"), lambda part: (part.rank, part.save))
    for (_, latest), found in restored.items():
        oldest = max((number for number in confirmed if number <= latest), default=latest)

        def differing(number):
            return [part for part in found if saved.get((number, part.target), part).holds != part.holds]

        if all(differing(number) for number in range(oldest, latest + 1)):
            part = differing(latest)[0]
            message = "what was restored is not the last confirmed save, nor a later one"
            yield Violation("save", message, (confirmed.get(oldest), saved[latest, part.target], part))
