"""The last good copy of a disk: owners die while their standbys are replaced or removed, commands lose their requests or their answers,
and the registry goes back to the middle of a creation or an attachment."""
from common import *
from rigs.hosts import ENV, BIN, ROOT, Host, background, clean, get, hosts_up, sh, shutil, start_all, tw
from rigs.relay import Relay

command = commander(BIN, ENV)
ctl, agents = Host('ctl', 'controller', '64M'), {name: Host(name, size='320M') for name in ('ash', 'birch', 'cedar')}
calm = Host('elm', size='320M')
start_all(); tw('host cordon elm'); tw(f'disk create load --size {SIZE} --host elm')
def follow(disk): return Nbd(f'nbd://{calm.ip}:7600/follow/{disk}')
load = Guest('load', follow('load'), reopen=lambda: follow('load'), may_lose=True)

def show(disk): return tw(f'disk show {disk}')
def names(): return [disk['name'] for disk in tw('disk list')]

def protected(disk):
    "A busy disk with a sync standby that can be promoted. The hosts are its owner, its standby and a third."
    hosts = draw.sample(list(agents.values()), 3)
    tw(f'disk create {disk} --size {SIZE} --host {hosts[0].name}'); guest = Guest(disk, follow(disk)); tw(f'standby add {disk} --sync --to {hosts[1].name}')
    assert eventually(lambda: show(disk)['standby']['can_promote']) and guest.goes_on()
    return guest, *hosts

def rescue(disk, guest, owner, promises):
    "The owner is dead. One of the runbook's ways must give every flushed write."
    guest.stop(at_once=True); guest.link.close()
    eventually(lambda: not next(host for host in tw('host list') if host['name'] == owner.name)['up']); time.sleep(1)
    state = show(disk)
    if command(f'standby promote {disk}').code == 0: return guest.ledger.check((1, 45, *promises), read_whole(follow(disk)), 'the promoted disk', only_flushed=True)
    lacking = {}
    for host in dict.fromkeys(copy['host'] for copy in state['copies'] if copy['host'] != owner.name):
        is_standby = host == (state['standby'] or {}).get('host')
        if command(f'disk recover {disk} --as {disk}-{host}' + f' --from {host}' * (not is_standby)).code == 0:
            lacking[host] = len(guest.ledger.wrong(read_whole(follow(f'{disk}-{host}')), only_flushed=True))
    judge(promises, 0 in lacking.values(), lambda: f'no copy has every flushed write. Sectors lacking: {lacking}; copies {[(c["host"], c["role"]) for c in state["copies"]]}; standby {state["standby"]}')

def replace(disk, is_prepared):
    guest, owner, standby, third = protected(disk)
    evacuation = tw(f'evacuate --host {standby.name}' + ' --prepare --wait' * is_prepared)['id']
    time.sleep(draw.uniform(1, 2) if is_prepared else draw.uniform(0, 0.6))
    owner.drop(third); time.sleep(draw.uniform(0.05, 0.3)); owner.kill()  # The replacement misses the last writes.
    if is_prepared: time.sleep(draw.uniform(0, 1)); command(f'evacuation start {evacuation}')
    rescue(disk, guest, owner, (101,))

def owner_dies_as_its_standby_is_evacuated(disk): replace(disk, False)
def owner_dies_before_a_prepared_evacuation(disk): replace(disk, True)

def controller_dies_as_standbys_are_replaced(disk):
    guest, owner, standby, _ = protected(disk); guests = [guest]
    for name in (f'{disk}-{n}' for n in range(3)):
        tw(f'disk create {name} --size {SIZE} --host {owner.name}'); guests.append(Guest(name, follow(name))); tw(f'standby add {name} --sync --to {standby.name}')
    assert eventually(lambda: all(show(guest.name)['standby']['can_promote'] for guest in guests))
    tw(f'evacuate --host {standby.name}'); end = now() + RECOVERY_SECONDS
    while now() < end and all(d['standby']['host'] == standby.name for d in get(ctl, 'disks') if d['standby']): pass
    ctl.kill(); time.sleep(1)
    for guest in guests: judge(81, guest.goes_on(5), lambda: f'with no controller, {guest.name} has {guest.error or "no answer"}')
    ctl.start()
    for guest in guests: guest.goes_on(); guest.audit((1, 3)); guest.end()

def controller_dies_after_a_move(disk):
    guest, _, _, third = protected(disk)
    with guest.idle(): tw(f'move start {disk} --to {third.name} --wait'); assert eventually(lambda: show(disk)['standby']['can_promote']); time.sleep(2); ctl.kill()
    judge(81, guest.goes_on(8), lambda: f'with no controller, a guest that was idle during its move has {guest.error or "no answer"}')
    ctl.start(); guest.goes_on(); guest.audit((1, 3)); guest.end()

