"""An operator's other commands and the remaining alerts, under load: plans, pauses, limits, resumed moves, failovers whose controller pauses, and lost storage."""
from common import *
import uuid
from rigs.hosts import ENV, BIN, ROOT, Host, background, clean, get, hosts_up, http, sh, shutil, signal, start_all, tw

command, MEGA = commander(BIN, ENV), 1_000_000
ctl, agents = Host('ctl', 'controller', '64M'), {name: Host(name, size='320M', drives=int(name == 'cedar')) for name in ('ash', 'birch', 'cedar')}
calm = Host('elm', size='320M')
start_all(); tw('host cordon elm')
def follow(disk): return Nbd(f'nbd://{calm.ip}:7600/follow/{disk}')
def show(disk): return tw(f'disk show {disk}')
def alerts(): return {(alert['kind'], alert['disk']) for alert in tw('alerts')}
def some_hosts(): return draw.sample(list(agents.values()), 3)
def sent_by(host): return int(open(f'/proc/{host.running["agent"].pid}/net/dev').read().split('eth0:')[1].split()[8])
guests = []

def busy(disk, host, standby=None, options='', ballast=0):
    "`ballast` MiB of random data lie behind the part of the disk that its guest uses."
    tw(f'disk create {disk} --size {4 + ballast}M --host {host.name} {options}'); link = follow(disk)
    for n in range(ballast): link.request('write', SECTORS + n * 2048, os.urandom(1 << 20))
    link.request('flush'); guests.append(guest := Guest(disk, link))
    if standby: tw(f'standby add {disk} --to {standby}'); assert eventually(lambda: show(disk)['standby']['state'] == 'current')
    return guest

def evacuation_is_steered(vm):
    home, second, third = some_hosts(); disks = [busy(f'{vm}-{part}', home, options=f'--vm {vm}').name for part in ('root', 'data')]
    def state(): return [(d['owner'], d['epoch'], d['moving']) for d in map(show, disks)], [h['cordoned'] for h in tw('host list')], len(tw('evacuation list'))
    before = state(); command(f'evacuate --host {home.name} --dry-run'); time.sleep(0.5); judge(34, state() == before, 'a dry run changed something')
    plan = command(f'evacuate --host {home.name} --host {second.name} --host {third.name} --dry-run')
    judge(108, plan.code == 1 and {entry['disk'] for entry in plan.value['blocked']} == set(disks), f'a plan with no destination gave {plan}')
    cursor = tw('events --once')['cursor']
    failed = command(f'evacuate --host {home.name} --exec false')
    judge(110, failed.code == 1 and all(show(disk)['owner'] == home.name and not show(disk)['moving'] for disk in disks), f'`--exec false` exited {failed.code}')
    batch = tw(f'events --once --after {cursor}')
    for disk in disks: judge(88, batch['missed'] or {'ready', 'aborted'} <= {e['state'] for e in batch['events'] if e['kind'] == 'move' and e['disk'] == disk}, batch)
    # The moves of a host that is down stay queued, so this evacuation is paused before it has started any.
    home.signal(signal.SIGSTOP); assert eventually(lambda: not next(host['up'] for host in tw('host list') if host['name'] == home.name))
    evacuation = tw(f'evacuate --host {home.name} --hold')['id']; tw(f'evacuation pause {evacuation}'); home.signal(signal.SIGCONT); hosts_up(home); time.sleep(2)
    def states(): return {move['state'] for move in tw(f'evacuation show {evacuation}')['moves']}
    judge(34, states() <= {'queued'}, 'a paused evacuation started a move'); tw(f'evacuation resume {evacuation}'); assert eventually(lambda: states() == {'ready'})
    tw(f'evacuation cancel {evacuation}')
    judge(34, eventually(lambda: not tw('move list --active')) and all(show(disk)['owner'] == home.name for disk in disks), 'a cancelled evacuation did not abort its moves')
    judge((28, 109), command(f'evacuate --host {home.name} --wait').code == 0 and len({show(disk)['owner'] for disk in disks} - {home.name}) == 1, 'the disks of a VM were parted')

def move_resumes_and_returns(disk):
    source, target, _ = some_hosts(); guest = busy(disk, source, ballast=48)
    with guest.idle():
        before, move = sent_by(source), tw(f'move start {disk} --to {target.name} --limit 8MB')['id']
        assert eventually(lambda: sent_by(source) > before + 40 * MEGA); victim = draw.choice((source, target)); victim.kill(); victim.start()
        assert command(f'move show {move} --wait').code == 0; sent = sent_by(source) - before
        judge(24, sent < 80 * MEGA, f'a move of 50 MB whose {victim.name} crashed after 40 MB sent {sent} bytes')
    guest.goes_on()
    with guest.idle():
        before = sent_by(target); tw(f'move start {disk} --to {source.name} --wait'); sent = sent_by(target) - before
        judge(107, sent < 10 * MEGA, f'the way back sent {sent} bytes, although at most 4 MiB had changed')

