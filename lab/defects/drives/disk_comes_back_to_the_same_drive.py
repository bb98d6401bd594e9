#!/usr/bin/python3 -B
"""docs/hosts.md says: "To get a disk onto another drive of its host, move it away, discard the old copy, and move it back."
The drive that the disk has left is then the emptiest, so the disk comes back to it.
Right: those steps end on another drive, or the document no longer gives them. With `control` another file fills half of the first drive meanwhile."""
from pathlib import Path

from rigs.cluster import *

if 'move it away, discard the old copy, and move it back.' not in ' '.join(Path('docs/hosts.md').read_text().split()): verdict(False, '', 'the document no longer gives these steps')
mount('second', '-t tmpfs -o size=200M none'); sh('mkdir second/tidewater')
agent('ash', f'--drive {ROOT}/second/tidewater', '300M'); agent('birch', size='300M'); start(); create('db', 'ash', 20)
old = image('db'); drive = os.stat(old).st_dev
tw('move start db --to birch --wait'); tw('disk discard-copy db --host ash'); await_('the discard', lambda: not os.path.exists(old))
if IS_CONTROL: sh(f'fallocate -l 150M {os.path.relpath(old, ROOT).split("/")[0]}/other')
time.sleep(4); tw('move start db --to ash --wait')
verdict(os.stat(image('db')).st_dev == drive, 'after the documented steps the disk is on the drive that it was to leave', 'the disk is on the other drive')
