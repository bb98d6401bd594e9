"""The runbook's upgrade, under load and with crashes. It starts from TIDEWATER_PREVIOUS_BINARY, which scripts/build-previous makes."""
from common import *
from rigs import releases, rig; import shutil
from rigs.rig import BIN, ENV, IP, ROOT, tw, uri

command, OLD, HOSTS = commander(BIN, ENV), os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY']), ['ash', 'birch', 'cedar', 'elm']
daemons, binaries, IMPORTS = {}, {}, f'{ROOT}/imports'
os.mkdir(IMPORTS)
def start(name, binary):
    if name == 'ctl': role = ['controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl']
    else:
        n = HOSTS.index(name); rig.agents[name] = dict(n=n)
        role = ['agent', '--name', name, '--rack', f'r{name}', '--data', f'{ROOT}/{name}', '--listen', f'{IP}:{7500 + n}', '--nbd', f'{IP}:{7600 + n}', '--allow-import', IMPORTS]
    daemons[name], binaries[name] = rig.spawn([binary, *role], name), binary

def stop(name, is_orderly=True): (daemons[name].terminate if is_orderly else daemons[name].kill)(); daemons[name].wait()
def are_all_up(): return sum(host['up'] for host in tw('host list')) == len(HOSTS)
def show(disk): return tw(f'disk show {disk}')
def follow(disk): return Nbd(uri('elm', f'follow/{disk}'))
def version(): return tw('upgrade status')['cluster_version']

def upgrade(image):
    for name in 'ctl', *HOSTS: start(name, OLD)
    assert eventually(are_all_up); tw('host cordon elm'); guests = []
    for n, disk in enumerate(('plain', 'async', 'sync')):
        tw(f'disk create {disk} --size {SIZE} --host {HOSTS[n]}'); guests.append(Guest(disk, follow(disk), (1, 3, 83), reopen=lambda disk=disk: follow(disk)))
        if n: tw(f'standby add {disk}' + ' --sync' * (disk == 'sync'))
    ledger, original = Ledger(), f'{IMPORTS}/{image}.raw'
    with open(original, 'wb') as file: file.write(ledger.begin(range(SECTORS))); os.fsync(file.fileno())
    ledger.holds = dict.fromkeys(range(SECTORS), 1); ledger.unanswered.clear()
    assert command(f'disk import imported --path {original} --host ash', binary=OLD).code == 0
    guests.append(imported := Guest('imported', follow('imported'), (1, 3, 140), ledger, lambda: follow('imported')))
    first = version(); tw(f'registry backup {ROOT}/registry.json')
    def is_well(): return are_all_up() and all(show(disk)['standby']['state'] == 'current' for disk in ('async', 'sync'))
    def work(when):
        judge(83, eventually(is_well) and all(guest.goes_on() for guest in guests), lambda: f'{when}, the cluster has not recovered: {tw("alerts")}, {[guest.error for guest in guests]}')
        for line in 'move start plain --wait', f'standby promote {draw.choice(("async", "sync"))}', 'disk verify sync':
            eventually(is_well); judge(83, (answer := command(line)).code == 0, f'{when}, `{line}` exited {answer.code}: {answer.errors}')
    for name in 'ctl', *draw.sample(HOSTS, len(HOSTS)):
        if name != 'ctl':
            judge(119, command('upgrade finish').code == 1 and version() == first, f'the upgrade was finished while {name} was older')
        stop(name, draw.random() < 0.5); start(name, BIN); time.sleep(1); work(f'after the upgrade of {name}')
    judge(119, eventually(lambda: command('upgrade finish').code == 0, 10) and version() == first + 1, 'the upgrade could not be finished'); work('after the upgrade')
    with open(original, 'r+b') as file: file.write(os.urandom(SECTORS * SECTOR))
    if judge(140, imported.goes_on(), lambda: f'the imported disk\'s guest has {imported.error or "no answer"}'): imported.audit((138, 140))
    for name in draw.choice(HOSTS[:3]), 'ctl':
        stop(name); start(name, OLD)
        judge(83, eventually(lambda: daemons[name].poll(), 10), f'the older {name} runs in a cluster that has been upgraded')
        stop(name); start(name, BIN); time.sleep(1); work(f'after an older {name} was refused')
    stop('ctl'); shutil.rmtree(f'{ROOT}/ctl'); tw(f'registry restore {ROOT}/registry.json --store {ROOT}/ctl'); start('ctl', BIN); assert eventually(are_all_up)
    judge(119, eventually(lambda: version() == first + 1, 10), lambda: f'the backup from before the upgrade has undone it; alerts {[alert["kind"] for alert in tw("alerts")]}')
    for guest in guests:
        guest.end()
        if judge(82, image := eventually(lambda: read_whole(follow(guest.name))), f'{guest.name} is not served after a restore'): guest.ledger.check((1, 82, 83), image, guest.name)
    for name in daemons: stop(name, False); shutil.rmtree(f'{ROOT}/{name}')