def rack_is_capped(disk):
    source, target, _ = some_hosts(); guest = busy(disk, source, ballast=24); tw(f'rack set {source.rack} --uplink 4MB'); time.sleep(2)
    for line in f'disk create {disk}-copy --from {disk} --host {target.name}', f'standby add {disk} --to {target.name}':
        before, began = sent_by(source), now(); job = background(command, line); time.sleep(3); sent, seconds = sent_by(source) - before, now() - began
        judge(35, sent < 4 * MEGA * (seconds + 1) * 1.1, f'after `{line}` a rack that is capped at 4 MB/s sent {sent} bytes in {seconds:.1f} s')
        if 'create' in line: tw(f'disk delete {disk}-copy --force')
        job.join()
    tw(f'rack set {source.rack} --uplink none')

def standby_pauses_and_is_emptied(disk):
    owner, standby = agents['cedar'], agents[draw.choice(('ash', 'birch'))]; guest = busy(disk, owner, standby.name, ballast=8)
    standby.signal(signal.SIGSTOP); time.sleep(0.5)
    for _ in range(4): judge(43, guest.goes_on(10), 'a guest waits for an asynchronous standby that is paused'); time.sleep(0.5)
    owner.cap_link('16mbit'); standby.kill(); shutil.rmtree(f'{standby.dir}/agent'); standby.start()
    judge(41, eventually(lambda: show(disk)['standby']['state'] == 'seeding' and ('standby_reseeding', disk) in alerts(), 15), 'a standby lost its storage in silence')
    owner.inside('tc qdisc del dev eth0 root'); judge(42, eventually(lambda: show(disk)['standby']['state'] == 'current'), 'it was not seeded again')

def request_waits_for_a_limit(disk):
    source, target, _ = some_hosts(); guest = busy(disk, source); guest.stop()
    tw(f'disk limit {disk} --bandwidth 20000B'); time.sleep(1); slow = follow(disk)
    for _ in range(3): slow.handle.aio_pread(nbd.Buffer(2 << 20), 0); slow.handle.poll(100)  # Each takes 100 s of the limit.
    with contextlib.suppress(Failed): guest.link.request('flush', seconds=20); guest.flushes = -1
    judge(69, guest.flushes == -1, 'a flush waited for a limit'); judge(69, command(f'move start {disk} --to {target.name} --wait', 30).code == 0, 'a handoff waited for a limit')
    tw(f'disk limit {disk} --bandwidth none'); guests.remove(guest)

def failover_meets_a_paused_controller(vm):
    owner, standby, _ = some_hosts(); parts = [busy(f'{vm}-{part}', owner, options=f'--vm {vm}') for part in ('root', 'data')]
    tw(f'vm protect {vm} --sync --to {standby.name}'); assert eventually(lambda: all(show(part.name)['standby']['can_promote'] for part in parts))
    extra = busy(f'{vm}-extra', standby, options=f'--vm {vm}')
    judge(111, command(f'vm recover {vm} --as {vm}-copy').code == 1, '`vm recover` left a disk out'); guests.remove(extra); extra.end(); tw(f'disk delete {extra.name} --force')
    for part in parts: guests.remove(part); part.end()
    old = [Guest(part.name, Nbd(tw(f'disk attach {part.name} --host {owner.name}')['nbd_uri']), ledger=part.ledger) for part in parts]
    assert all(guest.goes_on() for guest in old); owner.signal(signal.SIGSTOP)
    job = background(command, f'failover --host {owner.name}'); assert eventually(lambda: get(ctl, f'failovers/{owner.name}'))
    ctl.signal(signal.SIGSTOP); time.sleep(draw.uniform(0, 3)); ctl.signal(signal.SIGCONT); job.join()
    judge(49, command(f'failover --host {owner.name}').code == 0 and all(show(part.name)['owner'] == standby.name for part in parts), 'a repeated failover failed')
    owner.signal(signal.SIGCONT)
    for guest in old:
        judge((49, 58), eventually(lambda: guest.error), 'the old guest was not fenced'); guest.end()
        guest.ledger.check((1, 49), read_whole(follow(guest.name)), 'a disk that was failed over', only_flushed=True)

