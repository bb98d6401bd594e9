import os,re,subprocess,sys,time
os.environ['TIDEWATER_ACCEPT_SHARED_DRIVE']='true'
st='/tmp/x.state'
n,t0=(open(st).read().split() if os.path.exists(st) else (0,time.time())); n=int(n); t0=float(t0)
open(st,'w').write(f'{n+1} {t0}')
W='lab/workloads/'
def ev(w,vs='tw',x=''):
    return f'evacuate {w} {x} --lane-workers --guest-cores 4 --only tidewater --no-machine-limit --timeout-seconds 20'+(' --breakdown' if vs=='tw' else ''),vs
Q='--scale 0.25'
runs=eval(open('lab/x.runs').read())
if n>=len(runs) or time.time()-t0>float(sys.argv[1]): sys.exit(0)
args,vs=runs[n]; b=''
for v in vs.split():
    p='/tmp/'+v
    if not os.path.exists(p): subprocess.run(['cp',('../start' if v=='old' else '.')+'/target/release/tidewater',p])
    b+=f' --binary {v}={p}'
t=time.time()
o=subprocess.run(f'timeout 100 target/release/tidewater-bench {args} {b} --tls --guests vhost 2>&1',shell=True,capture_output=True,text=True).stdout
keep=r'(one run|median|time_s|over_wire|over_exact|guest_share_w|stall_ms|cpu_s_per|destination_syncs|source_syncs|wire_over|handoff_|clients|\w+_iops|\w+1_p50|\w+_p99_us|seen_|reported_|half|90%|the last|source `|destination `)'
out=[]
for l in o.splitlines():
    c=[x.strip() for x in l.strip('|').split('|')]
    if l.startswith('| disk-'): out.append(f'{c[0][5:]}:{c[2]}/{c[3]} {c[5]} {c[6]} {c[8]} {c[9]}')
    elif l.startswith('|'):
        if re.match(keep,c[0]): out.append(' '.join(c).replace('source `','s ').replace('destination `','d ').replace('`','').replace('+tls',''))
    elif l.startswith('The link'): out.append(l.split(':')[1])
    elif 'rror' in l: out.append(l[:200])
s='\n'.join(out).replace('0.00','0').replace(' 0.',' .')
print(f'{args[:60]} ({time.time()-t:.0f}s)\n'+s[-1880:])
