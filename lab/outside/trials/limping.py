"""Drives and paths that limp, and machines that fail, under busy guests. Also a standby's buffer, hosts' files from a backup, and a rollout over the registry's own hosts."""
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import common
from common import (
    SECTORS,
    Guest,
    Nbd,
    draw,
    eventually,
    judge,
    judge_if,
    read_whole,
    say,
)
from rigs import hosts
from rigs.hosts import ROOT, Host, background, get, hosts_up, sh, show, tw

os.environ['DRIVE_INSIDE'] = '1'
from rigs import drive

MIB, OF_SLOWNESS = 1 << 20, {'drive_slow', 'path_slow', 'move_stuck', 'owner_unreachable', 'standby_error'}
registry = [Host(f'seat{n}', 'etcd controller agent') for n in (1, 2, 3)]
elm, ash, birch, cedar, fir = (Host(name) for name in ('elm', 'ash', 'birch', 'cedar', 'fir'))
device = drive.Drive('birch', '384M'); birch.dir = device.dir
# Fir has a name, whose first address drops what peers send to it.
fir.ip = '10.9.0.200'; fir.agent_options += ['--advertise', 'fir-peer:7500']; hosts.ENV['RESOLV_MULTI'] = 'on'
sh(f'''set -e; cd {ROOT}; ip -n fir addr flush dev eth0; ip -n fir addr add {fir.ip}/24 dev eth0; printf "%s fir-peer\\n" 10.9.0.15 {fir.ip} > hosts
    echo "hosts: files" > nsswitch; mount --bind hosts /etc/hosts; mount --bind nsswitch /etc/nsswitch.conf; ip addr add 10.9.0.15/24 dev hub
    nft "add table ip silent; add chain ip silent in {{ type filter hook input priority 0; }}; add rule ip silent in ip daddr 10.9.0.15 drop"''')
hosts.start_all()
command, guests, ballasts, views = common.commander(hosts.BIN, hosts.ENV), [], {}, []
for host in *registry, elm: tw(f'host cordon {host.name}')

def follow(disk, host=elm): return Nbd(f'nbd://{host.ip}:7600/follow/{disk}')
def alerts(): return {alert['kind'] for alert in tw('alerts')}
def listed(host): return next(entry for entry in tw('host list') if entry['name'] == host.name)
def can_promote(disk): return show(disk)['standby']['can_promote']
def is_completed(move): return tw(f'move show {move}')['state'] == 'completed'
def slow_birch(requests_per_second): device['delay_micros'] = device['read_delay_micros'] = requests_per_second and 1000000 // requests_per_second
def seen(name): return [disk for disks, _ in views for disk in disks if disk['name'] == name]
def raised(): return {(alert['kind'], alert['host']) for _, found in views for alert in found}
def drop(host, rule): host.nft(f'add rule ip cut in {rule} drop')

def watch():
    "Records what operators are shown."
    for controller in itertools.cycle(registry):
        time.sleep(0.2); view = get(controller, 'disks'), get(controller, 'alerts')
        if None not in view: views.append(view)

def busy(disk, host, standby=None, ballast=0):
    "A guest that commits, on a disk that has `ballast` MiB of random data behind the part that it uses."
    tw(f'disk create {disk} --size {4 + ballast}M --host {host.name}'); guests.append(guest := Guest(disk, follow(disk))); guest.flush_share = 0.35
    with guest.idle():
        ballasts[disk] = [os.urandom(MIB) for _ in range(ballast)]
        for n, piece in enumerate(ballasts[disk]): guest.link.request('write', SECTORS + n * 2048, piece)
        for first in range(0, SECTORS, 1024): guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby: tw(f'standby add {disk} --to {standby.name} --sync'); assert eventually(lambda: can_promote(disk))
    return guest

def expect_a_loss(guest): guest.may_lose, guest.reopen = True, lambda: follow(guest.name)

@contextlib.contextmanager
def cordoned(*closed):
    for host in closed: tw(f'host cordon {host.name}')
    yield
    for host in closed: tw(f'host uncordon {host.name}')

def longest_stalls(action):
    "How long each guest waits at worst, from now until it has gone on after the action."
    for guest in guests:
        with guest.idle(): guest.longest = 0
    action()
    for guest in guests: guest.goes_on()
    return {guest.name: round(guest.longest, 2) for guest in guests}


