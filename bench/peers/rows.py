"""What scripts/compare can run: the runtimes, and the rows that they are compared on."""

import dataclasses
import itertools

PROGRESS_RANKS = {"mpi-pr": 1, "mpi-pr2": 2, "mpi-pr4": 4}  # On each node.
PEERS = ("openmpi", "mpich", *PROGRESS_RANKS, "classic")
ARMCI = ("ferry", *PEERS)  # The runtimes of armci_bench and armci_shapes.
AGENT = "agent"  # `ferry bench agent`, which has no peer.


@dataclasses.dataclass
class Halcyon:
    """One way to run it."""
    zipf: float = 0.99
    copies: int = 2
    full_precision: bool = False
    settings: dict = dataclasses.field(default_factory=dict)

    def options(self):
        return ["--zipf", self.zipf] + ["--no-mirror"] * (self.copies == 1) + ["--full-precision"] * self.full_precision


BY_HAND = {f"lanes-{lanes}": Halcyon(settings={"FERRY_LANES": str(lanes)}) for lanes in (2, 4, 8, 16)}
HALCYONS = {"halcyon": Halcyon(), "uniform": Halcyon(zipf=0), "uniform-no-mirror": Halcyon(zipf=0, copies=1),
            "full-precision": Halcyon(full_precision=True), "no-polling": Halcyon(settings={"FERRY_SPIN": "0"}), **BY_HAND}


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
    compute_us: int = 0  # Busy work in each task.
    mib_per_rank: int = 64  # Of Halcyon's input.
    loopback_mbit: int = 0  # If set, the nodes are those of `ferry run`, and share a loopback of this rate.


SHAPES = ["_".join(words) for words in itertools.product(("get", "put", "acc"), ("contiguous", "strided"),
                                                         ("blocking", "window"))]
KIBIBYTES = [4**power for power in range(8)]
TRANSFERS = tuple(f"{shape}_{size}k_mb_per_s" for shape in SHAPES for size in KIBIBYTES)
ARRAYS = tuple(f"array_{sizes}_us" for sizes in ("1k_to_64k", "64k_to_1m", "1m_to_16m", "1k_to_16m"))
LATENCIES = tuple(f"{where}_idle_get{size}_p50_us" for where in ("same", "cross") for size in ("8", "64k"))
PACED = tuple(f"paced_{size}_{figure}" for size in ("4k", "64k") for figure in ("requests_per_s", "p99_us", "cores"))

MIX = ["bench", "halcyon"]
WITH_HALCYON = ("halcyon", *ARMCI)
ROWS = {
    "4x8": Row(4, 8, MIX, WITH_HALCYON, ("mpich", "mpi-pr2")),
    "4x8-50us": Row(4, 8, MIX, WITH_HALCYON, ("mpich", "mpi-pr2"), compute_us=50),
    "4x8-200us": Row(4, 8, MIX, WITH_HALCYON, ("mpich", "mpi-pr2"), compute_us=200),
    "4x8-2ms": Row(4, 8, MIX, ARMCI, ("mpi-pr",), compute_us=2000),
    "4x8-uniform": Row(4, 8, [*MIX, "--zipf", 0], ("uniform", *ARMCI), PEERS),
    "4x4": Row(4, 4, MIX, WITH_HALCYON, ("mpi-pr4",)),
    "4x4-50us": Row(4, 4, MIX, WITH_HALCYON, ("mpi-pr4",), compute_us=50),
    "4x4-200us": Row(4, 4, MIX, WITH_HALCYON, ("mpi-pr4",), compute_us=200),
    "4x4-crowded": Row(4, 4, MIX, WITH_HALCYON, ("mpich", "mpi-pr2"), taken_share=0.25),
    "16x16": Row(16, 16, MIX, WITH_HALCYON, ("classic",)),
    "2x128": Row(2, 128, [], ("halcyon", *BY_HAND), references=tuple(BY_HAND), mib_per_rank=16),
    "4x64": Row(4, 64, [], ("halcyon", *BY_HAND), references=tuple(BY_HAND), mib_per_rank=16),
    "full-precision": Row(4, 8, MIX, ("full-precision", *PEERS), ("mpich", "mpi-pr2")),
    "polling": Row(3, 16, [], ("halcyon", "no-polling"), figures=("cpu_us_per_op", "ops_per_s"),
                   references=("no-polling",), mib_per_rank=16, loopback_mbit=8000),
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
