"""Rollouts of nearly full hosts whose VMs have rules of placement, while nodes fail under busy guests. Also rebalancing, drives, space, events and the owner's log."""
import itertools
import os
import random
import shutil
import signal
import threading
import time

import common
from common import SECTORS, Failed, Guest, Nbd, draw, eventually, judge, now, say
from rigs import hosts
from rigs.hosts import Host, background, get, hosts_up, show, tw

MIB, OUT, DOWN, ROLLOUT_SECONDS = 1 << 20, ('draining', 'ready', 'down'), ('ready', 'down'), 150
RACKS = {'ash': 'north', 'birch': 'north', 'cedar': 'south', 'fir': 'south', 'oak': 'west'}
FAST = {'ash', 'birch', 'cedar', 'oak'}
GROUPS = {'db': ('rack', ['db1', 'db2']), 'web': ('host', ['web1', 'web2', 'web3'])}
# Each disk's owner and standby. A disk's VM is the part of its name before any hyphen.
LAYOUT = {'db1': ('ash', 'cedar --sync'), 'db2': ('fir', 'oak'), 'web1': ('ash', None), 'web2': ('birch', None), 'web3': ('cedar', None),
          'fast': ('birch', 'oak --sync'), 'pair-root': ('fir', None), 'pair-data': ('fir', None), 'thick': ('oak', 'birch')}

command = common.commander(hosts.BIN, hosts.ENV)
ctl, calm = Host('ctl', 'controller', '128M'), Host('elm', size='128M')
agents = {name: Host(name, size='256M') for name in RACKS} | {'yew': Host('yew', size='256M', drives=1)}
for name, rack in RACKS.items(): agents[name].rack = rack
hosts.start_all(); tw('host cordon elm'); tw('host cordon yew')
for name in RACKS: tw(f'host set {name} --label pool=main' + ' --label tier=fast' * (name in FAST))
guests, ballasts = [], {}

def follow(disk): return Nbd(f'nbd://{calm.ip}:7600/follow/{disk}')
def alerts(): return {alert['kind'] for alert in tw('alerts')}
def listed(name): return next(host for host in tw('host list') if host['name'] == name)
def image(disk, host): return next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == host)
def places(disks): return {disk['name']: (disk['owner'], (disk['standby'] or {}).get('host')) for disk in disks}
def count(rollout, states): return sum(host['state'] in states for host in rollout['hosts'])
def sent_by(host):
    with open(f'/proc/{host.running["agent"].pid}/net/dev') as counters: return int(counters.read().split('eth0:')[1].split()[8])

def write_ballast(disk, mebibytes):
    "Writes random data behind the part of the disk that its guest uses, and returns whether it all fitted."
    link, ballasts[disk] = follow(disk), []
    try:
        for n in range(mebibytes): link.request('write', SECTORS + n * 2048, data := os.urandom(MIB)); link.request('flush'); ballasts[disk].append(data)
    except Failed as error: say(disk, error)
    return len(ballasts[disk]) == mebibytes

def busy(disk, host, standby=None, options='', ballast=6):
    tw(f'disk create {disk} --size {4 + ballast}M --host {host} {options}'); assert write_ballast(disk, ballast)
    guests.append(guest := Guest(disk, follow(disk)))
    with guest.idle():
        for first in range(0, SECTORS, 1024): guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby: tw(f'standby add {disk} --to {standby}'); assert eventually(lambda: hosts.is_current(disk))
    return guest

def expect_power_cuts():
    for guest in guests: guest.may_lose, guest.reopen = True, lambda disk=guest.name: follow(disk)

def populate():
    "Each host is left with room for about four more copies, so stale copies soon have to give way."
    for disk, (owner, standby) in LAYOUT.items(): busy(disk, owner, standby, f'--vm {disk.split("-")[0]}' + ' --thick' * (disk == 'thick'))
    for group, (scope, members) in GROUPS.items():
        for vm in members: tw(f'vm set {vm} --apart {group} --scope {scope}')
    tw('vm set fast --require tier=fast')
    for name in RACKS: agents[name].fill(leave=60 * MIB)
    assert eventually(lambda: all(listed(name)['free_bytes'] < 80 * MIB for name in RACKS))

