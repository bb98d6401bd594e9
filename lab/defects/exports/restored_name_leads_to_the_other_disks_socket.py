"""Two disks claim the name `db`, and both are attached to birch. The one that had the name keeps its socket `db.sock`. After the operator has given the name to the other,
`disk attach db` prints that socket, and a guest that starts on it gets the wrong disk (P5). With `alone`, the first disk is not attached, and nothing listens there.
With `control`, neither is attached before the name is given back."""
import json
import sys

from rigs.cluster import (
    BIN,
    ENV,
    IS_CONTROL,
    ROOT,
    Guest,
    agent,
    await_,
    connect,
    hosts,
    run,
    sh,
    spawn,
    start,
    started,
    tw,
    verdict,
)

FORGOTTEN, NEW = 1, 2
def listed(what): return json.loads(it.stdout) if (it := run(f'{what} list --json')).returncode == 0 else []
def create(host, value):
    tw(f'disk create db --host {host} --size 4M'); guest = connect('db'); guest.pwrite(bytes([value]) * 512, 0); guest.flush(); guest.shutdown()
def stop(process): process.terminate(); process.wait()
def controller():
    process = spawn(f'{BIN} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store')
    await_('birch', lambda: any(host['up'] for host in listed('host'))); return process

agent('birch'); ash = agent('ash'); start(); running = started[-1]
tw('registry backup backup.json'); create('ash', FORGOTTEN); stop(ash); stop(running)
sh('rm -r store'); tw('registry restore backup.json --store store'); running = controller(); await_('a waiver', lambda: run('host waive ash').returncode == 0)
create('birch', NEW)
if not IS_CONTROL and 'alone' not in sys.argv: tw('disk attach db --host birch')
stop(running); controller(); hosts.pop(); agent('ash')
await_('the dispute', lambda: [disk['serving'] for disk in listed('disk') if disk['name'] != 'db'] == [True, True])
forgotten = next(disk['name'] for disk in listed('disk') if disk['owner'] == 'ash')
if not IS_CONTROL: tw(f'disk attach {forgotten} --host birch')
tw(f'disk restore-name {forgotten}')
attached = run('disk attach db --host birch --json')
if attached.returncode: verdict(attached.returncode != 1, attached.said, f'refused: {attached.said}')
path = json.loads(attached.stdout)['socket']
try: seen = Guest(path).request(0, 512)[0]
except OSError as error: verdict(True, f'nothing listens on {path}: {error}')
verdict(seen != FORGOTTEN, f'a guest on {path} reads the other disk', 'the guest reads its own disk')
