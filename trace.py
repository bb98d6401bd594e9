"""Prints block latencies, and how long woken threads wait on idle and on busy processors."""
import sys, re, subprocess, collections
text = subprocess.run(['perf', 'script', '-i', sys.argv[1], '-F', 'cpu,time,event,trace'], capture_output=True, text=True).stdout
cur = {}; woke = {}; issued = {}; lat = collections.defaultdict(list); wait = collections.defaultdict(list)
short = lambda c: c.replace('receive-lane', 'rl ').replace('send-lane', 'sl ')[:3].strip()
for line in text.splitlines():
    m = re.match(r'\s*\[(\d+)\]\s+([\d.]+):\s+\w+:(\w+): (.*)', line)
    if not m: continue
    cpu, t, e, r = int(m[1]), float(m[2]) * 1e6, m[3], m[4]
    if e == 'sched_switch':
        n = re.search(r'next_comm=(.*) next_pid=(\d+)', r) or re.search(r'==> (.*):(\d+) ', r); cur[cpu] = short(n[1])
        if n[2] in woke: at, behind = woke.pop(n[2]); wait[cur[cpu], behind].append(t - at)
    elif e == 'sched_wakeup':
        n = re.search(r'pid=(\d+).*target_cpu=(\d+)', r) or re.search(r':(\d+) \[.*CPU:(\d+)', r); woke[n[1]] = t, cur.get(int(n[2]), 'swa')
    else:
        n = re.match(r'7,(\d+) (\w+) .*\(\) (\d+) \+ (\d+)', r)
        if not n: continue
        if e == 'block_rq_issue': issued[n[1], n[3]] = t
        elif (n[1], n[3]) in issued: lat[n[1] + n[2][0] + ('big' if int(n[4]) > 100 else '')].append(t - issued.pop((n[1], n[3])))
show = lambda k, v: f'{k}:{len(v)}x{sum(v) / len(v):.0f}'
print(' ', *(show(k, v) for k, v in sorted(lat.items()) if len(v) > 30), '|', *(show('<'.join(k), v) for k, v in sorted(((k, v) for k, v in wait.items() if k[0] in ('gue', 'kwo', 'kso', 'vho', 'iou')), key=lambda x: -sum(x[1]))[:9]))
