#!/usr/bin/env python3
"""sweep.py BIN_DIR WORKLOAD 'FLAGS' KNOBS...: one evacuation for each setting, with where threads waited."""
import sys, os, json, time, subprocess, glob, re, collections, tempfile
bins, workload, flags, *variants = sys.argv[1:]
bins = os.path.abspath(bins); d = tempfile.mkdtemp(prefix='moving-'); os.chmod(d, 0o777)
args = []
for i, v in enumerate(variants):
    exe = os.environ['OLD'] if v == 'old' else f'{bins}/tidewater'
    open(f'{d}/w{i}', 'w').write(f'#!/bin/sh\n[ "$1" = agent ] && echo {i} $$ >> {d}/now\nTIDEWATER_GUEST_SLOWDOWN={10 if v[:2] == "rr" else 15 if v[0] == "r" else 100} TW_KNOBS={v.lstrip("r")} exec {exe} "$@"\n'); os.chmod(f'{d}/w{i}', 0o755)
    args += ['--binary', f'v{i}={d}/w{i}']
open(f'{d}/now', 'w')
p = subprocess.Popen(['timeout', '150', f'{bins}/tidewater-bench', 'evacuate', f'lab/workloads/{workload}.json', '--tls', '--guests', 'vhost', '--only', 'tidewater', '--json', f'{d}/j', *flags.split(), *args], stdout=open(f'{d}/out','w'), stderr=subprocess.STDOUT)
tot = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0, 0])); secs = collections.Counter(); last = {}; traces = {}; t0 = time.time()
while p.poll() is None:
    time.sleep(.15)
    rows = [l.split() for l in open(f'{d}/now')]
    if not rows: continue
    cur = rows[-1][0]; new = {}; delta = collections.defaultdict(lambda: [0, 0, 0])
    for t in glob.glob('/proc/[0-9]*/task/*'):
        try:
            c = open(t + '/comm').read().strip()
            if c.startswith('kworker'): c = (re.findall(r'loop\d+', c) or ['kw'])[0].replace('loop', 'L')
            elif not re.match('send|receive|vhost|guest|tracker|iou|ksoft', c): continue
            else: c = re.sub(r'[-/\d]+$', '', c).replace('receive', 'r').replace('send', 's').replace('-lane', 'l').replace('tracker', 't')[:3]
            new[t] = s = list(map(int, open(t + '/schedstat').read().split()))
        except OSError: continue
        if t in last and len(s) == 3 == len(last[t]):
            for k in range(3): delta[c][k] += s[k] - last[t][k]
    now = time.time()
    if os.environ.get('ALONE'):
        knobs = variants[int(cur)].split('_') + ['0'] * 9
        for f in glob.glob('/sys/block/loop*/loop'): open(f + '/../queue/rq_affinity', 'w').write('2' if knobs[6] == '2' else '1')
    if os.environ.get('TRACE') and secs[cur] > .2 and cur not in traces:
        traces[cur] = subprocess.Popen(f'perf record -q -a -B -N --synth=no -m 1024 -o {d}/p{cur} -e sched:sched_switch,sched:sched_wakeup,block:block_rq_issue,block:block_rq_complete sleep 0.1'.split(), stderr=subprocess.DEVNULL)
    if delta['sl'][0] > 2e7:
        secs[cur] += now - t0
        for c in delta:
            for k in range(3): tot[cur][c][k] += delta[c][k]
    last, t0 = new, now
if p.returncode: print(open(f'{d}/out').read()[-900:]); sys.exit()
j = json.load(open(f'{d}/j')); print(workload)
names = dict(T='time_s', t='over_wire_limit', m='over_limit', g='guest_share_worst_2s', s='source_neighbour_worst_2s', d='destination_neighbour_worst_2s', c='cpu_s_per_gib', b='guests_before_mb_s', w='destination_written_over_data', x='stall_ms', z='stolen_cpu_s')
for i, v in enumerate(variants):
    m = j[f'v{i}+tls']['median']; k = str(i)
    print(v, *(f'{a}{m[b]:.3g}'.replace('0.', '.') if m[b] < 1 else f'{a}{m[b]:.3g}' for a, b in names.items() if b in m), '|',
          *(f'{c}:{x[0] / secs[k] / 1e7:.0f}/{x[1] / secs[k] / 1e7:.0f}' for c, x in sorted(tot[k].items()) if x[0] / secs[k] > 6e7 and not os.environ.get('BRIEF')), flush=True)
    if k in traces: traces[k].wait(); subprocess.run(['python3', 'trace.py', f'{d}/p{k}'])
subprocess.run(['rm', '-r', d])
