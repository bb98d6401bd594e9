"""Rollouts in waves through changes of leader, and an upgrade from TIDEWATER_PREVIOUS_BINARY with a rollout, moves and backups under way."""
import os
import signal
import time
import uuid
from pathlib import Path

import common
from common import (
    SECTOR,
    SECTORS,
    Guest,
    Nbd,
    draw,
    eventually,
    judge,
    now,
    read_whole,
    say,
)
from rigs import hosts
from rigs.hosts import BIN, background, hosts_up, sh, show, tw

OLD, SOAK, MIB = os.path.abspath(os.environ['TIDEWATER_PREVIOUS_BINARY']), 12, 1 << 20
sh('mount --make-rshared /')  # So that a power cut also unmounts its drive from the other hosts' namespaces.


class Host(hosts.Host):
    "It has a release and a boot of its own."
    binary = BIN

    def command(self, role):
        own_boot = ['unshare', '-m', '--propagation', 'slave', 'sh', '-c', f'mount --bind {self.dir}.boot /proc/sys/kernel/random/boot_id && exec "$@"', '-']
        return own_boot + [self.binary if word == BIN else word for word in super().command(role)]

    def boot(self):
        Path(f'{self.dir}.boot').write_text(f'{uuid.uuid4()}\n')

    def reboot(self):
        self.power_off()
        self.boot()
        self.power_on()

    def install(self, binary, is_orderly=True):
        if is_orderly:
            self.signal(signal.SIGTERM)
            for process in self.running.values():
                process.wait(60)
        self.kill()
        self.binary = binary
        self.start()


etcd, controllers, elm = Host('etcd', 'etcd', '256M'), [Host(f'ctl{n}', 'controller', '32M') for n in (1, 2)], Host('elm', size='128M')
agents = {name: Host(name) for name in ('ash', 'birch', 'cedar', 'fir', 'oak')}
command, guests = common.commander(BIN, hosts.ENV), []


def follow(disk):
    return Nbd(f'nbd://{elm.ip}:7600/follow/{disk}')


def begin_with(binary):
    "A new cluster, whose guests connect through elm."
    for host in hosts.machines.values():
        host.kill()
        sh(f'rm -rf {host.dir}/agent {host.dir}/etcd')
        host.binary = binary
        host.boot()
    hosts.start_all()
    tw('host cordon elm')
    names = list(agents)
    for n, name in enumerate(names):
        tw(f'host set {name} --label pool=main')
        busy(f'on-{name}', name, (None, names[n - 1], f'{names[n - 1]} --sync')[n % 3])


def busy(disk, host, standby=None):
    tw(f'disk create {disk} --size 4M --host {host} --vm {disk}')
    guests.append(guest := Guest(disk, follow(disk), (1, 3, 83), reopen=lambda: follow(disk), may_lose=True))
    with guest.idle():
        for first in range(0, SECTORS, 1024):
            guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby:
        tw(f'standby add {disk} --to {standby}')
        assert eventually(lambda: hosts.is_current(disk))
    return guest


