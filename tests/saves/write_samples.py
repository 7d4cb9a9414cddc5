"""The saves from Python in the archives. It takes three nodes and --survive, since it ends by crashing one."""
import os
import signal

import ferry
import numpy as np

SQUARE = np.arange(30.0 * 20).reshape(30, 20)
CUBE = np.arange(7 * 9 * 11, dtype=np.complex64).reshape(7, 9, 11)
RECORDS = np.array([(1, b"one"), (2, b"two")], [("number", "i2"), ("name", "S3")])
SPACES, PRESENT = ((3, 0, 20, 7), 6), np.array([[1, 0, 1, 1], [1, 1, 0, 0], [0, 1, 0, 1], [1, 1, 1, 0]], bool)
SPARSE = SQUARE * PRESENT.repeat(SPACES[0], 0).repeat([6, 6, 6, 2], 1)

if __name__ == "__main__":
    with ferry.session():
        ferry.array(SQUARE, sums="exact", quantum=0.25).save("square")
        cube = ferry.array(CUBE, tile=(2, 4, 5), mirrored=False)
        cube.save("cube")
        ferry.array(RECORDS).save("records")
        if hasattr(ferry, "save"):  # Not in format 1.
            ferry.save("items", cube=cube, step=7, overlaps={(0, 1): np.eye(3)})
        if hasattr(ferry, "einsum"):  # Nor in format 2.
            ferry.save("tiles", sparse=ferry.array(SPARSE, tile=SPACES, present=PRESENT),
                       irregular=ferry.array(SQUARE, tile=SPACES))
        ferry.barrier()
        if ferry.rank() == 0:
            os.killpg(0, signal.SIGKILL)
        ferry.survival.collective(ferry.barrier)
        survivors = ferry.array(SQUARE)
        try:
            survivors.save("survivors")
        except ferry.Error:  # The first save after a failure may be refused.
            survivors.save("survivors")
