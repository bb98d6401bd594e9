"""A VM is protected after the registry's last backup. Its guest writes a counter to each of four disks in turn, and flushes each write.
The machine with its disks and the embedded registry loses its drive. The operator restores the registry.

The standbys still have their common point. But `disk_waiting` gives `disk force-start` for each disk, which exits 0 with no warning, and the VM gets a state that it never had.
It would be right to use the common point, to refuse without `--own-point`, or to advise `vm recover`. With `control`, the backup knows of the protection.
With `standbys`, it knows of the standbys but not of their common point. With `lost`, there is no backup, so only the warning can be given.
The points differ by chance, so the story has several VMs."""
from rigs.oncall_rig import *

cluster('ash birch')
VMS = {vm: [f'{vm}-{n}' for n in range(4)] for vm in ('web', 'shop', 'mail', 'wiki', 'chat', 'logs')}
for vm, disks in VMS.items():
    for d in disks: tw(f'disk create {d} --size 4M --host ash --vm {vm}')
    if 'standbys' in sys.argv: [tw(f'standby add {d} --to birch') for d in disks]
tw(f'registry backup {ROOT}/saved.json')
for vm, disks in VMS.items(): tw(f'vm protect {vm} --to birch'); [current(d) for d in disks]
if CONTROL: tw(f'registry backup {ROOT}/saved.json')
def write(disks):
    handles = [guest(d) for d in disks]
    try:
        for count in range(1, 1 << 30):
            for h in handles: h.pwrite(struct.pack('Q', count) * 512, 0); h.flush()
    except nbd.Error: pass
for disks in VMS.values():
    if not os.fork():
        try: write(disks)
        finally: os._exit(0)
time.sleep(4); down('ash'); erase('ash'); restore_registry(None if 'lost' in sys.argv else f'{ROOT}/saved.json'); up('ash')
assert until(lambda: len(tw('disk list')) == 4 * len(VMS), 40, .5)
assert until(lambda: all(disk(d)['waiting'] for disks in VMS.values() for d in disks), 40, .5); time.sleep(6)
note([message for _, d, message in alerts() if d == 'web-0'])
counters = {}
for vm, disks in VMS.items():
    commands = [disk(d)['waiting']['command'].removeprefix('tidewater ').replace('HOST', 'birch') for d in disks]
    if 'vm recover' in commands[0]: tw(f'vm recover {vm} --as new{vm}'); disks = [f'new{vm}-{d}' for d in disks]
    elif 'lost' in sys.argv and all('--own-point' in it for it in commands): continue
    elif any(run(command).returncode for command in commands): verdict(False, '', 'the forced start was refused')
    assert all(serving(d) for d in disks)
    counters[vm] = [struct.unpack_from('Q', contents(d))[0] for d in disks]
torn = {vm: got for vm, got in counters.items() if got != sorted(got, reverse=True) or got[0] - got[-1] > 1}
verdict(torn, f'the disks have counters that they never had together: {torn}', f'each VM is at one instant: {counters}')
