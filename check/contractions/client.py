"""One rank: python3 -m check.contractions.client RECORDS SEED. It runs rounds until RECORDS has a file `stop`."""

import itertools
import json
import operator
import os
import sys
import time
from pathlib import Path
from typing import Any, TextIO

import ferry

from .rounds import Rounds, digest


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self._file, self._numbers = file, itertools.count()

    def log(self, **fields: object) -> None:
        print(json.dumps(fields | {"t": time.monotonic_ns()}), file=self._file, flush=True)

    def call(self, name: str, *arguments: Any, **options: Any) -> Any:
        number, function = next(self._numbers), getattr(operator if name == "matmul" else ferry, name)
        self.log(call=number, op="collective", name=name, index=number)
        try:
            result = function(*arguments, **options)
        except Exception as error:
            self.log(**{"return": number}, status=type(error).__name__.upper(), said=str(error))
            raise
        self.log(**{"return": number}, status="OK", failed=ferry.failed_ranks())
        return result


def work(records: Path, seed: int, recorder: Recorder) -> None:
    recorder.log(note="start", pid=os.getpid(), nodes=[ferry.node_of(rank) for rank in range(ferry.size())])
    rounds, draft = Rounds(seed, recorder.call), records / f"rank-{ferry.rank()}.draft"
    for number in itertools.count(1):
        exact, gram = rounds.advance(), rounds.gram[...]
        recorder.log(note="round", round=number, exact=exact, bits=digest(gram), total=float(gram.sum()))
        draft.write_text(json.dumps({"round": number, "shards_at_risk": ferry.node_counters()["shards_at_risk"]}))
        draft.replace(draft.with_suffix(".progress"))
        if recorder.call("agree", (records / "stop").exists()):
            return


def main(records: Path, seed: int) -> None:
    with ferry.session(carry_on=True):
        recorder = Recorder((records / f"rank-{ferry.rank()}.jsonl").open("w"))
        work(records, seed, recorder)
    recorder.log(note="end", how="finished")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