def judge_rules(where):
    for scope, members in GROUPS.values():
        judge(169, len({RACKS[where[vm][0]] if scope == 'rack' else where[vm][0] for vm in members}) == len(members), f'{members} share a {scope}: {where}')
    judge(169, set(where['fast']) <= FAST | {None}, f'a VM that requires a label is on {where["fast"]}')
    judge(33, all(owner != standby and not {owner, standby} & {'elm', 'yew'} for owner, standby in where.values()), where)


class Rollout:
    "Plays the orchestrator, whose patch is a power cut. It records each view and each patch, and `judge` reads only that record."
    def __init__(self, max_out, max_down, flags):
        self.max_out, self.max_down, self.flags = max_out, max_down, flags
        self.disturbed, self.views, self.patches, self.workers, self.locks = set(), [], [], {}, {name: threading.Lock() for name in (*RACKS, 'ctl')}
        self.before, line = tw('disk list'), f'rollout start --no-reboot --label pool=main --max-out {max_out} --max-down {max_down} {flags}'
        def state(): return places(tw('disk list')), [host['cordoned'] for host in tw('host list')], len(tw('rollout list')), tw('move list --active')
        before = state(); judge(161, command(f'{line} --dry-run').code == 0 and state() == before, 'a dry run failed, or changed something')
        self.id = command(line).value['id']

    def patch(self, name):
        with self.locks[name]:
            if command(f'rollout take {self.id} --host {name}').code == 1: return
            began, host = now(), agents[name]
            host.power_off(); time.sleep(1.5); host.power_on()
            self.patches.append((name, began, now()))
        eventually(lambda: command(f'rollout done {self.id} --host {name}').code == 0)

    def run(self):
        end, rollout = now() + ROLLOUT_SECONDS, None
        while now() < end and (not rollout or rollout['state'] in ('running', 'halted')):
            time.sleep(0.1); began, rollout, disks = now(), get(ctl, f'rollouts/{self.id}'), get(ctl, 'disks')
            if not (rollout and disks): rollout = None; continue
            self.views.append((began, now(), rollout, disks))
            if rollout['state'] == 'halted': self.go_on([host['name'] for host in rollout['hosts'] if host['state'] == 'failed'])
            for name in (host['name'] for host in rollout['hosts'] if host['state'] == 'ready'):
                if name not in self.workers or not self.workers[name].is_alive(): self.workers[name] = background(self.patch, name)
        for worker in self.workers.values(): worker.join()

    def go_on(self, failed):
        "Only a host's own fault after its patch may have failed it, and so have halted the rollout."
        for name in failed:
            backs = [back for patched, _, back in self.patches if patched == name]
            judge(156, backs and any(node == name and at > backs[0] for node, at in list(self.disturbed)), f'{name} has failed for no cause')
            eventually(lambda name=name: command(f'rollout done {self.id} --host {name}').code == 0)
        judge(156, failed, 'the rollout has halted, and no host has failed'); eventually(lambda: command(f'rollout resume {self.id}').code == 0)

    def disturb(self, chance, is_over):
        "Makes twelve faults at most, mostly on hosts that are draining or receiving."
        for kind in chance.sample(['kill', 'pause', 'partition', 'power cut'] * 3, 12):
            if is_over.wait(chance.uniform(0.2, 1)): return
            moving = [copy['host'] for *_, disks in self.views[-1:] for disk in disks if disk['moving'] for copy in disk['copies']]
            names = [name for name in (*RACKS, 'ctl', 'ctl', 'ctl', *moving, *moving) if not self.locks[name].locked()]
            name, seconds = chance.choice(names), chance.uniform(0.3, 3); host = agents.get(name, ctl)
            with self.locks[name]:
                say(kind, 'of', name); self.disturbed.add((name, now() + seconds))
                if kind == 'kill': host.kill(); time.sleep(seconds); host.start()
                if kind == 'pause': host.signal(signal.SIGSTOP); time.sleep(seconds); host.signal(signal.SIGCONT)
                if kind == 'partition': host.drop(); time.sleep(seconds); host.reconnect()
                if kind == 'power cut': host.power_off(); time.sleep(seconds); host.power_on()

    def judge(self):
        *_, last, after = self.views[-1]
        judge(155, last['state'] == 'completed' and sorted(name for name, *_ in self.patches) == sorted(RACKS), f'the patches were {self.patches}, and the rollout is {last}')
        for began, ended, rollout, disks in self.views:
            where = places(disks); judge_rules(where)
            judge(154, count(rollout, OUT) <= self.max_out and count(rollout, DOWN) <= (self.max_down if count(rollout, ['done']) else 1), rollout)
            done = {host['name'] for host in rollout['hosts'] if host['state'] == 'done'}
            judge(155, done <= {name for name, _, back in self.patches if back < ended}, f'{done} are done, and the patches were {self.patches}')
            for name in (name for name, taken, back in self.patches if taken < began and ended < back):
                in_use = {host for pair in where.values() for host in pair[:1 if '--keep-standbys' in self.flags else 2]}
                judge(153, name not in in_use, f'{name} is being patched, and the disks are at {where}')
        for _, taken, _ in self.patches: judge(154, sum(start <= taken < back for _, start, back in self.patches) <= self.max_down, self.patches)
        if last['state'] != 'completed': return
        before, after = places(self.before), places(after)
        judge(109, after['pair-root'][0] == after['pair-data'][0], after)
        judge(38, all(bool(after[disk][1]) == bool(before[disk][1]) for disk in before), f'a standby has gone: {after}')
        if '--return' in self.flags: judge(159, all(after[disk][0] == before[disk][0] for disk in before), f'the disks began at {before}, and ended at {after}')