class Rollout:
    "Plays the orchestrator, and notes when each host was taken and when its patch was over."

    def __init__(self, flags, patch=Host.reboot, binary=BIN):
        self.id = command(f'rollout start --label pool=main --expect-reboot {flags}', binary=binary).value['id']
        self.patch, self.taken, self.back, self.workers, self.sent_to_soaking, self.is_over = patch, [], {}, {}, set(), False
        self.thread = background(self.run)

    def shown(self):
        return tw(f'rollout show {self.id}')

    def having(self, state):
        return [host['name'] for host in self.shown()['hosts'] if host['state'] == state]

    def work(self, name):
        asked = now()
        if eventually(lambda: (code := command(f'rollout take {self.id} --host {name}').code) != 3 and [code]) == [0]:
            self.taken.append((name, asked))
            self.patch(agents[name])
            self.back[name] = now()
            eventually(lambda: command(f'rollout done {self.id} --host {name}').code == 0)

    def run(self):
        while not self.is_over:
            for name in (eventually(lambda: [self.having('ready')]) or [[]])[0]:
                if name not in self.workers or not self.workers[name].is_alive():
                    self.workers[name] = background(self.work, name)
            for move in (eventually(lambda: [tw('move list --active')]) or [[]])[0]:
                if len(self.taken) <= 3 and now() < self.back.get(move['to'], 0) + SOAK:
                    self.sent_to_soaking.add((move['disk'], move['to']))
            time.sleep(0.15)

    def end(self):
        self.is_over = True
        for thread in self.thread, *self.workers.values():
            thread.join()

    def judge_waves(self):
        "The waves have one host, two hosts, and the rest."
        for end in (1, 3):
            for name, at in self.taken[end:end + 1]:
                waited = at - max(self.back.get(earlier, at) for earlier, _ in self.taken[:end])
                judge(154, waited > SOAK, f'{name} was handed out {waited:.1f} s after the wave before it was back')
        judge(154, not self.sent_to_soaking, f'disks were sent to hosts that soaked: {self.sent_to_soaking}')
        judge(155, len(self.taken) == len(dict(self.taken)), f'a host was handed out twice: {self.taken}')


def change_leader(meanwhile):
    "Both controllers are killed or paused, so whichever led has lost that by their return."
    how, seconds = draw.choice(('kill', 'pause')), draw.uniform(0.5, 7)
    say(how, f'of the controllers for {seconds:.1f} s')
    for host in controllers:
        host.kill() if how == 'kill' else host.signal(signal.SIGSTOP)
    meanwhile()
    time.sleep(seconds)
    for host in draw.sample(controllers, 2):
        host.start() if how == 'kill' else host.signal(signal.SIGCONT)
        time.sleep(draw.choice((0, 4)))


def late_fault(fault):
    "A host of the first or the second wave fails late in its soak, while no controller can see that."
    begin_with(BIN)
    rollout = Rollout(f'--max-out 2 --waves 1,2 --soak {SOAK}s {draw.choice(("", "--keep-standbys", "--return"))}')
    count = draw.choice((1, 3))
    assert eventually(lambda: len(rollout.having('done')) == count, 90), rollout.shown()
    victim = agents[draw.choice(rollout.having('done'))]
    time.sleep(max(0, max(rollout.back.values()) + draw.uniform(2, SOAK - 2) - now()))
    change_leader(lambda: fault and fault(victim))
    code = command(f'rollout show {rollout.id} --wait', 120).code
    rollout.end()
    rollout.judge_waves()
    if fault:
        judge(156, code == 1 and len(rollout.taken) == count and rollout.having('failed') == [victim.name], lambda: f'after the fault of {victim.name}, {rollout.taken} were taken: {rollout.shown()}')
    else:
        judge(155, code == 0 and len(rollout.taken) == len(agents), rollout.shown)
    if not victim.running:
        victim.power_on()


def soak_outlasts_its_leader(_):
    late_fault(None)


def soaking_host_dies_unseen(_):
    late_fault(Host.power_off)


def soaking_host_reboots_unseen(_):
    late_fault(Host.reboot)