def standby_limps(disk):
    "It limps twice, and no host can replace it. Once it is back, its owner loses power."
    guest = busy(disk, ash, birch)
    with cordoned(cedar, fir):
        for _ in range(2):
            slow_birch(6); is_out = eventually(lambda: not can_promote(disk) and 'standby_error' in alerts())
            before = guest.flushes; time.sleep(4); made = guest.flushes - before
            judge(180, is_out and made > 4 * 6, f'the guest made {made} flushes in 4 s, beside {show(disk)["standby"]}')
            slow_birch(0)
            if not judge((78, 180), eventually(lambda: can_promote(disk)), lambda: f'30 s after its repair the standby is {show(disk)["standby"]}'): return
        expect_a_loss(guest); ash.power_off(); judge(46, command(f'standby promote {disk}').code == 0, 'a standby that was taken back cannot be promoted'); ash.power_on()

def standbys_drive_hangs(disk):
    "It hangs for 2 s, three times, and no host can replace it. Then the disk is moved. A guest without a standby shows whether this machine itself stalled."
    busy('witness', ash); busy(disk, ash, birch)
    def hang(): device['hung'] = 1; time.sleep(2); device['hung'] = 0
    with cordoned(fir):
        with cordoned(cedar):
            for n in range(3):
                is_in = eventually(lambda: can_promote(disk), 8); stalls = longest_stalls(hang); say(stalls)
                if n == 1: judge(180, is_in, 'one stall has kept the standby out')
                if is_in: judge_if(stalls['witness'] < 0.1 or stalls[disk] <= 1, 179, stalls[disk] <= 1, f'when the drive hung, guests stalled for {stalls}')
            judge(180, eventually(lambda: 'standby_error' in alerts() and not can_promote(disk), 8), lambda: f'after three stalls the standby is {show(disk)["standby"]}'); slow_birch(6)
        with cordoned(ash):
            tw(f'move start {disk} --to cedar --wait')
            judge(180, not eventually(lambda: can_promote(disk), 5) and command(f'standby promote {disk}').code == 1, 'a handoff has ended the probation'); slow_birch(0)
            judge((78, 180), eventually(lambda: can_promote(disk)), lambda: f'30 s after its repair the standby is {show(disk)["standby"]}')

def owner_dies_beside_limping_standbys(disk):
    "It loses power just as it gives the first of three up. A promotion may be refused, but may lose no flushed write."
    disks = [f'{disk}-{n}' for n in range(3)]
    for name in disks: expect_a_loss(busy(name, ash, birch))
    with cordoned(cedar, fir):
        slow_birch(12); eventually(lambda: not all(map(can_promote, disks))); time.sleep(draw.uniform(0, 0.5)); ash.power_off(); slow_birch(0)
        for guest in guests:
            if command(f'standby promote {guest.name}').code == 0 and guest.goes_on(): guest.audit((1, 45, 180))
        ash.power_on()

def slow_host_is_avoided(disk, kind):
    "Birch owns a disk, has a standby and is the destination of a move. The controllers are killed meanwhile."
    busy(f'{disk}-owned', birch); busy(disk, ash, birch); busy(moved := f'{disk}-moved', ash, ballast=36)
    with cordoned(cedar, fir): tw(f'move start {moved} --limit 1500kB'); assert eventually(lambda: len(show(moved)['copies']) == 2)
    with guests[-1].idle():
        if kind == 'drive_slow': slow_birch(25)
        else: birch.nft('; '.join(f'add rule ip cut {chain} numgen random mod 20 0 drop' for chain in ('in', 'out')))
        if not judge(174, eventually(lambda: (kind, 'birch') in raised() and listed(birch)['slow']), lambda: f'after 30 s there is no {kind} among {raised()}'): return
        for host in registry: host.kill('controller'); host.start('controller')
        hosts_up(ash, birch, cedar, fir)
        for n in range(4 * (kind == 'drive_slow')): judge(175, tw(f'disk create {disk}-new{n} --size 4M')['owner'] != 'birch', 'a new disk went to the slow drive')
        judge(175, eventually(lambda: show(moved)['owner'] in ('cedar', 'fir'), 90), lambda: f'the move has not gone elsewhere: {tw("move list")[-2:]}')
    judge(175, eventually(lambda: show(disk)['standby']['host'] != 'birch' and can_promote(disk), 60), lambda: f'the standby is {show(disk)["standby"]}')
    judge((38, 101), all(view['standby'] and view['standby']['state'] != 'seeding' for view in itertools.dropwhile(lambda view: not (view['standby'] or {}).get('can_promote'), seen(disk))),
          'the disk was shown without a recovery point')
    judge(176, {view['owner'] for view in seen(f'{disk}-owned')} == {'birch'}, 'an owner was moved for being slow')