def standby_of_a_dead_owner_is_removed(disk):
    guest, owner, *_ = protected(disk)
    owner.kill(); time.sleep(draw.choice((0, 1, 7))); command(f'standby remove {disk}', 20); time.sleep(2)
    rescue(disk, guest, owner, (8, 100))

def host_of_a_promotable_disk_is_removed(disk):
    guest, owner, *_ = protected(disk)
    owner.kill(); eventually(lambda: not next(host for host in tw('host list') if host['name'] == owner.name)['up'])
    judge(112, command(f'host remove {owner.name}').code == 1, 'the host was removed although its disk could be promoted')
    rescue(disk, guest, owner, (46,))

class LossyRelay(Relay):
    "Of the connections that ask for a change, it either holds the request up, or breaks the connection in place of the answer."
    def __init__(self, is_request_held, before_break=lambda: None):
        self.changing, self.is_request_held, self.before_break, self.is_over = set(), is_request_held, before_break, False
        super().__init__('10.9.0.254', 0); self.target = ctl.ip, 7400

    def carry(self, number, source, sink, is_towards_server):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if is_towards_server and data.startswith((b'DELETE', b'POST', b'PUT')): self.changing.add(number)
                if number in self.changing and not is_towards_server and not self.is_request_held: self.before_break(); break
                if number in self.changing and self.is_request_held and not self.is_over:
                    eventually(lambda: self.is_over, 120)
                    with socket.create_connection(self.target) as late: late.sendall(data); late.recv(1)
                else: sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

def unreliably(line, is_request_held, meanwhile=lambda: None):
    "The command may try again by another way. A request that was held up arrives once the command has ended."
    relay = LossyRelay(is_request_held)
    answer = command(line, TIDEWATER_CONTROLLER=f'{relay.address},{ctl.ip}:7400')
    meanwhile(); relay.is_over = True; time.sleep(3 if is_request_held else 1)
    return answer

def deletion_is_late(disk):
    guest, owner, *_ = protected(disk); guest.end(); tw(f'disk attach {disk} --host {owner.name}')
    answer = unreliably(f'disk delete {disk}', True, lambda: command(f'disk detach {disk} --host {owner.name}'))
    judge((57, 84), answer.code in (1, 3), f'the deletion of an attached disk exited {answer.code}')
    if answer.code == 1 and judge(84, disk in names(), 'a deletion that had exited 1 happened later'): guest.ledger.check(1, read_whole(follow(disk)), disk)

def answer_is_lost(disk):
    guest, owner, standby, third = protected(disk)
    line, is_done = draw.choice([(f'disk delete {disk}', lambda: disk not in names())] * 3 + [
        (f'disk delete {disk} --force', lambda: disk not in names()), (f'standby remove {disk}', lambda: not show(disk)['standby']),
        (f'disk resize {disk} --size 5M', lambda: show(disk)['size_bytes'] == 5 << 20), (f'standby promote {disk}', lambda: show(disk)['owner'] == standby.name),
        (f'move start {disk} --to {third.name} --wait', lambda: show(disk)['owner'] == third.name), (f'disk create {disk}-new --from {disk}', lambda: f'{disk}-new' in names())])
    if 'delete' in line: guest.end()
    answer = unreliably(line, False)
    judge(84, answer.code == 3 or (answer.code, is_done()) in ((0, True), (1, False)), lambda: f'`{line}` exited {answer.code}, and is done: {is_done()}. {answer.errors}')
    if 'delete' not in line: judge(26, guest.goes_on(), guest.error); guest.audit((1, 3)); guest.end()

def restore(meanwhile=lambda: None):
    ctl.kill(); shutil.rmtree(f'{ctl.dir}/store'); sh(f'{BIN} registry restore {ROOT}/registry.json --store {ctl.dir}/store'); meanwhile(); ctl.start()

def restore_during_a_command(disk):
    "A promotion that was carried out twice would bring the disk back to its first host."
    guest, _, standby, _ = protected(disk); tw(f'registry backup {ROOT}/registry.json'); pending = [restore]
    relay = LossyRelay(False, lambda: pending and pending.pop()())
    answer = command(f'standby promote {disk}', TIDEWATER_CONTROLLER=f'{relay.address},{ctl.ip}:7400'); hosts_up(*agents.values()); time.sleep(2)
    judge(105, answer.code == 3 and eventually(lambda: show(disk)['owner'] == standby.name), lambda: f'the promotion exited {answer.code}, and the disk is on {show(disk)["owner"]}')
    guest.end(); guest.ledger.check((1, 82), eventually(lambda: read_whole(follow(disk))), 'the disk after a restore', only_flushed=True)

def is_controller_alive():
    if not judge((82, 86), ctl.running['controller'].poll() is None, lambda: f'the controller has ended: {ctl.log("controller")[-300:]}'): raise RuntimeError('no controller')

