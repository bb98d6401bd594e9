"""A VM with two disks is being reverted to Monday. Its small disk is done, and its large one is not, when the operator sees that Tuesday was meant,
and orders that. The host and the controller lose power before the host has stored that order; a drive that hangs for 1.5 s widens that moment.
Afterwards both disks must read as one snapshot,
or guests must be kept out (P275).

With `control` the first revert has ended before the second is ordered."""
from rigs.core_rig import *

DISKS = {'root': 1, 'data': 24}
ash = Host('ash', drive=True, size='900M'); controller = start()
for disk, mib in DISKS.items(): tw(f'disk create {disk} --size {mib}M --host ash --vm web')
days = {}
for day in 'monday', 'tuesday', 'today':
    for disk, mib in DISKS.items(): guest = ash.connect(disk); days[disk, bytes(fill(guest, mib))] = day; guest.shutdown()
    if day != 'today': tw(f'snapshot create --vm web --name {day}')
if not IS_CONTROL: tw('disk limit data --bandwidth 2MB')
time.sleep(2); first = spawn([BIN, *['snapshot', 'revert', '--vm', 'web', '--name', 'monday']], 'first'); time.sleep(3)
assert first.wait(30) == 0 if IS_CONTROL else first.poll() is None, log('first')
ash.drive['hung'] = 1; second = spawn([BIN, *['snapshot', 'revert', '--vm', 'web', '--name', 'tuesday']], 'second'); time.sleep(1.5)
assert second.poll() is None, log('second')
assert all('Reverting to tuesday' in run(f'disk show {disk}').said for disk in DISKS), 'the order was not stored'
controller.kill(); ash.p.send_signal(signal.SIGSTOP); ash.drive['cut'] = 1; ash.drive['hung'] = 0; ash.power_off(); controller.boot(); ash.boot()
await_('the controller', lambda: tw('disk limit data --bandwidth none')); until(lambda: second.poll() is not None, 60)
say(f'The second command exits {second.poll()}: {log("second").strip()}')
found = {disk: (it := read_disk(ash, f'follow/{disk}', 30)) and days.get((disk, bytes(it)), 'a mixture') for disk in DISKS}
may_boot = all(run(f'disk attach {disk} --host ash').returncode == 0 for disk in DISKS)
verdict(all(found.values()) and may_boot and (len(set(found.values())) > 1 or 'a mixture' in found.values()), f'a guest can boot on disks that read as {found}, and the alerts are {alerts()}', f'the disks read as {found}')
