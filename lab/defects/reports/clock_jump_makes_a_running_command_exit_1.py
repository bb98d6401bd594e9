"""`disk create --from` exits 1 although its disk is being made, after the controller's clock has jumped ahead (P10, P84).

The fill is slow, so the command repeats its request after 30 s and after 90 s. The wall clock jumps two days ahead meanwhile, and the leader
prunes the request's stored result as older than a day. The next repeat is decided anew, and refused because the name is taken.
With `control`, the clock stays right."""
import glob, os, sys
from rigs.rig import *

def set_clock(offset): open(f'{ROOT}/next', 'w').write(offset); os.rename(f'{ROOT}/next', f'{ROOT}/clock')
set_clock('+0')
faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=f'{ROOT}/clock', NO_FAKE_STAT='1',
             FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
ENV.update(faked); spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl')
for variable in faked: del ENV[variable]
for name in 'ash', 'birch': agent(name)
assert until(lambda: sum(host['up'] for host in tw('host list')) == 2)
tw('disk create db --size 28M --host ash'); guest = conn('ash', 'db')
for n in range(28): guest.pwrite(os.urandom(1 << 20), n << 20)
guest.flush(); guest.shutdown(); tw('rack set rash --uplink 2Mbit'); time.sleep(2)
command = sp.Popen([BIN, *'disk create new --from db --host birch --json'.split()], env=ENV, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
time.sleep(5)
if 'control' not in sys.argv: set_clock('+2d')
errors = command.communicate(timeout=240)[1]
assert until(lambda: tw('disk show new')['serving'], 90, 0.5)
if command.returncode == 1: sys.exit(print('DEFECT: the disk was made, but the command exited 1:', errors.splitlines()[-1]) or 1)
print(f'ok: it exited {command.returncode}')
