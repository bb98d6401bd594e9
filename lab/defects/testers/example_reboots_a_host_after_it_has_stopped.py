"""examples/patch-racks patches a rack of two hosts. The command fails on one, and the script exits 1 at once, while its command for the other host
runs on. The operator returns the evacuation, as the script's last message says. That host then has its disk back when it is rebooted.

    control   the command fails on the rack's last host, for which the script waits last"""
from operator_rig import *
start_controller()
for number, name in enumerate(('ash', 'birch', 'cedar')):
    spawn([BIN, 'agent', '--name', name, '--rack', 'south' if name == 'cedar' else 'north', '--data', f'{ROOT}/{name}', '--listen', f'{IP}:{7500 + number}', '--nbd', f'{IP}:{7600 + number}'], name)
failing, slow = ('birch', 'ash') if CONTROL else ('ash', 'birch')
hosts_up('ash', 'birch', 'cedar'); tw(f'disk create db --size 8M --host {slow}'); os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}'
# In place of the reboot, the command notes which host has the disk at that moment.
open(f'{ROOT}/bin/patch', 'w').write(f'#!/bin/sh\n[ $1 = {slow} ] || {{ sleep 2; exit 1; }}\nsleep 15; tidewater disk show db --json | jq -r .owner > {ROOT}/owner\n'); os.chmod(f'{ROOT}/bin/patch', 0o755)
assert spawn(['examples/patch-racks', 'patch', 'north'], 'script').wait(60) == 1
tw(f"evacuation return {tw('evacuation list')[0]['id']} --wait"); time.sleep(17)
owner = open(f'{ROOT}/owner').read().strip() if os.path.exists(f'{ROOT}/owner') else None
verdict(owner == slow, f'{slow} is rebooted while it owns the disk', f'{slow} is not rebooted while it owns the disk')
