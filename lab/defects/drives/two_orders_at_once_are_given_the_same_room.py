"""birch has room for one copy of 100 MiB. Two `move start` commands for it are given at the same moment, as a script would.

Both exit 0. The two copies then fill the drive, and neither move ends. One command should be refused (P164, P165). The control gives one after the other."""
import os
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet(size='200M'); make('a', ash, 100); make('b', cedar, 100); time.sleep(2); lines = [f'move start {disk} --to birch --limit 20MB' for disk in 'ab']
for attempt in range(1, 6):
    answers = []
    if 'control' in sys.argv: answers = [ask(line) for line in lines]
    else: [t.join() for t in [background(lambda line=line: answers.append(ask(line))) for line in lines]]  # noqa: B023
    if all(a.code == 0 for a in answers): break
    for a in answers: a.code or tw(f'move abort {a.value["id"]}')
    time.sleep(1.5)
else: leave(0, 'ok: one was refused each time')
time.sleep(20); drive = os.statvfs(birch.dir)
leave(1, f'DEFECT: both were accepted at attempt {attempt}. The drive is {100 - 100 * drive.f_bavail // drive.f_blocks}% full: {[(m["state"], m["waiting"]) for m in tw("move list --active")]}')
