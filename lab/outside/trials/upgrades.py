"""The runbook's upgrade, under load and with crashes. It starts from TIDEWATER_PREVIOUS_BINARY, which scripts/build-previous makes."""
from common import *
use('upgrades')
import rig, shutil
from rig import BIN, ENV, IP, ROOT, tw, uri

command, OLD, HOSTS = commander(BIN, ENV), os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY']), ['ash', 'birch', 'cedar', 'elm']
daemons, binaries = {}, {}
def start(name, binary):
    if name == 'ctl': role = ['controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl']
    else:
        n = HOSTS.index(name); rig.agents[name] = dict(n=n)
        role = ['agent', '--name', name, '--rack', f'r{name}', '--data', f'{ROOT}/{name}', '--listen', f'{IP}:{7500 + n}', '--nbd', f'{IP}:{7600 + n}']
    daemons[name], binaries[name] = rig.spawn([binary, *role], name), binary

def stop(name, is_orderly=True): (daemons[name].terminate if is_orderly else daemons[name].kill)(); daemons[name].wait()
def are_all_up(): return sum(host['up'] for host in tw('host list')) == len(HOSTS)
def show(disk): return tw(f'disk show {disk}')
def follow(disk): return Nbd(uri('elm', f'follow/{disk}'))
def version(): return tw('upgrade status')['cluster_version']

def upgrade(_):
    for name in 'ctl', *HOSTS: start(name, OLD)
    assert eventually(are_all_up); tw('host cordon elm'); guests = []
    for n, disk in enumerate(('plain', 'async', 'sync')):
        tw(f'disk create {disk} --size {SIZE} --host {HOSTS[n]}'); guests.append(Guest(disk, follow(disk), (1, 3, 83), reopen=lambda disk=disk: follow(disk)))
        if n: tw(f'standby add {disk}' + ' --sync' * (disk == 'sync'))
    first = version(); tw(f'registry backup {ROOT}/registry.json')
    def is_well(): return are_all_up() and all(show(disk)['standby']['state'] == 'current' for disk in ('async', 'sync'))
    def work(when):
        judge(83, eventually(is_well) and all(guest.goes_on() for guest in guests), lambda: f'{when}, the cluster has not recovered: {tw("alerts")}, {[guest.error for guest in guests]}')
        for line in 'move start plain --wait', f'standby promote {draw.choice(("async", "sync"))}', 'disk verify sync':
            eventually(is_well); judge(83, (answer := command(line)).code == 0, f'{when}, `{line}` exited {answer.code}: {answer.errors}')
    for name in 'ctl', *draw.sample(HOSTS, len(HOSTS)):
        if name != 'ctl':
            judge(119, command('upgrade finish').code == 1 and version() == first, f'the upgrade was finished while {name} was older')
            judge(119, command('evacuate --host ash --prepare').code == 1, 'an evacuation was prepared before the upgrade was finished')
        stop(name, draw.random() < 0.5); start(name, BIN); time.sleep(1); work(f'after the upgrade of {name}')
    judge(119, eventually(lambda: command('upgrade finish').code == 0, 10) and version() == first + 1, 'the upgrade could not be finished'); work('after the upgrade')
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

def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
    rig.clean()

play([upgrade], keep_logs_and_clean)
