#!/usr/bin/python3
"""EXPERIMENT: summarises the file of probes, as `commits` or as `bulk`."""
import struct,sys,collections,statistics as st
d=open(sys.argv[1],'rb').read()
n=min(struct.unpack_from('Q',d)[0],len(d)//16-4)
ev=sorted((t/1000,struct.pack('I',w&0xffffffff).decode(),w>>48) for t,w in struct.iter_unpack('QQ',d[64:64+16*n]) if t)
ws=[i for i,e in enumerate(ev) if e[1]=='reqW']
g=ev[ws[len(ws)//4]][2]
if sys.argv[2]=='bulk':
    t0=ev[ws[0]][0]+2e5; ev=[e for e in ev if t0<e[0]<t0+7e5]; N=sum(e[1]=='reqW' for e in ev)
    last={}; pairs=collections.defaultdict(list)
    for t,name,tid in ev:
        if tid in last and (tid==g or name[0]=='S' or last[tid][1][0]=='S'): pairs[(tid==g,last[tid][1]+'>'+name)].append(t-last[tid][0])
        last[tid]=(t,name)
    print(round(N/.7),'/s: share% (median,p99 us)')
    for side in True,False:
        print(' '.join(f'{k}={sum(v)/7e3:.0f}({st.median(v):.0f},{sorted(v)[len(v)*99//100]:.0f})' for (s,k),v in sorted(pairs.items(),key=lambda x:-sum(x[1])) if s==side and sum(v)>1.5e4))
    sys.exit()
cs=[]
for a,b in zip(ws,ws[1:]):
    c=collections.Counter(); r={}
    for t,name,tid in ev[a:b]:
        k=name+('' if tid==g else "'"); c[k]+=1; r[f'{k}{c[k]}']=t-ev[a][0]
        if name=='ackd': r['last']=t-ev[a][0]
    r['NEXT']=ev[b][0]-ev[a][0]
    if r['NEXT']<1e5 and 'reqF1' in r and 'logd1' in r: cs.append(r)
cs.sort(key=lambda r:r['NEXT'])
N=len(cs); mid=cs[N*4//10:N*6//10]; slow=cs[N*99//100:]
print(N,'mean',round(st.mean(r['NEXT'] for r in cs)),[round(cs[N*k//100]['NEXT']) for k in (10,50,90,99)])
keys="stgd1 sent1 fsub1 fsbd1 Srcv'1 fsub'1 fsbd'1 ackd1 intr1 reqF1 fend1 fend'1 send2 sent2 Ssyn'1 Srcv'4 last done2 intr2 NEXT".split()
print(' '.join(f'{k}={st.median(r[k] for r in mid if k in r):.0f}({st.median([r[k] for r in slow if k in r] or [0]):.0f})' for k in keys if sum(k in r for r in mid)>len(mid)*.6))
print('slow/mid',*(f"{k}={sum(k in r for r in slow)/len(slow):.2f}/{sum(k in r for r in mid)/len(mid):.2f}" for k in ("app2'1","Sfo2'1","fsub'2")))
