"""What a leader says of the hosts between their full reports, and what a new leader says of things that happened as the last one failed."""
import contextlib
import os
import signal
import time

import common
from common import SECTORS, Guest, Nbd, draw, eventually, judge, now, say
from rigs import hosts
from rigs.hidden_damage import damage_unnoticed
from rigs.hosts import Host, background, get, hosts_up, show, tw

MIB = 1 << 20
etcd, controllers = Host('etcd', 'etcd', '256M'), [Host(f'ctl{n}', 'controller', '32M') for n in (1, 2, 3)]
elm, ash, birch, cedar = agents = [Host(name) for name in ('elm', 'ash', 'birch', 'cedar')]
hosts.start_all()
command, guests, returns = common.commander(hosts.BIN, hosts.ENV), [], []
tw('host cordon elm')


def follow(disk, host=elm):
    return Nbd(f'nbd://{host.ip}:7600/follow/{disk}')


def listed(host):
    return next(it for it in tw('host list') if it['name'] == host.name)


def fires(kind, disk):
    return any((it['kind'], it['disk']) == (kind, disk) for it in tw('alerts'))


def busy(disk, host, standby=None, size='4M'):
    tw(f'disk create {disk} --size {size} --host {host.name}')
    guests.append(guest := Guest(disk, follow(disk), reopen=lambda: follow(disk), may_lose=True))
    with guest.idle():
        for first in range(0, SECTORS, 1024):
            guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby:
        tw(f'standby add {disk} --to {standby}')
        assert eventually(lambda: hosts.is_current(disk) and ('--sync' not in standby or show(disk)['standby']['can_promote']))
    time.sleep(2)  # The hosts' reports have become pulses by then.
    return guest


@contextlib.contextmanager
def leader_fails():
    "The leader hears nothing of what happens within. It is then killed, or stays paused or cut off until another leads, and comes back."
    address = tw('status')['leader']
    [leader] = [it for it in controllers if f'{it.ip}:' in address]
    how = draw.choice(('kill', 'pause', 'cut'))
    say(how, 'of', leader.name)
    leader.drop() if how == 'cut' else leader.signal(signal.SIGSTOP)
    yield
    if how == 'kill':
        leader.kill()

    def come_back():
        eventually(lambda: (get(next(it for it in controllers if it is not leader), 'status') or {}).get('leader') not in (None, address))
        time.sleep(draw.uniform(0, 2))
        leader.reconnect()
        leader.start() if how == 'kill' else leader.signal(signal.SIGCONT)

    returns.append(background(come_back))


def answers(path, seconds=12):
    "What every controller answers for that long, each with the time at which it was asked."
    found, end = [], now() + seconds

    def ask(controller):
        while (asked := now()) < end:
            if (value := get(controller, path, 1)) is not None:
                found.append((asked, value))
            time.sleep(0.03)

    for thread in [background(ask, it) for it in controllers]:
        thread.join()
    judge(78, found, f'no controller has answered for {seconds} s')
    return found


def figures_follow_their_host(disk):
    "Only numbers change, so no full report is due."
    guest = busy(disk, ash, 'birch', '64M')
    for step in range(3):
        free, allocated = listed(ash)['free_bytes'], show(disk)['allocated_bytes']
        with guest.idle():
            for piece in range(8):
                guest.link.request('write', SECTORS + (step * 8 + piece) * 2048, draw.randbytes(MIB))
            guest.ledger.flush(guest.link)
        judge(145, eventually(lambda allocated=allocated: show(disk)['allocated_bytes'] >= allocated + 7 * MIB, 8), lambda: f'8 MiB more are not shown: {show(disk)}')
        hosts.sh(f'fallocate -l 64M {ash.dir}/ballast')
        judge(145, eventually(lambda free=free: listed(ash)['free_bytes'] < free - 48 * MIB, 8), lambda: f'64 MiB less are not shown: {listed(ash)}')
        ash.make_room()
        judge(145, eventually(lambda free=free: listed(ash)['free_bytes'] > free - 48 * MIB, 8), lambda: f'room that is back is not shown: {listed(ash)}')
    judge(145, show(disk)['write_bytes_per_second'], 'a busy disk is shown as idle')
    with guest.idle():
        judge(145, eventually(lambda: show(disk)['write_bytes_per_second'] < 4096), 'an idle disk is shown as busy')


def standby_stops_unseen(disk):
    "It is frozen, or only cut off from its owner."
    guest = busy(disk, ash, 'birch')
    with leader_fails():
        birch.signal(signal.SIGSTOP) if draw.random() < 0.5 else birch.drop(ash)
        time.sleep(0.1)
        assert guest.goes_on()
        lacks_since = now()
    for asked, shown in answers(f'disks/{disk}'):
        standby = shown['standby']
        judge(39, standby['lag_is_known'] is False or standby['lag_seconds'] >= asked - lacks_since, f'{asked - lacks_since:.2f} s after a write that it lacks, the standby is {standby}')
    judge(40, eventually(lambda: fires('standby_lag', disk), 2), lambda: f'after 12 s of lag the alerts are {tw("alerts")}')


