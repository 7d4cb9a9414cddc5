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
first = next(e for e in range(2048) if t[e * 8] == 0 and t[(e + 60) % 2048 * 8] == 0)
es = [e % 2048 for e in range(first, first + 2048) if t[e % 2048 * 8]][8:-3]
def fit(y):
    mean = statistics.mean(y); r = [v - mean for v in y]; b = dict.fromkeys(bits, 0)
    for _ in range(20):
        for k in bits:
            x = [lot(e) >> k & 1 for e in es]; m = sum(x) / len(x); x = [v - m for v in x]
            d = sum(p * q for p, q in zip(x, r)) / sum(p * p for p in x); b[k] += d; r = [q - d * p for p, q in zip(x, r)]
    return b, 200 * statistics.pstdev(r) / len(r)**.5
(r, re), (c, ce) = fit([math.log(t[e * 8]) for e in es]), fit([math.log((t[e * 8 + 1] + t[e * 8 + 2]) / t[e * 8]) for e in es])
print('  ', *(f'{n} {100 * r[k]:+.0f}/{100 * c[k]:+.0f}' for k, n in bits.items()), f'se {re:.1f}/{ce:.1f}')
print('   by the first two:', *(round(statistics.mean(t[e * 8] for e in es if lot(e) >> 1 & 3 == cell)) for cell in range(4)))