def rollout_under_faults(flags):
    populate(); expect_power_cuts(); rollout, is_over = Rollout(2, draw.choice((1, 2)), flags), threading.Event()
    faults = background(rollout.disturb, random.Random(draw.random()), is_over)
    rollout.run(); is_over.set(); faults.join(); hosts_up(*agents.values()); rollout.judge()

def standbys_leave_under_faults(_): rollout_under_faults('')
def standbys_stay_under_faults(_): rollout_under_faults('--keep-standbys --return')

def patch_fails(_):
    "The canary fails, and is tried again. There is no other fault, so no guest may see an error."
    populate(); rollout = Rollout(2, 2, draw.choice(('', '--keep-standbys')))
    def shown(): return tw(f'rollout show {rollout.id}')
    name = eventually(lambda: [host['name'] for host in shown()['hosts'] if host['state'] == 'ready'], 90)[0]
    tw(f'rollout take {rollout.id} --host {name}'); judge(225, not listed(name)['safe_to_power_off'], 'a host is safe to power off during its patch')
    tw(f'rollout done {rollout.id} --host {name} --failed'); ctl.kill(); ctl.start()
    judge((155, 156), command(f'rollout show {rollout.id} --wait').code == 1, '`--wait` did not exit 1 after a failed canary')
    judge(156, eventually(lambda: {'patch_failed', 'rollout_halted'} <= alerts()) and listed(name)['cordoned'], 'a failed host raised no alerts, or is not cordoned')
    time.sleep(2); judge(156, shown()['state'] == 'halted' and not count(shown(), DOWN), shown)
    tw(f'rollout retry {rollout.id} --host {name}'); command(f'rollout resume {rollout.id}'); rollout.run(); rollout.judge()

def window_is_kept(_):
    "One window is closed for hours, and the controller restarts. The next opens within a minute."
    def window(start): return '--window ' + '-'.join(time.strftime('%H:%M', time.localtime(start + offset)) for offset in (0, 3600))
    busy('one', 'ash', options='--vm one'); opens = (time.time() + 75) // 60 * 60
    for start, until in (opens + 7200, time.time() + 4), (opens, opens - 0.5):
        rollout = tw(f'rollout start --no-reboot --host ash --max-out 1 {window(start)}')['id']; ctl.kill(); ctl.start()
        while (shown := tw(f'rollout show {rollout}')) and time.time() < until: judge(158, not count(shown, OUT), shown); time.sleep(0.5)
        if start == opens: judge(158, eventually(lambda rollout=rollout: count(tw(f'rollout show {rollout}'), DOWN)), 'no host went out in an open window'); tw(f'rollout skip {rollout} --host ash')
        else: tw(f'rollout cancel {rollout}')

