#!/usr/bin/python3 -B
"""birch and cedar are evacuated and uncordoned, and the controller's clock then goes back by an hour. A rollout's move to either fails again and again,
because its host is "no longer to be filled". With `strays`, the hosts of a scattered VM were evacuated, and `--return` completes although a disk is not back.
Right: the rollout completes, and every disk is where it should be. With `control` the clock stays. Needs libfaketime."""
import glob
import sys
from pathlib import Path

from rigs.cluster import IS_CONTROL, ROOT, agent, run, show, start, tw, verdict

clock, draft = Path(ROOT, 'clock'), Path(ROOT, 'draft'); clock.write_text('+0')
for name in 'ash', 'birch', 'cedar': agent(name, size='100M')
library = glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]
start(f'env LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={clock} FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0')
for name in 'ash', 'birch', 'cedar': tw(f'evacuate --host {name} --wait'); tw(f'host uncordon {name}')
homes = {'root': 'ash', 'data': 'birch'} if 'strays' in sys.argv else {'root': 'ash'}
for disk, home in homes.items(): tw(f'disk create {disk} --size 4M --host {home} --vm web')
if not IS_CONTROL: draft.write_text('-3600'); draft.rename(clock)
rollout = run('rollout start --host ash --max-out 1 --return --no-reboot --exec true', 30)
owners = {disk: show(disk)['owner'] for disk in homes}
verdict(rollout.returncode or owners != homes, f'it exits {rollout.returncode} with {owners}: {tw("rollout list")[0]["hosts"][0]["blocked_by"]}', 'every disk is back')
