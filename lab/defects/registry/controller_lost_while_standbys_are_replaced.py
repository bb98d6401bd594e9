"""The only controller runs on a machine of its own. birch holds the sync standbys of eight disks, and is evacuated. The controller's machine
loses power as soon as it shows the first new standby. Every host stays up, and the old and the new standbys are all sound.
Guests run on while every controller is down, so each must have a write answered within 15 s. Up to five rounds are tried."""
from rigs.hosts import *
ctl, ash, birch, cedar = Host('ctl', 'controller'), Host('ash'), Host('birch'), Host('cedar')
start_all(); disks = [f'd{n}' for n in range(8)]
for disk in disks: tw(f'disk create {disk} --size 4M --host ash'); assert ash.write(OLD, export=disk); tw(f'standby add {disk} --to birch --sync')
for old, new in [(birch, cedar), (cedar, birch)] * 2 + [(birch, cedar)]:
    assert until(lambda: all(is_current(disk) and show(disk)['standby']['host'] == old.name for disk in disks), 40); time.sleep(1)
    tw(f'host uncordon {new.name}'); background(run, f'evacuate --host {old.name}'); end = now() + 20
    while not any(disk['standby']['host'] == new.name for disk in get(ctl, 'disks')): assert now() < end
    ctl.power_off(); time.sleep(1); answered = {}
    writers = [background(lambda disk: answered.update({disk: ash.write(NEW, export=disk, wait=15)}), disk) for disk in disks]
    for writer in writers: writer.join()
    ctl.power_on()
    if stalled := [disk for disk in disks if not answered[disk]]: break
    assert until(lambda: all(e['state'] == 'completed' for e in tw('evacuation list')), 40)
verdict(stalled, f'with only the controller down, the guests of {", ".join(stalled)} had no write answered for 15 s', 'every guest kept running')