def fleet_ends_level(_):
    "Each host has four VMs of a fourteenth of its room, and there are no rules or faults, so nothing excuses a third handover or an uneven fill."
    for name in RACKS: agents[name].fill(leave=90 * MIB)
    assert eventually(lambda: all(listed(name)['free_bytes'] < 100 * MIB for name in RACKS)); room = {name: listed(name)['space']['room_bytes'] for name in RACKS}
    for name, n in itertools.product(RACKS, range(4)):
        guest = busy(f'{name}{n}', name, options=f'--vm {name}{n}', ballast=0)
        if n: guests.remove(guest); guest.end()
    earlier = {move['id'] for move in tw('move list')}
    judge(155, command(f'rollout start --label pool=main --max-out {draw.choice((1, 2))} --no-reboot --exec true', ROLLOUT_SECONDS).code == 0, 'a rollout without faults did not complete')
    moved, disks = [move['disk'] for move in tw('move list') if move['id'] not in earlier and move['state'] == 'completed'], tw('disk list')
    for disk in disks: judge(160, moved.count(disk['name']) in (1, 2), f'{disk["name"]} was handed over {moved.count(disk["name"])} times')
    taken = {name: sum(disk['size_bytes'] for disk in disks if disk['owner'] == name) for name in RACKS}; say(taken, room)
    for name in RACKS: judge(160, abs(taken[name] / room[name] - sum(taken.values()) / sum(room.values())) <= 0.15, f'the hosts hold {taken} of {room}')

def closed_host_stays_closed(disk):
    "A rollout is cancelled when oak is ready. In the next one its patch fails, and in the third it succeeds."
    def takes_a_disk(): return command(f'disk create {disk} --size 4M --host oak').code == 0
    def hand_out():
        rollout = tw('rollout start --no-reboot --host oak --max-out 1')['id']; assert eventually(lambda: count(tw(f'rollout show {rollout}'), DOWN))
        return rollout
    tw(f'rollout cancel {hand_out()}'); ctl.kill(); ctl.start(); hosts_up(agents['oak']); judge(191, not takes_a_disk(), 'a host that may be being patched took a disk')
    rollout = hand_out(); tw(f'rollout done {rollout} --host oak --failed'); command(f'rollout cancel {rollout}'); ctl.power_off(); ctl.power_on()
    judge(156, eventually(lambda: listed('oak')['cordoned']), 'a failed host is not cordoned after its rollout was cancelled')
    command('rollout start --host oak --max-out 1 --no-reboot --exec true')
    judge((156, 191), eventually(lambda: not listed('oak')['cordoned']) and takes_a_disk(), 'a host is closed although a later rollout has patched it')
    tw('host cordon oak'); command('rollout start --host oak --max-out 1 --no-reboot --exec true'); judge(191, listed('oak')['cordoned'], "a rollout undid an operator's cordon"); tw('host uncordon oak')

def registry_forgets_a_cancel(_):
    "A rollout waits for a guest on oak, and is cancelled. The registry then goes back to before that, from a copy of its files and from a backup."
    busy('one', 'ash'); store = f'{ctl.dir}/store'
    for is_backup in False, True:
        link = Nbd(f'nbd://{agents["oak"].ip}:7600/follow/one'); link.request('flush'); assert eventually(lambda: listed('oak')['guests'])
        rollout = tw('rollout start --no-reboot --host oak --max-out 1')['id']; tw(f'registry backup {store}.json'); ctl.kill(); shutil.copytree(store, f'{store}.old'); ctl.start()
        hosts_up(*agents.values()); tw(f'rollout cancel {rollout}'); link.close(); time.sleep(3); ctl.kill(); shutil.rmtree(store)
        if is_backup: tw(f'registry restore {store}.json --store {store}'); shutil.rmtree(f'{store}.old')
        else: os.rename(f'{store}.old', store)
        os.remove(f'{store}.json'); ctl.start(); hosts_up(*agents.values()); time.sleep(6); shown = tw(f'rollout show {rollout}')
        judge(193, shown['state'] != 'running' and not count(shown, DOWN), shown); command(f'rollout cancel {rollout}')

def rollout_has_no_room(disk):
    busy(disk, 'ash', ballast=40)
    for name in RACKS: agents[name].fill(leave=36 * MIB)
    assert eventually(lambda: all(listed(name)['free_bytes'] < 44 * MIB for name in RACKS)); answer = command('rollout start --no-reboot --host ash --max-out 1')
    if answer.code: return judge(194, answer.code == 1 and 'room' in answer.errors, answer)
    def ash(): return tw(f'rollout show {answer.value["id"]}')['hosts'][0]
    judge(194, eventually(lambda: 'room' in str(ash()['blocked_by'])) and ash()['state'] == 'waiting', ash); agents['oak'].make_room()
    judge(194, eventually(lambda: ash()['state'] == 'ready'), ash); tw(f'rollout skip {answer.value["id"]} --host ash')