def hosts_fall_silent(disk):
    owner, other, standby = some_hosts(); ctl.kill(); ctl.controller_options = '--failover-after 10s --replace-standby-after 3s'.split(); ctl.start(); hosts_up(*agents.values())
    busy(f'{disk}-other', other); busy(disk, owner, f'{standby.name} --sync'); assert eventually(lambda: show(disk)['standby']['can_promote'])
    ctl.drop(owner, other); is_told = eventually(lambda: any(kind == 'failover_held_back' for kind, _ in alerts()), 20); time.sleep(2)
    judge(51, is_told and show(disk)['owner'] == owner.name, f'with two of four hosts silent, the disk is on {show(disk)["owner"]}, and the alerts are {alerts()}')
    ctl.reconnect(); hosts_up(owner, other); assert eventually(lambda: show(disk)['standby']['can_promote']); owner.signal(signal.SIGSTOP); since = now()
    judge(50, eventually(lambda: show(disk)['owner'] == standby.name) and now() - since > 8, f'{now() - since:.0f} s after its owner fell silent, the disk is on {show(disk)["owner"]}')
    judge(52, eventually(lambda: show(disk)['standby']['host'] == other.name), 'the standby on a silent host was not replaced')
    owner.signal(signal.SIGCONT); ctl.kill(); ctl.controller_options = []; ctl.start()

def agent_stops_and_power_fails(disk):
    host = draw.choice(list(agents.values())); guest = busy(disk, host); guests.remove(guest); guest.flush_share = 0; time.sleep(0.5); guest.end()
    host.signal(signal.SIGTERM); host.running['agent'].wait(); host.kill(); host.power_off(); host.power_on()
    guest.ledger.check(106, eventually(lambda: read_whole(follow(disk))), 'the disk of an agent that was stopped in good order')

def host_fills_up(disk):
    host = draw.choice(list(agents.values())); guest = busy(disk, host)
    with guest.idle():
        for first in range(0, SECTORS, 1024): guest.ledger.write(guest.link, range(first, first + 1024))
    time.sleep(1); host.fill(); judge(74, guest.goes_on(), lambda: f'on a full host an overwrite has {guest.error or "no answer"}')
    host.kill(); host.start(); judge(73, guest.goes_on(), lambda: f'after a restart on a full host the guest has {guest.error or "no answer"}') and guest.audit((73,))
    judge(75, command(f'move start {disk} --wait').code == 0, 'a move from a full host failed'); host.make_room()

def registry_fills_up(disk):
    host = draw.choice(list(agents.values())); busy(disk, host); ctl.fill()
    def is_healthy(): return sp.run(['curl', '-fs', '--noproxy', '*', '-m', '3', f'http://{ctl.ip}:7400/healthz'], capture_output=True).returncode == 0
    assert is_healthy()
    if any(command(f'disk create {disk}-{n} --size 1M --host {host.name} --vm {"v" * 50}{n}', 5).code != 0 for n in range(200)):
        judge(118, eventually(lambda: not is_healthy(), 7), '/healthz is well although the store cannot be written')
        ctl.make_room(); judge(118, eventually(lambda: is_healthy() and command(f'disk limit {disk} --iops 9999').code == 0), 'the controller did not carry on')
    ctl.make_room()

def needed_drive_is_retired(disk):
    busy(disk, agents['cedar']); path = show(disk)['copies'][0]['path']
    drive = next(drive['id'] for drive in tw('host drives cedar') if path.startswith(drive['path'] + '/'))
    judge(77, command(f'host retire-drive cedar {drive}').code == 1, 'a drive that a disk needs was retired with no --force')

def cancel_evacuations():
    for evacuation in tw('evacuation list'):
        if not evacuation['ended_at']: command(f'evacuation cancel {evacuation["id"]}')

def orders_meet(disk):
    "A return holds its move, and the disk's present host is then evacuated, across a restart of the controller."
    home, *_ = some_hosts(); busy(disk, home); away = tw(f'evacuate --host {home.name} --wait')['id']; host = show(disk)['owner']
    back = tw(f'evacuation return {away} --hold')['id']
    held = eventually(lambda: [move['id'] for move in tw(f'evacuation show {back}')['moves'] if move['state'] == 'ready'])[0]
    later = tw(f'evacuate --host {host}')['id']; time.sleep(2); ctl.kill(); ctl.start(); hosts_up(*agents.values()); time.sleep(3)
    judge((20, 142), (state := tw(f'move show {held}')['state']) in ('copying', 'mirroring', 'ready'), f'an evacuation left a return\'s held move {state}')
    judge(143, held not in [move['id'] for move in tw(f'evacuation show {later}')['moves']], 'an evacuation counts the move of a return as its own')
    tw(f'evacuation cancel {back}')
    judge((29, 142), eventually(lambda: show(disk)['owner'] != host), 'the evacuation did not go on once the return was cancelled'); cancel_evacuations()

