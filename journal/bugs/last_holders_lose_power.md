# Open: if both holders lose power, the job waits for an operator

**How it showed.** Two machines of three have both copies of some memory, and lose power. Fifteen times `FERRY_EXPEL` later the third is still in
its barrier. It goes on after `ferry drain JOB NODE --gone` for each. If the two are killed instead, it goes on by itself.

**Cause.** No packet tells a loss of power from a cut, and after a cut those two copies would be the only ones.

**Fix.** None that loses no data. Timers used to give such machines up, and [lost fenced memory in a long cut](long_cut_of_last_holders.md). The wait
is the price of that fix.

**Test.** [`open.last_holders_lose_power`](../../tests/open/last_holders_lose_power.sh), which is expected to fail.