def prepared_disk_has_nowhere_to_go(disk):
    busy(disk, 'ash'); others = [name for name in RACKS if name != 'ash']; evacuation = tw('evacuate --host ash --prepare')['id']
    for name in others: tw(f'host cordon {name}')
    busy(f'{disk}-late', 'ash')
    judge(192, command(f'evacuation start {evacuation}').code == 1 and not listed('ash')['cordoned'], 'an evacuation was started although a disk has nowhere to go')
    tw(f'evacuation cancel {evacuation}')
    for name in RACKS: tw(f'host uncordon {name}')

def rules_are_mended(_):
    for vm in 'one', 'two', 'three': busy(vm, 'fir', options=f'--vm {vm}')
    tw('vm set one --apart twins'); tw('vm set two --apart twins'); tw('vm set three --require tier=fast')
    judge(170, eventually(lambda: 'rule_broken' in alerts()), 'a broken rule raises no alert')
    before = places(tw('disk list')); command('rebalance --dry-run')
    judge(161, not tw('move list --active') and places(tw('disk list')) == before, 'a dry run of `rebalance` moved something')
    code = command('rebalance --wait').code; one, two, three = (show(vm)['owner'] for vm in ('one', 'two', 'three'))
    judge(162, code == 0 and one != two and three in FAST, f'`rebalance` exited {code}, and left the VMs on {one}, {two} and {three}')
    judge(162, not command('rebalance --dry-run').value['steps'], 'a second rebalancing would move more')
    judge(170, eventually(lambda: 'rule_broken' not in alerts()), 'the alert outlasts the broken rule')
    for line in f'move start one --to {two}', f'vm move two --to {one}', 'standby add three --to fir': judge(169, command(line).code == 1, f'`{line}` was not refused')

def drive_is_emptied(disk):
    yew = agents['yew']; tw('host uncordon yew'); busy(disk, 'yew', 'ash --sync', ballast=24); tw(f'disk provision {disk} --thick')
    drive = next(drive['path'] for drive in tw('host drives yew') if image(disk, 'yew').startswith(drive['path'] + '/'))
    evacuation = tw(f'evacuate --host yew --drive {drive}')['id']; time.sleep(draw.uniform(0, 1)); yew.kill(); yew.start()
    code = command(f'evacuation show {evacuation} --wait').code
    judge(163, code == 0 and show(disk)['owner'] == 'yew' and not image(disk, 'yew').startswith(drive + '/'), lambda: f'it exited {code}, and left {show(disk)}')
    tw(f'host uncordon yew --drive {drive}'); tw('host cordon yew')

def stale_copy_gives_way(disk):
    "A tenant needs the space of a stale copy, first while that disk's owner is dead."
    home, away = (agents[name] for name in draw.sample(list(RACKS), 2)); guest = busy(disk, home.name, ballast=48); stale = image(disk, home.name)
    tw(f'disk create tenant --size 64M --host {home.name}'); tw(f'move start {disk} --to {away.name} --wait'); home.fill(leave=24 * MIB)
    with guest.idle():
        away.kill(); assert eventually(lambda: not listed(away.name)['up'])
        fitted = write_ballast('tenant', 40); judge(167, os.path.exists(stale), 'a stale copy gave way while its owner was dead'); away.start()
    assert guest.goes_on() and eventually(lambda: fitted or listed(home.name)['space']['reclaimable_bytes'] or not os.path.exists(stale))
    judge(166, write_ballast('tenant', 40), 'a guest ran out of space beside a stale copy whose disk has a sound owner')

def room_is_promised_once(disk):
    "Three moves are ordered to a host that has room for one of them."
    *sources, target = draw.sample(list(RACKS), 4)
    for source in sources: busy(f'{disk}-{source}', source, ballast=28)
    agents[target].fill(leave=64 * MIB); assert eventually(lambda: listed(target)['space']['room_bytes'] < 64 * MIB)
    answers = [command(f'move start {disk}-{source} --to {target} --limit 16MB') for source in sources]
    judge(164, [answer.code for answer in answers] == [0, 1, 1], answers)
    judge(165, answers[0].code == 0 and command(f'move show {answers[0].value["id"]} --wait').code == 0, 'a move that had room did not complete')

