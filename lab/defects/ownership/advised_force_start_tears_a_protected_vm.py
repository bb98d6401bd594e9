"""A protected VM's guest writes a counter to each of its four disks in turn, and flushes each write. Its host loses its drive, and comes back empty.

For each disk, `disk_waiting` says to run `disk force-start --use birch`, and `copy_missing` offers `disk recover`. No alert names `vm recover`, nor does the runbook's section.
The forced starts exit 0 with no warning. Each serves its disk's own point, so the VM has a state that it never had, and its common point is gone for good.

It would be right for the forced starts to use the common point, or to be refused, or for the alerts to give `vm recover` instead.
With `control`, the operator runs `vm recover`. The points differ by chance, so the story has several VMs."""
from rigs.oncall_rig import *

cluster('ash birch')
VMS = {vm: [f'{vm}-{n}' for n in range(4)] for vm in ('web', 'shop', 'mail')}
for vm, disks in VMS.items():
    for d in disks: tw(f'disk create {d} --size 4M --host ash --vm {vm}')
    tw(f'vm protect {vm} --to birch'); [current(d) for d in disks]
def write(disks):
    handles = [guest(d) for d in disks]
    try:
        for count in range(1, 1 << 30):
            for h in handles: h.pwrite(struct.pack('Q', count) * 512, 0); h.flush()
    except nbd.Error: pass
for disks in VMS.values(): threading.Thread(target=write, args=(disks,), daemon=True).start()
time.sleep(4); down('ash'); erase('ash'); up('ash')
assert until(lambda: all(disk(d)['waiting'] for disks in VMS.values() for d in disks), 40, .5); time.sleep(2)
firing = tw('alerts')
for alert in firing:
    if alert.get('disk') == 'web-0': note(alert['kind'], alert['message'])
counters = {}
for vm, disks in VMS.items():
    if CONTROL or any('vm recover' in alert['message'] for alert in firing):
        tw(f'vm recover {vm} --as new{vm}'); disks = [f'new{vm}-{d}' for d in disks]
    else:
        if any(run(disk(d)['waiting']['command'].removeprefix('tidewater ')).returncode for d in disks): verdict(False, '', 'the forced start was refused')
        say(f'vm recover {vm} --as new{vm}')
    assert all(serving(d) for d in disks)
    counters[vm] = [struct.unpack_from('Q', contents(d))[0] for d in disks]
torn = {vm: got for vm, got in counters.items() if got != sorted(got, reverse=True) or got[0] - got[-1] > 1}
verdict(torn, f'the disks have counters that they never had together: {torn}', f'each VM is at one instant: {counters}')
