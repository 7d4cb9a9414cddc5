"""Shares of a profile, in tenths of a percent, while the job adds: by symbol (flat), or by what the kernel was asked (tree)."""
import collections, re, sys
samples = []
for text in sys.stdin.read().split('\n\n'):
    head, *lines = text.strip('\n').split('\n')
    if not (m := re.match(r'(.*?) +([\d.]+):', head)) or not lines: continue
    frames = [re.match(r'\s*\w+ (.*) \((.*)\)', line).groups() for line in lines]
    samples.append((m[1], float(m[2]), [s if s != '[unknown]' else d.split('/')[-1][:9] for s, d in frames], 'kernel' in frames[0][1]))
times = sorted(t for c, t, f, k in samples if re.search('multiply|halcyon_step', f[0]))
times = times or sorted(t for c, t, f, k in samples if 'gcm' in f[0])
low, high = times[len(times) // 200], times[-len(times) // 200]
if sys.argv[2:]: low, high = (low - .02, low + .12) if sys.argv[2] == 'begin' else (high, high + .2)
samples = [s for s in samples if low <= s[1] <= high]
def short(s):
    s = re.sub(r'ferry::|\(anonymous namespace\)::|packing::|std::|^_+', '', s)
    while (t := re.sub(r'<[^<>]*>', '', s)) != s: s = t
    return s if len(s) < 20 else s[:9] + '~' + s[-9:]
PARTS = 'do_sched_yield __sys_sendmsg __sys_recvmsg __x64_sys_epoll_wait __x64_sys_epoll_pwait2 __x64_sys_poll __x64_sys_ppoll __x64_sys_futex __x64_sys_pselect6 __x64_sys_write __x64_sys_ioctl __x64_sys_madvise __x64_sys_sched_setattr asm_exc_page_fault __schedule try_to_wake_up net_rx_action br_handle_frame nf_hook_slow tcp_v4_rcv __tcp_send_ack tcp_ack __release_sock skb_page_frag_refill _copy_from_iter _copy_to_iter skb_release_data tcp_write_xmit asm_sysvec_apic_timer_interrupt'.split()
count = collections.Counter()
for comm, _, frames, kernel in samples:
    who = 'L' if comm.startswith('ferry') else 'R'
    if sys.argv[1] == 'flat': count[who + ':' + short(frames[0])] += 1
    else: count.update([who + ('kernel' if kernel else 'user')] + [who + ':' + short(p.replace('__x64_sys', '')) for p in PARTS if p in frames])
print(f'cores {len(samples) / 499 / (samples[-1][1] - samples[0][1]):.1f}', *(f'{k} {round(1000 * n / len(samples))}' for k, n in count.most_common(60 if sys.argv[1] == 'flat' else 34)))
