#!/usr/bin/python3 -B
"""A rollout's command ends with `shutdown -r +1`, which leaves a file for systemd and exits 0. The host counts as back at once, and gets its disk again before it reboots.
Right: it stays `down` until no reboot is scheduled. With `control` the command schedules none."""
from rigs.cluster import (
    BIN,
    IS_CONTROL,
    agent,
    await_,
    create,
    sh,
    show,
    spawn,
    start,
    tw,
    verdict,
)

sh('mount -t tmpfs none /run && mkdir -p /run/systemd/shutdown')  # Only this story's mount namespace sees that.
agent('ash', size='100M'); agent('birch', size='100M'); start(); create('db', 'ash', 4)
worker = spawn(f'{BIN} rollout start --host ash --max-out 1 --return --no-reboot --exec "{"true" if IS_CONTROL else "touch /run/systemd/shutdown/scheduled"}"')
await_('the command to end', lambda: worker.poll() is not None or 'about to reboot' in str(tw('rollout list')))
is_early = not sh('rm /run/systemd/shutdown/scheduled', False).returncode and worker.returncode is not None
verdict(is_early or worker.wait(60) or show('db')['owner'] != 'ash', 'the rollout has refilled ash and completed, with its reboot still to come', 'db came back afterwards')
