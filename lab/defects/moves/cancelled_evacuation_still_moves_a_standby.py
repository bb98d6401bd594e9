#!/usr/bin/python3 -B
"""An evacuation is moving four standbys from birch to cedar, and is cancelled just as a client changes the limits of those disks. The cancel succeeds,
but it drops the new copies only once, and overlooks a conflict with the other change. So a standby moves all the same.
Right: after a cancel that succeeds the standbys stay where they are, as the API's description says. It is a race, and is tried up to 15 times.
With `control` nobody changes the limits."""
import threading

from rigs.cluster import *

for name in 'ash', 'birch', 'cedar': agent(name, '--uplink 1Gbit', '400M')
start(); disks = [f'db{number}' for number in range(4)]
for disk in disks: create(disk, 'ash', 16); protect(disk, 'birch')
def change_limits(disk, done):
    for iops in range(1000, 1 << 30):
        if done.is_set(): return
        accepted.append(api('POST', f'/v1/disks/{disk}/limits', {'iops': iops})[0] == 200)
def leaving(): return [disk['name'] for disk in tw('disk list') if disk['standby']['moving_to']]
def moved(): return [disk['name'] for disk in tw('disk list') if disk['standby']['host'] != 'birch']
for attempt in range(1, 16):
    tw('rack set rash --uplink 8Mbit'); id = tw('evacuate --host birch')['id']; await_('a replacement', leaving)
    done, accepted = threading.Event(), []
    for disk in disks * (not IS_CONTROL): threading.Thread(target=change_limits, args=(disk, done), daemon=True).start()
    time.sleep(0.3); cancel = run(f'evacuation cancel {id}', 5); done.set()
    if not IS_CONTROL and not any(accepted): cannot('no limit was changed')
    if cancel.returncode: tw(f'evacuation cancel {id}')
    if moved(): cannot('a standby had moved before the cancel')
    if not until(lambda: not leaving(), 5):
        tw('rack set rash --uplink 1Gbit'); until(lambda: not leaving(), 30)
        if moved(): verdict(True, f'at try {attempt} the evacuation is {tw(f"evacuation show {id}")["state"]}, and the standbys of {moved()} then move to cedar')
verdict(False, '', 'no standby has moved after 15 cancels')