def restore_to_a_creation(disk):
    first, second, _ = draw.sample(list(agents.values()), 3)
    first.drop(ctl); creating = background(command, f'disk create {disk} --size {SIZE} --host {first.name}')
    assert eventually(lambda: disk in names(), 3); tw(f'registry backup {ROOT}/registry.json'); first.reconnect(); creating.join()
    guest = Guest(disk, follow(disk)); tw(f'move start {disk} --to {second.name} --wait'); assert guest.goes_on(); guest.end()
    second.kill(); restore()
    # The owner is only stopped, so the waiver that the alert offers risks no write.
    if order := eventually(lambda: [a['command'] for a in tw('alerts') if a['kind'] == 'disk_waiting' and a['disk'] == disk and 'waive' in (a['command'] or '')], 15):
        judge(80, command(order[0].removeprefix('tidewater ')).code in (0, 3), order); time.sleep(2)
    is_controller_alive(); second.start()
    image = eventually(lambda: read_whole(follow(disk)))
    if judge(82, image, lambda: f'the disk is not served after a restore: {tw("alerts")}'): guest.ledger.check((1, 82), image, 'the disk after a restore', only_flushed=True)

def restore_during_an_attachment(disk):
    plain, owner, standby, third = protected(disk); plain.end()
    tw(f'disk attach {disk} --host {third.name}'); tw(f'registry backup {ROOT}/registry.json')
    owner.drop(ctl)
    attaching = background(command, f'disk attach {disk} --host elm --force', 1.5); attaching.join()
    restore(lambda: (ctl.inside(f'ss -K state all dst {owner.ip}'), owner.reconnect()))  # What was on its way to the owner is lost.
    assert eventually(lambda: show(disk)['serving'] and show(disk)['standby']['can_promote']); time.sleep(2)
    writer = show(disk)['writer']; attachment = eventually(lambda: tw(f'disk attach {disk} --host {writer}'))
    guest = Guest(disk, Nbd(attachment['nbd_uri']), (1, 3, 82), plain.ledger)
    if judge(60, guest.goes_on(), lambda: f'after a restore the guest on {writer} has {guest.error or "no answer"}'):
        command(f'disk attach {disk} --host {standby.name} --successor --from {writer}'); command(f'standby promote {disk}'); time.sleep(1)
        judge(82, guest.goes_on(), lambda: f'after a restore and a promotion the guest has {guest.error or "no answer"}')
        judge(56, (reader := eventually(lambda: follow(disk))) and not can_write(reader), lambda: 'after a restore and a promotion a plain export ' + ('writes' if reader else 'cannot be opened'))
    guest.end()

def use_a_name_twice(disk, is_disputed):
    "The registry forgets a disk whose host is down, and its name is used again."
    first, second, _ = draw.sample(list(agents.values()), 3); tw(f'registry backup {ROOT}/registry.json'); ledgers = {}
    for host in first, second:
        assert eventually(lambda: command(f'disk create {disk} --size {SIZE} --host {host.name}').code == 0)
        guest = Guest(disk, follow(disk)); assert guest.goes_on(); guest.end(); ledgers[host.name] = guest.ledger
        if host is first: first.kill(); restore(); hosts_up(second)
    if is_disputed: ctl.kill(); ctl.start()
    first.start()
    def claimants(): return {it['name']: it['owner'] for it in tw('disk list') if it['name'].startswith(f'{disk}.')}
    if not judge(151, eventually(lambda: len(claimants()) == 1 + is_disputed), lambda: f'the disks are listed as {names()}'): return
    time.sleep(2); owner = second.name
    if is_disputed:
        judge(151, not eventually(lambda: follow(disk), 1), 'a name that two disks claim opens one')
        name, owner = draw.choice(sorted(claimants().items())); tw(f'disk restore-name {name}')
    if judge(151, image := eventually(lambda: read_whole(follow(disk))), 'the name opens no disk'):
        ledgers[owner].check((1, 151), image, 'the disk that has the name', only_flushed=True)

def name_is_used_again(disk): use_a_name_twice(disk, False)
def name_is_disputed(disk): use_a_name_twice(disk, True)

def settle():
    for host in agents.values():
        host.reconnect()
        if not host.running: host.start()
    is_controller_alive(); hosts_up(*agents.values())
    for evacuation in tw('evacuation list'):
        if not evacuation['ended_at']: command(f'evacuation cancel {evacuation["id"]}')
    for host in agents: tw(f'host uncordon {host}')
    for disk in set(names()) - {'load'}: eventually(lambda: command(f'disk delete {disk} --force').code == 0)
    judge(78, load.goes_on(), lambda: f'another disk\'s guest has {load.error or "no answer"}')

play([owner_dies_as_its_standby_is_evacuated, owner_dies_before_a_prepared_evacuation, standby_of_a_dead_owner_is_removed, host_of_a_promotable_disk_is_removed,
      controller_dies_as_standbys_are_replaced, controller_dies_after_a_move, deletion_is_late, answer_is_lost, restore_to_a_creation, restore_during_an_attachment, restore_during_a_command,
      name_is_used_again, name_is_disputed], clean, settle)
