"""x.py BENCH NEW OLD SECONDS spec...; spec = variants/only/patterns[/flush_us]"""
import sys,os,json,subprocess,shutil,tempfile
bench,new,old,secs=sys.argv[1:5]
d=tempfile.mkdtemp(dir=os.path.dirname(os.path.abspath(new)))
steal=lambda:int(open('/proc/stat').readline().split()[8])
for spec in sys.argv[5:]:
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
shutil.rmtree(d)
