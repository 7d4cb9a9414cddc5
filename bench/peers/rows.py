"""What scripts/compare can run: the runtimes, and the rows that they are compared on."""

import dataclasses
import itertools

PROGRESS_RANKS = {"mpi-pr": 1, "mpi-pr2": 2, "mpi-pr4": 4}  # On each node.
PEERS = ("openmpi", "mpich", *PROGRESS_RANKS, "classic")
ARMCI = ("ferry", *PEERS)  # The runtimes of armci_bench and armci_shapes.
HALCYON_OPTIONS = {"halcyon": [], "uniform": ["--zipf", "0"], "uniform-no-mirror": ["--zipf", "0", "--no-mirror"]}
AGENT = "agent"  # `ferry bench agent`, which has no peer.


@dataclasses.dataclass
class Row:
    nodes: int
    per_node: int
    arguments: list  # The program and its mode.
    runtimes: tuple
    rivals: tuple = ()  # The peers that have been the best here, and the only ones that --quick runs.
    figures: tuple = ("ops_per_s",)
    references: tuple = PEERS  # The others are compared with the best of these.
    taken_share: float = 0  # Of the cores, by another program.


SHAPES = ["_".join(words) for words in itertools.product(("get", "put", "acc"), ("contiguous", "strided"),
                                                         ("blocking", "window"))]
KIBIBYTES = [4**power for power in range(8)]
TRANSFERS = tuple(f"{shape}_{size}k_mb_per_s" for shape in SHAPES for size in KIBIBYTES)
ARRAYS = tuple(f"array_{sizes}_us" for sizes in ("1k_to_64k", "64k_to_1m", "1m_to_16m", "1k_to_16m"))
LATENCIES = tuple(f"{where}_idle_get{size}_p50_us" for where in ("same", "cross") for size in ("8", "64k"))
PACED = tuple(f"paced_{size}_{figure}" for size in ("4k", "64k") for figure in ("requests_per_s", "p99_us"))

MIX = ["bench", "halcyon"]
WITH_HALCYON = ("halcyon", *ARMCI)
ROWS = {
    "4x8": Row(4, 8, MIX, WITH_HALCYON, ("mpich", "mpi-pr2")),
    "4x8-200us": Row(4, 8, [*MIX, "--compute-us", "200"], ARMCI, ("mpich", "mpi-pr2")),
    "4x8-2ms": Row(4, 8, [*MIX, "--compute-us", "2000"], ARMCI, ("mpi-pr",)),
    "4x4": Row(4, 4, MIX, WITH_HALCYON, ("mpi-pr4",)),
    "4x4-200us": Row(4, 4, [*MIX, "--compute-us", "200"], ARMCI, ("mpi-pr4",)),
    "4x4-crowded": Row(4, 4, MIX, WITH_HALCYON, ("mpich", "mpi-pr2"), taken_share=0.25),
    "16x16": Row(16, 16, MIX, WITH_HALCYON, ("classic",)),
    "uniform": Row(4, 4, [], ("uniform", "uniform-no-mirror"), references=("uniform-no-mirror",)),
    "small": Row(4, 4, ["bench", "small"], ARMCI, ("openmpi",)),
    "latency": Row(2, 2, ["bench", "latency"], ARMCI, ("mpich", "mpi-pr"), LATENCIES),
    "hot": Row(4, 4, ["bench", "hot"], ARMCI, ("mpi-pr",), ("ops_per_s", "slowest_rank_ops_per_s")),
    "transfers": Row(4, 8, ["shapes", "all"], ARMCI, ("mpich", "mpi-pr2", "mpi-pr4"), TRANSFERS),
    "transfers-one": Row(2, 2, ["shapes", "one"], ARMCI, ("mpich", "mpi-pr"), TRANSFERS),
    "transfers-near": Row(2, 2, ["shapes", "same-node"], ARMCI, ("mpi-pr",), TRANSFERS),
    "allocate": Row(4, 8, ["shapes", "allocate"], ARMCI, ("mpi-pr",), ARRAYS),
    "agent": Row(9, 16, [], (AGENT,), figures=PACED),
}
DEFAULT_ROWS = [name for name in ROWS if name != "hot"]
QUICK_ROWS = ["4x8", "4x8-200us", "4x8-2ms", "allocate"]
