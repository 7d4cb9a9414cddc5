# A container's quota and soft limit were ignored

**How it showed.** With mock files that gave a quota of one core, each of two ranks was told to use half of the machine's cores.

**Cause.** Cores were counted in the affinity mask, which a quota leaves whole. `memory.high` was never read, and `libarmci` sized its slabs by the
machine's memory.

**Fix.** The least quota of the group and its ancestors, rounded up, bounds the cores that agents report and that ranks share, even if there is only one rank.
`memory.high` counts like `memory.max`, since a job above it is throttled until it seems dead. The slabs follow both. Version 1's
`memory.soft_limit_in_bytes` and `cpu.weight` do not count: they only divide what a busy machine lacks.

**Test.** `ControlGroupFiles.BoundTheRanksThreadsByTheQuotaOfProcessorTime` and `BoundMemoryByTheSoftLimitToo`, on mock files. The slabs' share has none.