def drive_is_slow(disk): slow_host_is_avoided(disk, 'drive_slow')
def path_loses_packets(disk): slow_host_is_avoided(disk, 'path_slow')

def slow_drive_relapses(disk):
    "It is slow three times under the same controllers. Its alert lasts longer each time, but must end."
    busy(disk, birch); busy(f'{disk}-peer', ash)
    for seconds in 90, 120, 240:
        slow_birch(25); judge(174, eventually(lambda: 'drive_slow' in alerts()), lambda: f'after 30 s the alerts are {alerts()}'); slow_birch(0)
        if not judge(87, eventually(lambda: 'drive_slow' not in alerts(), seconds), f'drive_slow still fires {seconds} s after the repair'): return

def many_standbys_are_slow(disk):
    "No host can replace them until all are due."
    for n in range(6): busy(f'{disk}-{n}', (ash, cedar, fir)[n % 3], birch, ballast=4).flush_share = 0.1
    with cordoned(ash, cedar, fir): slow_birch(50); assert eventually(lambda: 'drive_slow' in alerts()); time.sleep(35)
    judge(175, eventually(lambda: all(view['standby']['host'] != 'birch' for view in tw('disk list')), 90), lambda: tw('alerts'))
    most = max(sum(bool((view['standby'] or {}).get('moving_to')) for view in disks) for disks, _ in views); say(most, 'at once')
    judge(176, most <= 4, f'{most} standbys were replaced at once')

def operator_insists_on_a_slow_drive(disk):
    busy(disk, ash); slow_birch(100); move = tw(f'move start {disk} --to birch')['id']
    judge((23, 181), eventually(lambda: is_completed(move) or 'move_stuck' in alerts(), 150), lambda: f'no alert fires for {tw(f"move show {move}")}')
    judge(175, {view['owner'] for view in seen(disk)} <= {'ash', 'birch'}, 'a move to one named host went elsewhere')

def slow_drive_is_evacuated(disk):
    for n in range(3): busy(f'{disk}-{n}', birch, ballast=12)
    slow_birch(100); before = max(longest_stalls(lambda: time.sleep(8)).values())
    during = max(longest_stalls(lambda: judge(29, command('evacuate --host birch --wait', 150).code == 0, 'a slow drive was not emptied')).values())
    judge(184, during <= 2 * before + 1, f'the longest stall was {before} s before the order, and {during} s after it'); tw('host uncordon birch')

def sound_fleet_is_busy(disk):
    "Moves fill the links, beside sync standbys. Birch is left out, because its drive really is slower than the others."
    ring = [ash, cedar, fir]
    for n, host in enumerate(ring): busy(f'{disk}-{n}', host, ring[n - 1], ballast=40)
    for host in ring: host.cap_link('40mbit')
    moves = [tw(f'move start {disk}-{n} --to {ring[n - 2].name}')['id'] for n in range(3)]
    judge(23, eventually(lambda: all(map(is_completed, moves)), 120), 'moves over full links have not ended')
    judge(177, not {kind for kind, _ in raised()} & OF_SLOWNESS, raised())
    for host in ring: host.inside('tc qdisc del dev eth0 root')

def machines_fail_during_an_evacuation(disk):
    "The destination, the standbys' host and each host of the registry fail in turn. A guest that depends on none of them shows whether this machine itself stalled."
    busy('witness', birch)
    for n in range(3): busy(f'{disk}-{n}', ash, fir if n else None, ballast=16)
    def fail(victim, kind):
        say(kind, 'of', victim.name)
        if kind == 'death': victim.drop(); victim.kill(); time.sleep(3); victim.reconnect(); victim.start()
        else: victim.signal(signal.SIGSTOP); time.sleep(3); victim.signal(signal.SIGCONT)
        hosts_up(victim); judge(78, eventually(lambda: can_promote(f'{disk}-1') and can_promote(f'{disk}-2')), 'the standbys are not back')
    with cordoned(birch, fir):
        evacuation = tw('evacuate --host ash --hold')['id']; assert eventually(lambda: any(move['bytes_sent'] for move in tw('move list --active')))
        for victim in cedar, *draw.sample([fir, *registry], 4):
            stalls = longest_stalls(lambda victim=victim: fail(victim, draw.choice(('death', 'freeze')))); say(stalls)
            judge_if(stalls['witness'] < 0.15 or max(stalls.values()) <= 1, (179, 183) if victim is fir else 183, max(stalls.values()) <= 1, f'when {victim.name} failed, guests stalled for {stalls}')
        for move in tw('move list --active'): eventually(lambda move=move: command(f'move complete {move["id"]}').code == 0)
        judge(29, command(f'evacuation show {evacuation} --wait').code == 0, 'the evacuation has not ended')
    tw('host uncordon ash')