def file_in_place_is_reverted(disk):
    "Version 9 has imported the file, and its host has no room for an image of its own, so version 11 still serves the file."
    def sh(line): sp.run(line, shell=True, check=True)
    volume = f'{IMPORTS}/{disk}'; rig.mounts.append(volume)
    sh(f'mkdir {volume}; truncate -s 32M {volume}.dev; mkfs.ext4 -q -b 4096 {volume}.dev; mount -o loop {volume}.dev {volume}; truncate -s {SIZE} {volume}/image')
    data, nine = f'{ROOT}/ash', releases.version_9_binary(); rig.mounts.append(data)
    sh(f'mkdir {data}; mount -t tmpfs -o size=256M none {data}')
    for name in 'ctl', *HOSTS: start(name, nine)
    assert eventually(lambda: sum(host['up'] for host in command('host list', binary=nine).value or ()) == len(HOSTS))
    assert command(f'disk import {disk} --path {volume}/image --host ash', binary=nine).code == 0
    for name in 'ctl', *HOSTS: stop(name)
    sh(f'fallocate -l {shutil.disk_usage(data).free - (20 << 20)} {data}/filler')
    for name in 'ctl', *HOSTS: start(name, releases.version_11_binary())
    guest = Guest(disk, eventually(lambda: follow(disk))); assert guest.goes_on()
    said = sp.run(['qemu-io', '-f', 'raw', '-c', 'read 0 512', f'{volume}/image'], capture_output=True, text=True).stderr
    assert f'{volume}/image' in [copy['path'] for copy in show(disk)['copies']]
    judge(113, 'lock' in said, f'QEMU can open the file of a disk that is served in place: {said}')
    sh(f'fsfreeze -f {volume}; cp {volume}.dev {volume}.old; fsfreeze -u {volume}'); time.sleep(2); assert guest.goes_on(); guest.end(); stop('ash', draw.random() < 0.5)
    assert eventually(lambda: sp.run(['umount', volume], capture_output=True).returncode == 0); sh(f'mount -o loop {volume}.old {volume}')
    for name in 'ctl', *HOSTS[1:]: stop(name)
    for name in 'ctl', *HOSTS: start(name, BIN)
    judge(114, eventually(lambda: any(alert['kind'] == 'copy_quarantined' for alert in tw('alerts'))), lambda: f'the alerts about a reverted file are {tw("alerts")}')
    judge((7, 114), not eventually(lambda: Nbd(uri('ash', disk), 1).request('read', count=1, seconds=1), 3), 'a reverted file is served')
    for name in 'ctl', *HOSTS: stop(name, False)
    sh(f'umount -l {data}'); rig.mounts.remove(data)
    for name in 'ctl', *HOSTS: shutil.rmtree(f'{ROOT}/{name}')

def etcd_is_full(disk):
    url = f'http://{IP}:2379'
    etcd = rig.spawn(['etcd', '--data-dir', f'{ROOT}/{disk}-etcd', '--quota-backend-bytes', str(4 << 20), '--listen-peer-urls', f'http://{IP}:2380',
                      '--listen-client-urls', url, '--advertise-client-urls', url], 'etcd')
    controller = rig.spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'etcd://{IP}:2379'], 'ctl'); start('ash', BIN)
    assert eventually(lambda: [host for host in tw('host list') if host['up']])
    def put(key): return sp.run(['etcdctl', '--endpoints', url, 'put', key], input=b'x' * (128 << 10), env=ENV | dict(ETCDCTL_API='3'), capture_output=True)
    assert any(b'space exceeded' in put(f'filler-{n}').stderr for n in range(200))
    answer = sp.run([BIN, 'host', 'cordon', 'ash'], env=ENV, capture_output=True, text=True, timeout=90)
    judge(148, answer.returncode and 'space exceeded' in answer.stderr, f'with a full etcd a command exits {answer.returncode}: {answer.stderr}')
    for process in controller, etcd, daemons.pop('ash'): process.kill(); process.wait()
    for name in 'ash', f'{disk}-etcd': shutil.rmtree(f'{ROOT}/{name}')

def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
    rig.clean()

play([upgrade, file_in_place_is_reverted, etcd_is_full], keep_logs_and_clean)