def thick_disk_meets_a_full_drive(disk):
    home, away = draw.sample(list(RACKS), 2); tw(f'disk create {disk} --size 36M --host {home} --thick'); tw(f'move start {disk} --to {away} --wait')
    link = follow(disk); link.handle.trim(16 * MIB, 4 * MIB); link.request('flush'); agents[away].fill()
    judge(168, write_ballast(disk, 32), 'a thick disk that was moved and trimmed cannot be written on a full drive')

def orders_outlive_their_leader(_):
    def orders(): return [event for event in tw('events --since 1h') if event['kind'] == 'order']
    before = orders(); tw('host cordon oak'); tw('host uncordon oak'); ctl.power_off(); ctl.power_on(); after = eventually(orders)
    judge(171, after[:-2] == before and all(event['by'] and 'oak' in str(event) for event in after[-2:]), f'{len(before)} orders and two more became {len(after)}, ending in {after[-3:]}')

def owner_crashes(disk):
    "No error excuses the loss of an unflushed write in the kill."
    host = agents['ash']; guest = busy(disk, 'ash', draw.choice(('oak', 'oak --sync')), ballast=48); before = sent_by(host)
    guest.flush_share = 0; time.sleep(0.3); host.kill(); host.start(); guest.flush_share = 0.4
    if judge(172, guest.goes_on(), lambda: f'after a kill the guest has {guest.error or "no answer"}'): guest.audit((3, 172))
    expect_power_cuts(); host.power_off(); host.power_on()
    is_back = guest.goes_on(60) and eventually(lambda: hosts.is_current(disk))
    judge(172, is_back and sent_by(host) - before < 32 * MIB, f'two crashes cost {sent_by(host) - before} bytes, and the guest has {guest.error}')

def log_is_lost(disk):
    host = agents['ash']; guest = busy(disk, 'ash', 'oak'); guest.flush_share, log = 0.4, os.path.dirname(image(disk, 'ash')) + '/log'
    assert eventually(lambda: os.path.exists(log)) and guest.goes_on()
    with guest.idle(): guest.ledger.write(guest.link, range(64, 72)); guest.ledger.flush(guest.link); host.power_off(); guest.is_over = True
    guests.pop().end(); del ballasts[disk]; host.mount(host.dir); os.remove(log); host.reconnect(); host.start(); hosts_up(host)
    if data := eventually(lambda: Nbd(f'nbd://{host.ip}:7600/{disk}', 2).request('read', count=SECTORS, seconds=2), 4): guest.ledger.check((1, 173), data, disk, only_flushed=True)
    else: judge(173, eventually(lambda: any(alert['disk'] == disk for alert in tw('alerts'))), 'a disk is down for lack of its log, and no alert says so')

def settle():
    hosts_up(*agents.values())
    for guest in guests:
        if judge(78, guest.goes_on(), f'{guest.name} has {guest.error or "no answer"}'): guest.audit((1, 3))
    while guests: guests.pop().end()
    while ballasts:
        disk, pieces = ballasts.popitem(); link = follow(disk)
        for first, piece in zip(itertools.count(SECTORS, 2048), pieces): judge(1, link.request('read', first, count=2048) == piece, f'{disk} is wrong in the MiB from sector {first}')
    for rollout in tw('rollout list'):
        if not rollout['ended_at']: command(f'rollout cancel {rollout["id"]}')
    for host in agents.values(): host.make_room()
    for disk in tw('disk list'): assert eventually(lambda name=disk['name']: command(f'disk delete {name} --force').code == 0)
    assert eventually(lambda: all(host['free_bytes'] > 180 * MIB for host in tw('host list') if host['name'] in RACKS))

common.play([standbys_leave_under_faults, standbys_stay_under_faults, patch_fails, rules_are_mended, drive_is_emptied, stale_copy_gives_way, room_is_promised_once,
             thick_disk_meets_a_full_drive, orders_outlive_their_leader, owner_crashes, log_is_lost, window_is_kept, fleet_ends_level, closed_host_stays_closed,
             registry_forgets_a_cancel, rollout_has_no_room, prepared_disk_has_nowhere_to_go], hosts.clean, settle)