def guest_cannot_reach_the_destination(disk):
    guest = busy(disk, ash); deaf, unheard = draw.sample([elm, cedar], 2); drop(deaf, f'ip saddr {unheard.ip}' + draw.choice(('', ' meta length gt 1200')))
    Path(f'{ROOT}/agent.conf').write_text(f'NAME={unheard.name}\nDATA={unheard.dir}/agent\nCONTROLLERS={hosts.ENV["TIDEWATER_CONTROLLER"]}\nSECURITY=--insecure\n')
    move = tw(f'move start {disk} --to cedar')['id']
    findings = json.loads(unheard.inside(f'{hosts.BIN} doctor --settings {ROOT}/agent.conf --json || true'))
    judge(186, any(found['verdict'] == 'failed' and deaf.name in found['detail'] for found in findings), findings)
    victim = draw.choice((ash, cedar)); victim.kill(); victim.start(); time.sleep(8)
    judge(182, guest.goes_on() and {view['owner'] for view in seen(disk)} == {'ash'}, 'the disk was handed to a host that its guest cannot reach')
    deaf.reconnect(); judge(78, eventually(lambda: is_completed(move)), 'the move does not end after the repair')
    drop(deaf, f'ip saddr {unheard.ip}'); judge(182, eventually(lambda: 'owner_unreachable' in alerts()), 'a guest that is cut off from its disk raises no alert')

def guest_cannot_reach_the_standby(disk):
    guest = busy(disk, ash, cedar); deaf, unheard = draw.sample([elm, cedar], 2); drop(deaf, f'ip saddr {unheard.ip}')
    judge(182, command(f'standby promote {disk}').code == 1 and guest.goes_on(), 'a standby was promoted that its guest cannot reach')

def source_cannot_hear_the_destination(disk):
    "The guest is on the source, whose stream gets through. Only the large packets that come back are dropped."
    guest = busy(disk, ash)
    with guest.idle(): guest.link = follow(disk, ash)
    drop(ash, f'ip saddr {cedar.ip} meta length gt 1200'); move = tw(f'move start {disk} --to cedar')['id']
    judge(182, not eventually(lambda: is_completed(move), 8) and guest.goes_on(), 'the disk was handed to a host whose answers its guest does not get')
    ash.reconnect(); judge(78, eventually(lambda: is_completed(move)), 'the move does not end after the repair')

def source_forgets_its_guest(disk):
    "The source restarts while the guest's host, which cannot reach the destination, is paused."
    busy(disk, ash); drop(cedar, f'ip saddr {elm.ip}'); move = tw(f'move start {disk} --to cedar')['id']; time.sleep(3)
    elm.signal(signal.SIGSTOP); ash.kill(); ash.start(); time.sleep(1.5); elm.signal(signal.SIGCONT)
    judge(182, not eventually(lambda: is_completed(move), 4), 'a source that had restarted handed the disk to a host that its guest cannot reach')

def first_address_is_silent(disk):
    assert ash.inside('getent ahosts fir-peer').startswith('10.9.0.15 ')
    busy(disk, ash); judge(185, command(f'move start {disk} --to fir --wait', 30).code == 0, 'a move to the second address of a name did not end')