def evacuation_meets_a_damaged_standby(disk):
    home, second, _ = some_hosts(); guest = busy(disk, home, f'{second.name} --sync', ballast=1); sound = follow(disk).request('read', SECTORS, count=8)
    with open(next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == second.name), 'r+b', 0) as image:
        assert eventually(lambda: os.pread(image.fileno(), 4096, SECTORS * SECTOR) == sound)
        os.pwrite(image.fileno(), bytes([sound[0] ^ 4]), SECTORS * SECTOR); os.fsync(image.fileno())
    command(f'evacuate --host {home.name} --wait', 20)
    with guest.idle(): judge(144, guest.link.request('read', SECTORS, count=8) == sound, 'after an evacuation the guest reads the damage of its standby')
    cancel_evacuations()

def figures_are_true(disk):
    "A standby that serves a backup is evacuated."
    home, second, _ = some_hosts(); busy(disk, home, second.name, ballast=16); path = next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == second.name)
    uri, before = tw(f'backup begin {disk} --name nightly')['disks'][0]['uri'], sent_by(home)
    evacuation = tw(f'evacuate --host {second.name} --wait')['id']
    def seeded(): return tw(f'evacuation show {evacuation}').get('bytes_seeded', 0)
    judge(145, eventually(lambda: 16 << 20 <= seeded() <= sent_by(home) - before, 5), lambda: f'{seeded()} bytes are counted for a standby of over 16 MiB, and its owner has sent {sent_by(home) - before}')
    is_safe = command(f'host wait {second.name} --safe', 5).code == 0
    judge(145, not (is_safe and second.ip in uri and eventually(lambda: Nbd(uri).request('read', count=8), 1)), 'a host that serves a backup is safe to power off')
    command(f'backup end {disk} --name nightly')
    judge(145, command(f'host wait {second.name} --safe', RECOVERY_SECONDS).code == 0, 'an emptied host is not safe to power off')
    judge(152, eventually(lambda: path in json.dumps(show(disk)) or not os.path.exists(path), 15), f'`disk show` does not list {path}')

def zeroes_keep_their_space(disk):
    guest = busy(disk, draw.choice(list(agents.values())), ballast=8); path, link = show(disk)['copies'][0]['path'], follow(disk)
    link.handle.zero(8 << 20, SECTORS * SECTOR, nbd.CMD_FLAG_NO_HOLE); link.request('flush'); time.sleep(1)
    with open(path, 'rb') as image: hole = os.lseek(image.fileno(), SECTORS * SECTOR, os.SEEK_HOLE)
    judge(150, hole == 12 << 20, f'after zeroes with NO_HOLE the image has a hole at {hole}')
    judge(5, not any(link.request('read', SECTORS, count=16384)), 'zeroes with NO_HOLE do not read as zeroes'); guest.goes_on()

def input_is_read_whole(disk):
    one, other, _ = some_hosts(); busy(disk, one)
    def post(path, body=None, **headers):
        with contextlib.closing(http.client.HTTPConnection(ctl.ip, 7400, timeout=30)) as link:
            link.request('POST', f'/v1/{path}', body and json.dumps(body), {'Content-Type': 'application/json', **headers}); return link.getresponse().status
    def cordoned(): return {host['name'] for host in tw('host list') if host['cordoned']} - {'elm'}
    for path, body in ('evacuations?dry_run=true', dict(hosts=[one.name])), ('evacuations', dict(hosts=[one.name], dryrun=True)), (f'hosts/{one.name}/cordon?if_empty=true', None):
        judge(146, 400 <= (status := post(path, body)) < 500 and not cordoned(), f'POST {path} with {body} got {status}')
    key = {'Idempotency-Key': str(uuid.uuid4())}; assert post(f'hosts/{one.name}/cordon', **key) == 200
    judge(146, (post(f'hosts/{other.name}/cordon', **key) == 200) == (other.name in cordoned()), 'a request was answered with the result of another')
    judge(147, (command(f'disk resize {disk} --size 10Mi').value or {}).get('size_bytes') == 10 << 20, '10Mi is not 10 MiB')
    judge(147, command(f'move start {disk} --to elm --limit 100Mbps --give-up 1m30s --wait').code == 0, 'a rate or a time was refused')

def settle():
    hosts_up(*agents.values())
    while guests:
        guest = guests.pop()
        if judge(78, guest.goes_on(), lambda: f'{guest.name} has {guest.error or "no answer"}'): guest.audit((1, 3))
        guest.end()
    for host in agents: tw(f'host uncordon {host}')
    for disk in tw('disk list'): eventually(lambda: command(f'disk delete {disk["name"]} --force').code == 0)

play([evacuation_is_steered, move_resumes_and_returns, rack_is_capped, standby_pauses_and_is_emptied, request_waits_for_a_limit, failover_meets_a_paused_controller,
      hosts_fall_silent, agent_stops_and_power_fails, host_fills_up, registry_fills_up, needed_drive_is_retired, orders_meet, evacuation_meets_a_damaged_standby,
      figures_are_true, zeroes_keep_their_space, input_is_read_whole], clean, settle)