def back_up(guest, name, since=None):
    "Returns the export, its contents, and the sectors that it marks as changed."
    export = eventually(lambda: tw(f'backup begin {guest.name} --name {name}' + f' --since {since}' * bool(since)))['disks'][0]
    link, marks = Nbd(export['uri'], context=since and f'qemu:dirty-bitmap:{since}'), set()

    def note(_context, offset, extents, _error):
        for length, flags in zip(extents[::2], extents[1::2]):
            marks.update(range(offset // SECTOR, (offset + length) // SECTOR) if flags & 1 else ())
            offset += length
        ends.append(offset)

    ends = [0]
    while since and ends[-1] < SECTORS * SECTOR:
        link.handle.block_status(SECTORS * SECTOR - ends[-1], ends[-1], note)
    return export['uri'], read_whole(link), marks


def upgrade_has_work_under_way(_):
    """The last release begins a rollout whose patch is the upgrade, a slow move, a held move and backups. Each controller is upgraded at any moment before the first
    agent. One host then goes back and forth. The upgrade is finished during a second rollout."""
    begin_with(OLD)
    bases = {}
    for guest in guests:
        guest.pick = lambda: range(first := draw.randrange(64, SECTORS // 8), first + draw.choice((1, 8)))
        bases[guest] = back_up(guest, 'base')[1]
        tw(f'backup end {guest.name} --name base')
    opened = {guest: back_up(guest, 'open') for guest in guests[:3]}
    busy('slow', 'ash').pick = guests[0].pick
    slow = tw('move start slow --to oak --limit 300kB')['id']
    busy('held', 'birch')
    held = tw('move start held --to cedar --hold')['id']

    def upgrade(host):
        assert eventually(lambda: all(it.binary == BIN for it in controllers))
        host.binary = BIN
        host.reboot()

    rollout = Rollout(f'--max-out 2 {draw.choice(("", "--keep-standbys", "--return"))}', upgrade, OLD)
    for host in *controllers, elm:
        time.sleep(draw.uniform(0, 2))
        host.install(BIN, draw.random() < 0.5)
    hosts_up(elm)
    for guest, (export, image, _) in opened.items():
        found = eventually(lambda export=export: read_whole(Nbd(export)), 1)
        judge(70, found in (None, image), f'the backup of {guest.name} reads other data during the upgrade')
        command(f'backup end {guest.name} --name open --abandon')
    eventually(lambda: tw(f'move show {held}')['state'] in ('completed', 'aborted') or command(f'move complete {held}').code == 0)
    judge((83, 155), command(f'rollout show {rollout.id} --wait', 180).code == 0 and sorted(dict(rollout.taken)) == sorted(agents), rollout.shown)
    rollout.end()
    judge((21, 83), all(tw(f'move show {move}')['state'] in ('completed', 'aborted') for move in (slow, held)), lambda: tw('move list'))

    def works(when):
        judge(83, all(guest.goes_on() for guest in guests) and eventually(lambda: all(it['standby']['state'] == 'current' for it in tw('disk list') if it['standby'])),
              lambda: f'{when}, the cluster has not recovered: {tw("alerts")}, {[guest.error for guest in guests]}')

    host = agents[show(draw.choice(guests).name)['owner']]
    for binary in OLD, BIN:
        host.install(binary, draw.random() < 0.5)
        works(f'with {binary} on {host.name}')
    rollout = Rollout('--max-out 2')
    assert eventually(lambda: rollout.having('done'), 90), rollout.shown()
    judge(119, command('upgrade finish').code == 0, 'the upgrade could not be finished')
    judge((83, 155), command(f'rollout show {rollout.id} --wait', 180).code == 0, rollout.shown)
    rollout.end()
    works('after the upgrade')
    for guest, base in bases.items():
        _, image, marks = back_up(guest, 'next', 'base')
        missed = [it for it in range(SECTORS) if it not in marks and image[it * SECTOR:(it + 1) * SECTOR] != base[it * SECTOR:(it + 1) * SECTOR]]
        judge((71, 103), not missed, f'the bitmap of {guest.name} misses the sectors {missed[:8]}')
        say(guest.name, 'has', len(marks), 'marked sectors')


def settle():
    hosts_up(*agents.values())
    for guest in guests:
        if judge(78, guest.goes_on(), f'{guest.name} has {guest.error or "no answer"}'):
            guest.audit((1, 3))
    while guests:
        guests.pop().end()


common.play([soak_outlasts_its_leader, soaking_host_dies_unseen, soaking_host_reboots_unseen, upgrade_has_work_under_way], hosts.clean, settle)
