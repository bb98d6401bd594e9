"""A VM with two disks is protected on cedar, without --sync, and `vm move web --to cedar` hands its disks to their standbys one
after the other. The owner's agent dies for good between the two handoffs. The first handoff has destroyed the common point, so
`vm recover` fails, and no image of the VM at one instant is left anywhere. It needs the debug binary.

Torture's mix of VMs never sends a disk to the standbys' host, and the check from outside excuses this state since e303c2c6.
With `one`, there is no race: `move start root --to cedar` exits 0, and the owner of the other disk dies 5 s later.
With `one on`, root moves on to birch first. With `one back`, data moves to birch and root back to ash, so that the VM stays apart."""
from rigs.relayed import *
os.mkdir(f'{ROOT}/stalls'); start_controller()
ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'; agent('ash'); del ENV['TIDEWATER_STALL_DIR']
agent('birch'); agent('cedar'); hosts_up('ash', 'birch', 'cedar')
DISKS = 'root', 'data'
for d in DISKS: tw(f'disk create {d} --size 16M --host ash --vm web')
tw('vm protect web --to cedar')
for d in DISKS: h = conn('ash', f'follow/{d}'); assert finish(h, send(h, 1), 5); h.shutdown(); current(d)
time.sleep(2)
assert run('vm recover web --as before').returncode == 0
def owners(): return sorted(tw(f'disk show {d}')['owner'] for d in DISKS)
if 'one' in sys.argv: is_refused = run('move start root --to cedar --wait').returncode == 1; time.sleep(5)
else:
    open(f'{ROOT}/stalls/stream-before-prepare', 'w').write('60000')
    is_refused = run('vm move web --to cedar').returncode == 1
    until(lambda: 'cedar' in owners(), 15)
    assert is_refused or not os.path.exists(f'{ROOT}/stalls/stream-before-prepare'), 'this is not the debug binary'
if 'on' in sys.argv: tw('move start root --to birch --wait')
if 'back' in sys.argv: tw('move start data --to birch --wait'); tw('move start root --to ash --wait'); time.sleep(2)
kill('ash'); time.sleep(8)
if owners() == ['cedar', 'cedar']: verdict(False, '', 'the whole VM is on cedar')
recovery = run('vm recover web --as web2')
verdict(recovery.returncode, f'the owners are {owners()}, the standbys are {[standby(d)["state"] for d in DISKS]}, and vm recover exits {recovery.returncode}: {recovery.stderr.strip()}', 'the VM was recovered')
