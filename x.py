"""x.py BENCH NEW OLD SECONDS spec...; spec = variants/only/patterns[/flush_us]"""
import sys,os,json,subprocess,shutil,tempfile
bench,new,old,secs=sys.argv[1:5]
d=tempfile.mkdtemp(dir=os.path.dirname(os.path.abspath(new)))
steal=lambda:int(open('/proc/stat').readline().split()[8])
import struct,collections,statistics as st
def timeline(P,pat):
    raw=open(P,'rb').read(); ev=sorted((t/1e3,n.decode(),c,i) for t,n,c,i in struct.iter_unpack('<Q4sHH',raw[64:64+16*struct.unpack('<Q',raw[:8])[0]]) if t)
    tk=[e for e in ev if e[1]=='tak0']
    if not tk: return
    vh=tk[0][3]; ev=[e for e in ev if tk[0][0]+3e5<e[0]<tk[0][0]+9.5e5]; rx={e[3] for e in ev if e[1]=='frm_'}
    nm=lambda e:e[1] if e[3]==vh else e[1].upper() if e[3] in rx else '.'+e[1]
    if 'flushed' in pat or 'd1' in pat:
        C=[]; n=0; same=[]
        for e in ev:
            if e[1]=='tak0':
                if n==0: n=tk.index(e)
                if n%2==0 or 'd1' in pat: C.append([]); cpu=e[2]
                n+=1
            if C and nm(e)[0]!='.' and e[1][:3] not in('lck','sub','wai') and e[1] not in('tak1','stg0') and not(C[-1] and C[-1][-1][0]==nm(e)): C[-1].append((nm(e),e[0]))
            if C and e[1]=='frm_': same.append(e[2]==cpu)
        L=sorted((b[0][1]-a[0][1],a) for a,b in zip(C,C[1:]))
        print('p10/50/90/99/mean',*(round(L[int(len(L)*q)][0]) for q in(.1,.5,.9,.99)),round(st.mean(l for l,_ in L)),'slp%.2f same%.2f'%(st.mean(any(k=='slp_' for k,_ in c) for c in C),st.mean(same or [0])))
        mid=L[int(len(L)*.35):int(len(L)*.65)]; T=collections.defaultdict(list)
        for _,c in mid:
            k=collections.Counter()
            for a,t in c: k[a]+=1; T[a,k[a]].append(t-c[0][1])
        print(*(f'{k[0].strip("_")}:{m:.0f}' for m,k in sorted((st.median(v),k) for k,v in T.items() if len(v)>len(mid)*.5)))
        for i in range(int(os.environ.get('R',0))): c=L[len(L)//2+i][1]; print(' raw',*(f'{a.strip("_")}:{t-c[0][1]:.0f}' for a,t in c))
    else:
        D=collections.defaultdict(list); o={}
        for e in ev:
            if e[1][3]=='0': o[e[1][:3],e[3]]=e[0]
            elif (e[1][:3],e[3]) in o: D[nm(e)[:-1]].append(e[0]-o.pop((e[1][:3],e[3])))
        print(*(f'{k}:{len(v)}x{st.median(v):.0f}={sum(v)/6500:.0f}%' for k,v in D.items()))
        ev=[e for e in ev if nm(e)[:4] not in('.cqe','.sub') and e[1] not in('lck0','lck1','tak1','stg0','irq1','rep0','lrx0','sub0','sub1') and (e[1]!='stg1' or '1m' in pat)]
        ev=[e for p,e in zip(ev,ev[1:]) if nm(p)!=nm(e)]; h=len(ev)//2; print(*(f'{nm(e).strip("_")}:{e[0]-ev[h][0]:.0f}' for e in ev[h:h+int(os.environ['P'])]))
for spec in sys.argv[5:]:
    P=os.environ.get('P') and '/dev/shm/commit-probe'
    if P:
        open(P,'wb').write(bytes(16<<20))
        if not os.path.lexists(d+'/probe'): os.symlink(P,d+'/probe')
    v,only,pat,*fl=spec.split('/'); b=[]; s=steal()
    for x in v.split(','):
        p=old if x=='old' else f'{d}/tw-{x}'
        if not os.path.exists(p): os.link(new,p)
        b+=['--binary',f'{x}={p}']
    only=only.replace('SYNC','s sync st').replace('ASY','async st')
    r=subprocess.run([bench,'database' if pat=='pg' else 'serving','--tls','--guests','vhost','--size-gib',os.environ.get('GIB','0.25' if fl and fl[0]!='0' else '1'),'--seconds',secs,'--only',only,'--pattern',pat,'--json',d+'/j',*b,*(['--flush-us',fl[0]] if fl else [])],capture_output=True,text=True)
    if r.returncode: print(spec,r.stderr[-500:]); continue
    print('#',pat,*fl,'steal',steal()-s)
    for k,c in json.load(open(d+'/j')).items():
        m=c['median']; o=[]
        for n in m:
            if n.endswith('_iops'):
                p=n[:-5]; t=f"{p.replace('write_','w').replace('read_','r').replace('sequential_','').replace('flushed','f').replace('commits_','')}={m[n]:.0f}"
                if 'flushed' in p: t+='(%.0f,%.0f,%.2f)'%tuple(m.get(p+e) or 0 for e in('_p50_us','_flush_p50_us','_syncs_per_write'))
                o.append(t)
            elif pat=='pg': o.append(f'{m[n]:.4g}')
        print(k.replace('+tls','').replace(' standby',''),*o,flush=True)
    if P: timeline(P,pat); os.remove(P)
shutil.rmtree(d)
