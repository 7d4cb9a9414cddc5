"""Each drawn switch's effect, in percent, on the rate and on the CPU of an operation, by least squares over the epochs."""
import array, math, statistics, sys
t = array.array('q', open(sys.argv[1], 'rb').read())
bits = {}
for s in sys.argv[2].split(','):
    if '=-' in s: bits.setdefault(int(s.split('=-')[1]), s.split('=')[0])
def lot(e):
    m = 2**64 - 1; z = (e + 1) * 0x9e3779b97f4a7c15 & m
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9 & m; z = (z ^ z >> 27) * 0x94d049bb133111eb & m
    return z ^ z >> 31
first = next(e for e in range(2048) if t[e * 64] == 0 and t[(e + 60) % 2048 * 64] == 0)
es = [e % 2048 for e in range(first, first + 2048) if t[e % 2048 * 64]][4:-3]
if 'SERIES' in sys.argv[2]:
    span = [(es[0] - 6 + i) % 2048 for i in range(len(es) + 18)]
    print('   gets/lanes:', *(f'{t[e * 64] // 100}/{t[e * 64 + 2] // 10**7}' if i < 18 or i > len(span) - 18 else t[e * 64] // 100 for i, e in enumerate(span)))
if 'COUNT' in sys.argv[2]:
    names = ('ops rank_ns lane_ns turns sends recvs polls sleeps wakes yields ioctls records lines rings x y Write Get Data Durable Retry AskRepair RepairSteps '
             'LogWrite LogCutOff LogBegin LogImage LogFilter LogTail LogJoin LogChunk LogDigest LogEnd LogHandOver Logged LogRetry').split()
    sums = [sum(t[e * 64 + c] for e in es) for c in range(64)]
    print('   per task:', *(f'{names[c] if c < len(names) else c} {2 * n / sums[0]:.{0 if 2 * n > 99 * sums[0] else 2}f}' for c, n in enumerate(sums) if c and 2 * n / sums[0] >= .005), 'gets/epoch', sums[0] // len(es))
if not bits: sys.exit()
def fit(y):
    mean = statistics.mean(y); r = [v - mean for v in y]; b = dict.fromkeys(bits, 0)
    for _ in range(20):
        for k in bits:
            x = [lot(e) >> k & 1 for e in es]; m = sum(x) / len(x); x = [v - m for v in x]
            d = sum(p * q for p, q in zip(x, r)) / sum(p * p for p in x); b[k] += d; r = [q - d * p for p, q in zip(x, r)]
    return b, 200 * statistics.pstdev(r) / len(r)**.5
(r, re), (c, ce) = fit([math.log(t[e * 64]) for e in es]), fit([math.log((t[e * 64 + 1] + t[e * 64 + 2]) / t[e * 64]) for e in es])
print('  ', *(f'{n} {100 * r[k]:+.0f}/{100 * c[k]:+.0f}' for k, n in bits.items()), f'se {re:.1f}/{ce:.1f}')
print('   by the first two:', *(round(statistics.mean(t[e * 64] for e in es if lot(e) >> 1 & 3 == cell)) for cell in range(4)))
