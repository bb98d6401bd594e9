"""A sound archive has 150 points. While `archive prune` deletes the old ones, as the service does by itself, an operator runs `archive list`.
It exits 1, and says that an object is missing, which is the message for damage. Nothing is damaged.

P84: exit 1 means failed for good, also with two operators at once. With `control`, the commands run one after the other."""
from rigs.archive_rig import *

ash = Host('ash'); start(); place = new_archive(); tw('disk create db --size 8M')
for _ in range(150): tw(f'archive push {place} db')
time.sleep(1); sh(f'cp -a {ROOT}/archive {ROOT}/saved'); failures = []
for attempt in range(10):
    sh(f'rm -r {ROOT}/archive; cp -a {ROOT}/saved {ROOT}/archive')
    pruning = begin(f'archive prune {place} --keep 1s')
    if IS_CONTROL: pruning.wait()
    while True:
        done = run(f'archive list {place}'); failures += [done.said] * bool(done.returncode)
        if pruning.poll() is not None: break
    assert pruning.returncode == 0 and tw(f'archive verify {place}')['points'] == 1
if failures: say(failures[0])
verdict(failures, f'`archive list` has called an object of a sound archive missing {len(failures)} times in 10 prunings', 'every listing has succeeded')
