"""Five commands never end, and print nothing, while the drive of a host that is up hangs (P86).

ash's file system is frozen, and `drive_unavailable` fires. Each command waits for a task or a report of ash, and gives up only if ash is down.
For `failover`, cedar has died with a guest whose disk is on ash. With `control`, the file system is thawed after 15 s."""
import os, sys
from rigs.hosts import *

ctl = Host('ctl', 'controller', '64M'); ash, birch, cedar = (Host(name, size='128M') for name in ('ash', 'birch', 'cedar'))
start_all()
for disk, owner in ('grown', ash), ('attached', ash), ('saved', ash), ('db', birch): tw(f'disk create {disk} --size 4M --host {owner.name}'); assert owner.write(OLD, export=disk, wait=20)
protect(ash); tw('disk attach attached --host cedar'); time.sleep(2); cedar.kill()
unended = {'failover --host cedar', 'disk resize grown --size 8M', 'backup begin saved --name b', 'disk recover db --as again', 'disk create new --size 1M --host ash'}
def give(line):
    try: print(f'`{line}` exits {run(line, 100).returncode}'); unended.remove(line)
    except sp.TimeoutExpired: pass
sh(f'fsfreeze -f {ash.dir}')
try:
    commands = [background(give, line) for line in list(unended)]
    for command in commands: command.join(3 if 'control' in sys.argv else None)
    firing = alerts()
finally: sh(f'fsfreeze -u {ash.dir}')
for command in commands: command.join()
verdict(unended, f'after 100 s these have not ended, while {firing} fire: {sorted(unended)}', 'every command has ended')