def slowness_has_a_cause(disk):
    guest = busy(disk, ash, birch, ballast=24); guest.pick = lambda: range(64, 72)
    def loads(): return [*(load for load in tw('top')['disks'] if load['disk'] == disk), tw(f'disk stats {disk}')['recent']]
    def is_named(cause): return len(found := loads()) == 2 and all(load and load['causes'].get(cause, 0) > 0.5 for load in found)
    tw(f'disk limit {disk} --iops 10'); guest.flush_share = 0
    judge(187, eventually(lambda: is_named('limit') and 0.07 < loads()[0]['mean_seconds'] < 0.14, 10), loads); tw(f'disk limit {disk} --iops none')
    guest.flush_share = 0.35; slow_birch(20); judge(187, eventually(lambda: is_named('standby'), 10), loads); slow_birch(0)
    with guest.idle():
        move = tw(f'move start {disk} --to cedar --limit 1MB')['id']
        judge(188, eventually(lambda: (tw(f'move show {move}').get('limited_by') or {}).get('kind') == 'limit', 10), lambda: tw(f'move show {move}'))
        ash.cap_link('2mbit')
        judge(188, eventually(lambda: (tw(f'move show {move}').get('limited_by') or {}).get('kind') == 'path', 15), lambda: tw(f'move show {move}'))
        ash.inside('tc qdisc del dev eth0 root'); tw(f'move abort {move}')

def standby_crashes_with_its_buffer(disk):
    "Both agents are killed, and the standby is promoted. If its buffer is intact, no other host has the unflushed writes to replay."
    for fate in 'intact', draw.choice(('damaged', 'gone')):
        guest = busy(name := f'{disk}-{fate}', ash, cedar)
        with guest.idle():
            if fate == 'intact': guest.link = follow(name, ash)
            guest.ledger.flush(guest.link)
            for first in range(64, 464, 8): guest.ledger.write(guest.link, range(first, first + 8))
            cedar.signal(signal.SIGSTOP); ash.kill()
            buffers = set(re.findall(r'/dev/shm/tidewater-frames-\S+$', Path(f'/proc/{cedar.running["agent"].pid}/maps').read_text(), re.MULTILINE)); cedar.kill(); assert buffers
            for buffer in map(Path, buffers):
                if fate == 'gone': buffer.unlink()
                if fate == 'damaged': buffer.write_bytes(buffer.read_bytes().replace(guest.ledger.stamp(463, guest.ledger.writes)[:64], bytes(64)))
            cedar.start(); is_promoted = eventually(lambda name=name: command(f'standby promote {name}').code == 0, 10)
            if fate == 'intact': judge(46, is_promoted, 'a sync standby whose agent had crashed cannot be promoted'); guest.link = follow(name)
            else: expect_a_loss(guest)
            guest.promises = (3, 4, 189); ash.start(); hosts_up(ash)
            if fate == 'intact': guest.ledger.check((3, 189), read_whole(guest.link), name)
        if guest.goes_on(): guest.audit((4, 189))
        guests.pop().end(); del ballasts[name]; tw(f'disk delete {name} --force')

def files_come_from_a_live_backup(disk):
    "The owner's files, and then the standby's, are copied one by one while the guest commits. They are put back into an empty directory, and the standby is promoted."
    for host in ash, cedar:
        guest, backup = busy(name := f'{disk}-{host.name}', ash, cedar), f'{host.dir}/backup'; expect_a_loss(guest)
        def back_up(files, host=host, backup=backup): sh(f'mkdir -p {backup} && cd {host.dir}/agent && tar --format posix -cS {files} | tar -C {backup} -x')
        back_up('copies/*/image.raw'); time.sleep(draw.uniform(1, 4))
        with guest.idle():
            guest.ledger.flush(guest.link); time.sleep(draw.choice((0, 4))); back_up('--exclude image.raw .'); guest.promises = (1, 7, 190)
            host.kill(); shutil.rmtree(f'{host.dir}/agent'); os.rename(backup, f'{host.dir}/agent'); host.start(); time.sleep(3)
            judge(190, eventually(lambda name=name: can_promote(name) and command(f'standby promote {name}').code == 0), lambda: f'the copy was not rebuilt: {tw("alerts")}')
            if image := eventually(lambda name=name: read_whole(follow(name)), 5): guest.ledger.check((1, 7, 190), image, name)
        guests.pop().end(); del ballasts[name]; tw(f'disk delete {name} --force')

