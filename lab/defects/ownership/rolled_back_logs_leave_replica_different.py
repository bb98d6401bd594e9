"""The agent's files go back to an earlier time, while an imported image stays current. The old intent log does not list the writes that the image
has had since, and yet the replica's stream resumes from it.

A replica is down while the guest writes and flushes. The agent's files are then put back, and the operator gives the command that the alert names.
The owner serves every flushed write, until the disk is handed over.

standby:   the agent's device is reverted, and the image is on another volume. The standby is shown as current, and promoting it loses the writes.
move:      the same, with a held move. It completes, and the new owner lacks them.
directory: like the first, but the image is on the same file system, so it has no sync counter. The copies' directory is restored with `cp -a`.

Without an argument all three stories are run. With `in-place` name one. Works with the release binary."""
import os, sys
from rigs import in_place
from rigs import drive; import re; from rigs import rig; import sys, time
from rigs.drive import connect, sh
SIZE, OLD, NEW = 8 << 20, b'\x11', b'\x77'
ash = drive.Drive('ash', '256M')
sh(f'mkdir {rig.ROOT}/images {ash.dir}/images')
OPTIONS = ['--allow-import', f'{rig.ROOT}/images', '--allow-import', f'{ash.dir}/images']
rig.start(*OPTIONS, names=('ash', 'birch', 'cedar'))
def stop(host): rig.agents[host]['p'].terminate(); rig.agents[host]['p'].wait()
def new_blocks(name):
    h = connect('cedar', f'follow/{name}', 20)
    if not h: return None
    data = h.pread(SIZE, 0); h.shutdown()
    return sum(data[at:at + 4096] == NEW * 4096 for at in range(0, SIZE, 4096))

def story(name):
    path = f'{ash.dir if name == "directory" else rig.ROOT}/images/{name}.raw'; open(path, 'wb').write(OLD * SIZE)
    rig.tw(f'disk import {name} --path {path} --host ash'); in_place.upgrade(rig.tw)
    if name != 'move': rig.tw(f'standby add {name} --to birch'); rig.current(name)
    else: move = rig.tw('move start move --to birch --hold')['id']; assert rig.until(lambda: rig.tw(f'move show {move}')['state'] == 'ready')
    time.sleep(6); stop('birch')
    if name == 'directory': sh(f'cp -a {ash.dir}/copies {rig.ROOT}/saved')
    else: sh(f'fsfreeze -f {ash.dir}; cp --sparse=always {ash.backing} {ash.backing}.snapshot; fsfreeze -u {ash.dir}')
    h = rig.conn('cedar', f'follow/{name}')
    for _ in range(3): h.pwrite(NEW * SIZE, 0); h.flush(); time.sleep(1.2)
    h.shutdown()

    stop('ash')
    if name == 'directory': sh(f'rm -r {ash.dir}/copies; cp -a {rig.ROOT}/saved {ash.dir}/copies')
    else: ash.unmount(); sh(f'cp --sparse=always {ash.backing}.snapshot {ash.backing}'); ash.mount()
    rig.agent('ash', *OPTIONS); rig.agent('birch'); time.sleep(5)
    for alert in rig.tw('alerts'):
        if alert['disk'] == name and (command := re.search(r'`tidewater (disk force-start[^`]*)`', alert['message'])):
            print(f'{name}: the alert says: {command[1]}'); rig.tw(command[1]); break
    before = new_blocks(name)
    if before is None: return print(f'{name}: the disk is not served')
    if name != 'move':
        if not rig.until(lambda: (rig.standby(name) or {}).get('state') == 'current', 20): return print(f'{name}: there is no current standby')
        time.sleep(2); print(f'{name}: the standby is current, and after its promotion the owner is', rig.tw(f'standby promote {name}', check=False).get('owner'))
    else: time.sleep(2); print('move: the move is', rig.tw(f'move complete {move} --wait', check=False, timeout=40).get('state'))
    after = new_blocks(name)
    print(f'{name}: of {SIZE // 4096} flushed blocks the disk had {before} on ash, and has {after} on {rig.tw(f"disk show {name}")["owner"]}; alerts: {drive.alerts()}')
    rig.tw(f'disk delete {name} --force', check=False)
    return after < before

lost = [name for name in sys.argv[1:] or ['standby', 'move', 'directory'] if story(name)]
drive.verdict(lost, f'a handoff lost flushed writes that the owner had been serving ({", ".join(lost)})', 'the handoffs changed nothing')
