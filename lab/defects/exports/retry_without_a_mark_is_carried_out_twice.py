"""A client of the HTTP API repeats a deletion after a day, with the same key but without `Tidewater-First-Mark`. That deletes a newer disk of the same name (P84).

The controller's clock jumps two days ahead, so that the leader deletes the stored result. With `control`, the clock stays right."""
import glob, os, sys, urllib.error, urllib.request, uuid
from rigs.rig import *

def set_clock(offset): open(f'{ROOT}/next', 'w').write(offset); os.rename(f'{ROOT}/next', f'{ROOT}/clock')
set_clock('+0')
faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=f'{ROOT}/clock', NO_FAKE_STAT='1',
             FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
ENV.update(faked); spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl')
for variable in faked: del ENV[variable]
agent('ash'); assert until(lambda: sum(host['up'] for host in tw('host list')) == 1)
def delete(headers):
    request = urllib.request.Request(f'http://{IP}:7400/v1/disks/db', method='DELETE', headers=headers)
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).status
    except urllib.error.HTTPError as error: return error.code
key = {'Idempotency-Key': str(uuid.uuid4())}
tw('disk create db --size 4M --host ash'); assert delete(key) == 200
tw('disk create db --size 4M --host ash')
if 'control' not in sys.argv: set_clock('+2d')
time.sleep(10); status = delete({**key, 'Tidewater-Retry': '1'})
if not tw('disk list'): sys.exit(print(f'DEFECT: the retry got status {status}, and has deleted the newer disk') or 1)
print(f'ok: the retry got status {status}, and the newer disk is still there')
