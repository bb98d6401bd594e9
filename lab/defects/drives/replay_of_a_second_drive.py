"""An unprivileged agent has two drives, and the second fails a flush. Only that one may be replayed, with its options, and a guest of the first must
keep its connection and its unflushed write. Before that, the agent's user names a file system that is in no setting, and another user names the
agent's. Neither may be shut down.

With `unknown` the agent has no io_uring, and is killed during that flush, so that nobody learns its result."""
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from rigs import drive, rig, units
from rigs.old_kernel import forbid_io_uring

USER, IS_UNKNOWN = 65534, 'unknown' in sys.argv
first, second, foreign = drive.Drive('ash', '200M'), drive.Drive('second', '200M'), drive.Drive('foreign', '50M')
binary, directory = f'{rig.ROOT}/tidewater', f'{second.dir}/tidewater'
drive.sh(f'chmod 755 {rig.ROOT}; mkdir {directory}; chown {USER} {first.dir} {directory} {foreign.dir}; mount -o remount,noatime,commit=7 {second.dir}')
drive.sh(f'touch {binary}; mount --bind {rig.BIN} {binary}')
rig.mounts.append(binary)


def start_agent() -> None:
    flags = f'agent --name ash --rack r --data {first.dir} --drive {directory} --listen {rig.IP}:7500 --nbd {rig.IP}:7600'
    with open(f'{rig.ROOT}/ash.log', 'a') as log:
        command = ['setpriv', f'--reuid={USER}', f'--regid={USER}', '--clear-groups', binary, *flags.split()]
        process = subprocess.Popen(command, env=rig.ENV | rig.more_env['ash'], stderr=log, preexec_fn=forbid_io_uring if IS_UNKNOWN else None)  # noqa: PLW1509
    rig.procs.append(process)
    rig.agents['ash'] = {'p': process, 'n': 0}


def mounting(it: drive.Drive) -> int:
    return 1 << 63 | os.stat(f'/sys/fs/ext4/{Path(it.loop).name}').st_ino


def ask_as(user: int, named: drive.Drive) -> bytes:
    with socket.socket(socket.AF_UNIX) as link:
        os.seteuid(user)
        link.connect(rig.more_env['ash']['TIDEWATER_REPLAYER_SOCKET'])
        os.seteuid(0)
        try:
            link.sendall(json.dumps({'stopped': [mounting(named)], 'doubted': []}).encode())
            link.shutdown(socket.SHUT_WR)
            return link.recv(100)
        except OSError:
            return b''


systemd = units.Units('ash', lambda: rig.agents.get('ash', {}).get('p'), start_agent, [first.dir, directory], user=str(USER))
rig.start(names=[])
start_agent()
rig.agent('birch')
assert rig.until(lambda: sum(bool(it['id']) for it in rig.tw('host drives ash')) == 2 and len(rig.tw('host list')) == 2, 30), rig.log('ash')
for disk, other in ('beside', directory), ('db', first.dir):
    rig.tw(f'host cordon ash --drive {other}')
    rig.tw(f'disk create {disk} --size 16M --host ash')
    rig.tw(f'host uncordon ash --drive {other}')
assert rig.tw('disk show db')['copies'][0]['path'].startswith(directory)

before = [mounting(it) for it in (first, second, foreign)]
answers = [ask_as(USER, foreign), ask_as(USER - 1, second)]
drive.sh(f'for it in {foreign.dir} {second.dir}; do touch $it; sync $it; done')
assert answers == [b'{"must_exit":false}', b''], answers

options = drive.sh(f'findmnt -no OPTIONS {second.dir}')
guest, neighbour = rig.conn('birch', 'follow/db'), rig.conn('birch', 'follow/beside')
assert drive.write(guest, 1, 0) and drive.flush(guest) and drive.write(neighbour, 5, 0)
time.sleep(3)
drive.sh(f'sync -f {second.dir}')
assert drive.write(guest, 2, 0) and drive.write(neighbour, 6, 0)
if IS_UNKNOWN:
    second['hung'] = 1
    cookie = guest.aio_flush()
    assert not drive.finish(guest, cookie, 0.3)
    rig.agents['ash']['p'].kill()
    second['failing_flushes'], second['hung'] = 1, 0
    rig.agents['ash']['p'].wait()
    start_agent()
    is_flushed = drive.finish(guest, cookie, 30)
else:
    second['failing_flushes'] = 1
    is_flushed = drive.flush(guest, 30)
systemd.await_replays(1)
found = {
    'flushed': is_flushed,
    'replayed': [mounting(it) != number for it, number in zip((first, second, foreign), before, strict=True)],
    'options': drive.sh(f'findmnt -no OPTIONS {second.dir}'),
    'neighbour': (drive.flush(neighbour, 30), drive.read(neighbour, 0)),
    'served': rig.until(lambda: (it := drive.connect('birch', 'follow/db')) and drive.read(it, 0) in (1, 2) and drive.write(it, 3, 0) and drive.flush(it), 30),
    'calm': rig.until(lambda: not set(drive.alerts()) - {'guest_failing'}, 20, 0.2),
}
wanted = {'flushed': False, 'replayed': [False, True, False], 'options': options, 'neighbour': (True, 6), 'served': True, 'calm': True}
drive.verdict(found != wanted, f'{found}, and the alerts are {drive.alerts()}', 'only the failed drive was replayed')
