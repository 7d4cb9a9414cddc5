"""A life is one process of a rank. Its id, which the records have in place of the rank, is 1000 * number + rank."""

from ..checker.history import History

STRIDE = 1000


def rank_of(life: int) -> int:
    return life % STRIDE


def number_of(life: int) -> int:
    return life // STRIDE


def doomed_since(history: History) -> dict[int, float]:
    """For each life that was struck, the time from which it may have failed."""
    born = {note["rank"]: note["t"] for note in history.notes["end"]}  # For those that died before their first call.
    born |= {call.rank: call.start for call in history.of("catch_up")}
    since = {note["rank"]: note["t"] for note in history.notes["end"] if note["how"] == "fated"}
    for note in history.notes["doomed"]:
        for life in history.recorded:
            if rank_of(life) in note["ranks"] and born.get(life, 0) < note["t"]:
                since[life] = min(note["from"], since.get(life, note["from"]))
    return since
