"""A cluster at version 8 cannot replace a sync standby safely, so this version must not run one. Version 9 can, and is given such a registry
through an edited backup. A new controller and a new agent must each stop, say what to do, and leave the cluster so that those steps work."""
import json
from pathlib import Path

import nbd
from rigs import upgrades as common
from rigs.upgrades import (
    BIN,
    ROOT,
    agent,
    agents,
    conn,
    controller,
    controllers,
    hosts_up,
    kill,
    log,
    restart,
    run,
    tw,
    until,
    verdict,
    version_9_binary,
)

OLD, STORE, BACKUP = version_9_binary(), f'{ROOT}/restored', Path(ROOT, 'backup.json')


def stops(process):
    return until(lambda: process.poll() is not None, 20, 0.1) and process.returncode == 1


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob('*') if path.is_file()}


common.rig.BIN = OLD
controller(binary=OLD)
assert until(lambda: run(f'registry backup {BACKUP}', binary=OLD).returncode == 0, 30, 0.2)
kill(controllers[0])
backup = json.loads(BACKUP.read_text())
backup['entries']['generation/current']['format'] = 8
BACKUP.write_text(json.dumps(backup))
assert run(f'registry restore {BACKUP} --store {STORE}', binary=OLD).returncode == 0
controller(store=STORE, binary=OLD)
agent('ash', '--reserve', '8M', binary=OLD)
hosts_up('ash')
assert tw('upgrade status')['cluster_version'] == 8
tw('disk create db --size 4M --host ash')
conn('ash', 'db').pwrite(b'a' * 4096, 0, nbd.CMD_FLAG_FUA)

kill(agents['ash']['p'])
files = contents(f'{ROOT}/ash')
if not (stops(agent('ash', '--reserve', '8M')) and 'upgrade finish' in log('ash') and contents(f'{ROOT}/ash') == files):
    verdict(True, 'a new agent has joined a cluster of version 8, has changed its files, or gives no advice', '')
kill(controllers[0])
if not (stops(controller(store=STORE)) and 'Run version 12 everywhere first' in log('ctl0')):
    verdict(True, 'a new controller runs a cluster of version 8, or gives no advice', '')

controller(store=STORE, binary=OLD)
agent('ash', '--reserve', '8M', binary=OLD)
hosts_up('ash')
assert tw('upgrade status')['cluster_version'] == 8
assert until(lambda: run('upgrade finish', binary=OLD).returncode == 0, 30, 0.5)
kill(controllers[0])
kill(agents['ash']['p'])
common.rig.BIN = BIN
controller(store=STORE)
restart('ash', BIN)
assert until(lambda: [host['version'] for host in tw('upgrade status')['hosts']] == [13], 30, 0.2)
verdict(conn('ash', 'db').pread(4096, 0) != b'a' * 4096, 'the disk has lost a write on its way from version 8', 'version 8 is refused, and the advice works')