def files_of_a_stopped_agent_are_copied(disk):
    "They are copied with their times, and then without. The disk has no standby."
    guest = busy(disk, ash); expect_a_loss(guest)
    def copy(flags):
        ash.signal(signal.SIGTERM); ash.running['agent'].wait(30); ash.kill()
        sh(f'cd {ash.dir} && cp {flags} agent copied && rm -r agent && mv copied agent'); ash.start()
    def advice(): return next((alert['command'] for alert in tw('alerts') if alert['kind'] == 'disk_waiting'), None)
    copy('-a'); judge(79, guest.goes_on(), lambda: f'files that were copied with their times are not served: {tw("alerts")}')
    copy('-r'); line = eventually(advice)
    if judge(190, line and not show(disk)['serving'], 'files that were copied without their times did not wait'): tw(line.removeprefix('tidewater '))

def registry_is_patched(disk):
    "Each patch is a power cut. At first one member of etcd is dead, and then two controllers are."
    busy(disk, ash, cedar); sick, *others = draw.sample(registry, 3)
    def start(chosen, flags=''): return tw(f'rollout start --no-reboot --max-out 3 --canary 0 {flags} ' + ' '.join(f'--host {host.name}' for host in chosen))['id']
    def handed_out(): return [host['name'] for host in tw(f'rollout show {rollout}')['hosts'] if host['state'] in ('ready', 'down')]
    sick.kill('etcd'); time.sleep(3); rollout = start(others)
    judge(157, not eventually(handed_out, 5), 'a second member of etcd was handed out'); tw(f'rollout cancel {rollout}'); sick.start('etcd')
    for host in others: host.kill('controller')
    time.sleep(3); hosts_up(sick); rollout = start([sick])
    judge(157, not eventually(handed_out, 5), 'the last controller was handed out'); tw(f'rollout cancel {rollout}')
    for host in others: host.start('controller')
    ash.kill(); assert eventually(lambda: not listed(ash)['up']); rollout = start([cedar], '--keep-standbys')
    judge(157, not eventually(handed_out, 5), 'the only copy that works was handed out'); tw(f'rollout cancel {rollout}'); ash.start(); rollout = start(registry)
    for _ in registry:
        assert eventually(handed_out, 60); time.sleep(1); names = handed_out(); host = hosts.machines[names[0]]
        tw(f'rollout take {rollout} --host {host.name}'); host.power_off()
        judge(157, len(names) == 1 and eventually(handed_out) == names, f'{names} were handed out, or the registry does not answer without them')
        host.power_on(); assert eventually(lambda host=host: command(f'rollout done {rollout} --host {host.name}').code == 0)
        assert eventually(lambda host=host: host.name not in handed_out(), 60)

def settle():
    slow_birch(0)
    for host in hosts.machines.values(): host.reconnect()
    hosts_up(*hosts.machines.values())
    for guest in guests:
        if judge(78, guest.goes_on(), f'{guest.name} has {guest.error or "no answer"}'): guest.audit((1, 3, 178))
    while guests: guests.pop().end()
    while ballasts:
        disk, pieces = ballasts.popitem(); link = follow(disk)
        for n, piece in enumerate(pieces): judge((1, 178), link.request('read', SECTORS + n * 2048, count=2048) == piece, f'MiB {n} of the ballast of {disk} is wrong')
    for disk in tw('disk list'): assert eventually(lambda name=disk['name']: command(f'disk delete {name} --force').code == 0)
    judge(87, eventually(lambda: not alerts() & OF_SLOWNESS, 90), lambda: f'{tw("alerts")} outlast their cause')
    # An alert lasts longer each time that it comes back, so each story gets controllers that remember none.
    time.sleep(1)
    for host in registry: host.kill('controller')
    for host in registry: host.start('controller')
    hosts_up(*hosts.machines.values()); assert eventually(lambda: all(entry['free_bytes'] for entry in tw('host list'))); views.clear()

def clean(): hosts.clean(); drive.clean(); drive.rig.clean()

background(watch)
common.play([standby_limps, owner_dies_beside_limping_standbys, drive_is_slow, path_loses_packets, operator_insists_on_a_slow_drive, slow_drive_is_evacuated, sound_fleet_is_busy,
             machines_fail_during_an_evacuation, guest_cannot_reach_the_destination, source_cannot_hear_the_destination, first_address_is_silent, slowness_has_a_cause,
             source_forgets_its_guest, many_standbys_are_slow, standby_crashes_with_its_buffer, files_come_from_a_live_backup, registry_is_patched, standbys_drive_hangs,
             guest_cannot_reach_the_standby, files_of_a_stopped_agent_are_copied, slow_drive_relapses], clean, settle)