def sync_standby_is_left_behind(disk):
    "Its owner has just gone on alone when the leader fails, and then loses power."
    guest = busy(disk, ash, 'birch --sync')
    birch.drop(ash)
    time.sleep(0.1)
    assert guest.goes_on()
    with leader_fails():
        ash.power_off()
    birch.reconnect()
    for _, shown in answers(f'disks/{disk}', 8):
        judge(46, not shown['standby']['can_promote'], f'a standby that lacks flushed writes is {shown["standby"]}')
    judge(45, command(f'standby promote {disk}').code != 0 and command('failover --host ash').code != 0, 'a standby that lacks flushed writes has taken over')


def owner_dies_unseen(disk):
    guest = busy(disk, ash, 'birch --sync')
    with guest.idle(), leader_fails():
        ash.power_off()
        died = now()
    for asked, shown in answers('hosts'):
        host = next(it for it in shown if it['name'] == 'ash')
        judge(145, host['last_report_seconds'] is None or host['last_report_seconds'] >= asked - died - 1, f'{asked - died:.1f} s after its death, the host is {host}')
        judge(30, not host['safe_to_power_off'], f'a dead owner is {host}')
    judge(241, eventually(lambda: tw('disk list --unserved'), 10), 'a disk whose owner is dead is not listed as unserved')
    if judge(46, command('failover --host ash').code == 0, 'a sync standby cannot take over') and guest.goes_on():
        guest.audit((1, 46))


def guest_arrives_unseen(disk):
    "The last leader had rightly called its host safe."
    guest = busy(disk, ash)
    tw('host cordon cedar')
    assert command('host wait cedar --safe', 30).code == 0
    with guest.idle(), leader_fails():
        if not (link := eventually(lambda: follow(disk, cedar), 20)):
            return
        guest.link = link
        guest.ledger.flush(link)
    for _, shown in answers('hosts', 8):
        host = next(it for it in shown if it['name'] == 'cedar')
        judge((30, 145), not host['safe_to_power_off'], f'a host with a guest is {host}')


def difference_outlasts_its_leader(disk):
    "The damage keeps its checksum, since the standby would otherwise mend it by itself."
    guest = busy(disk, ash, 'birch --sync')
    guest.pick = lambda: range(64, 72)
    time.sleep(3)
    damage_unnoticed(next(it['path'] for it in show(disk)['copies'] if it['host'] == 'birch'), 2 * MIB)
    judge(54, command(f'disk verify {disk}').code == 1, 'a damaged standby was called equal')
    with leader_fails():
        pass
    for _, shown in answers(f'disks/{disk}', 8):
        judge((46, 54), not shown['standby']['can_promote'], f'a standby that is known to differ is {shown["standby"]}')
    judge(54, command(f'standby promote {disk}').code != 0 and eventually(lambda: fires('copy_differs', disk), 10), 'a known difference has been forgotten')


def sound_fleet_changes_its_leader(disk):
    "An evacuation is under way, beside standbys of both kinds."
    busy(f'{disk}-sync', birch, 'cedar --sync')
    busy(f'{disk}-async', cedar, 'birch')
    busy(disk, ash).pick = lambda: time.sleep(0.05) or range(64, 72)
    assert eventually(lambda: not tw('alerts'))
    ash.cap_link('8mbit')
    evacuation = tw('evacuate --host ash')['id']
    with leader_fails():
        pass
    raised = {(it['kind'], it['host'], it['disk']) for _, alerts in answers('alerts') for it in alerts}
    judge(87, not {it for it in raised if it[0] in ('host_down', 'hosts_silent', 'standby_lag', 'disk_waiting', 'copy_missing', 'standby_lost')}, f'a sound fleet has raised {raised}')
    judge(29, command(f'evacuation show {evacuation} --wait').code == 0, 'the evacuation has not outlived its leader')
    ash.inside('tc qdisc del dev eth0 root')


def settle():
    while returns:
        returns.pop().join()
    for host in agents:
        host.reconnect()
        host.signal(signal.SIGCONT)
        if not host.running:
            host.start() if os.path.ismount(host.dir) else host.power_on()
    hosts_up(*agents)
    for guest in guests:
        if judge(78, guest.goes_on(), f'{guest.name} has {guest.error or "no answer"}'):
            guest.audit((1, 3))
    while guests:
        guests.pop().end()
    for disk in tw('disk list'):
        assert eventually(lambda name=disk['name']: command(f'disk delete {name} --force').code == 0)
    for host in ash, birch, cedar:
        tw(f'host uncordon {host.name}')


common.play([figures_follow_their_host, standby_stops_unseen, sync_standby_is_left_behind, owner_dies_unseen, guest_arrives_unseen, difference_outlasts_its_leader,
             sound_fleet_changes_its_leader], hosts.clean, settle)
