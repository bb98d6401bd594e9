"""Attached guests, on vhost-user-blk and on NBD, live through moves, crashes, power cuts, migrations, saves, second boots and fences."""
from common import *
from rigs.hosts import ENV, BIN, Host, clean, hosts_up, signal, start_all, tw
from rigs import vguest

command = commander(BIN, ENV)
ctl, agents = Host('ctl', 'controller', '64M'), {name: Host(name, size='320M') for name in ('ash', 'birch', 'cedar')}
calm, bare = Host('elm', size='320M'), Host('fir', size='320M')
start_all(); tw('host cordon elm'); tw('host cordon fir')
tw(f'disk create load --size {SIZE} --host ash'); tw('standby add load --to birch')
def open_load(): return Nbd(f'nbd://{calm.ip}:7600/follow/load')
load = Guest('load', open_load(), reopen=open_load, may_lose=True)

def other(*hosts): return draw.choice([name for name in agents if name not in hosts])
def show(disk): return tw(f'disk show {disk}')
def connect(attachment, is_vhost): return Vhost(attachment['socket']) if is_vhost else Nbd(attachment['nbd_uri'])

def run_of(disk): return show(disk)['holder']['run']
def can_read(link):
    "Whether a read beyond the first 4 KiB is answered."
    try: link.request('read', 64, count=8, seconds=2); return True
    except Failed: return False

def is_let_in(attachment):
    "Whether a new hypervisor can write through the attachment, on either Unix socket or over TCP."
    process = vguest.Process()
    def on_nbd_socket(): return Nbd(attachment['nbd_export'], 2, connection=process.connect(attachment['nbd_socket']))
    def tries(open_link):
        try: link = open_link()
        except (Failed, OSError): return False
        with contextlib.closing(link): return can_write(link, 2)
    try: return any(map(tries, (lambda: Vhost(attachment['socket']), on_nbd_socket, lambda: Nbd(attachment['nbd_uri'], 2))))
    finally: process.end()

def boot(disk, is_vhost=True, is_remote=False):
    "A new disk with a sync standby, and a guest that is attached to any host."
    owner = other(); host = other(owner) if is_remote else other()
    tw(f'disk create {disk} --size {SIZE} --host {owner}'); tw(f'standby add {disk} --sync --to {other(owner)}')
    attachment = tw(f'disk attach {disk} --host {host}')
    guest = Guest(disk, connect(attachment, is_vhost), (1, 3, 62 if is_vhost else 61), reopen=None if is_vhost else lambda: Nbd(attachment['nbd_uri']))
    assert eventually(lambda: show(disk)['standby']['state'] == 'current') and guest.goes_on(), guest.error
    return guest, host, attachment

def end(disk, *guests):
    for guest in guests: guest.end()
    tw(f'disk delete {disk} --force')

def move(disk): return command(f'move start {disk} --to {other(show(disk)["owner"])} --wait')
def crash(host): agents[host].kill(); time.sleep(draw.uniform(0, 1.5)); agents[host].start()

def upset(disk):
    "One thing that must change nothing about who may use the disk."
    def restart_controller(): ctl.kill(); ctl.start()
    draw.choice((lambda: None, lambda: move(disk), lambda: command(f'standby promote {disk}'), lambda: crash(show(disk)['owner']), restart_controller))()
    hosts_up(*agents.values())

def survive(disk, is_vhost):
    guest, host, _ = boot(disk, is_vhost)
    def crash_during_a_move():
        source = show(disk)['owner']; target = other(source)
        started = tw(f'move start {disk} --to {target}'); time.sleep(draw.uniform(0, 0.3))
        crash(draw.choice((source, target))); command(f'move show {started["id"]} --wait')
    events = {'a move': lambda: move(disk), 'a promotion': lambda: command(f'standby promote {disk}'), 'a crash of its agent': lambda: crash(host),
              'a crash of the owner': lambda: crash(show(disk)['owner']), 'a crash during a move': crash_during_a_move}
    for name in draw.sample(list(events), len(events)):
        events[name]()
        if not judge(62 if is_vhost else 61, guest.goes_on(), lambda: f'after {name} the guest has {guest.error or "no answer"}'): break
        hosts_up(*agents.values())
    else:
        guest.audit((1, 3, 16))
        if is_vhost:
            with guest.idle():
                machine = guest.link.machine
                def has_notice(seconds): return select.select([machine.channel], [], [], seconds)[0] and machine.channel.recv(12)
                while has_notice(1): pass  # An unread notice from before the growth must not pass for the one of the growth.
                assert command(f'disk resize {disk} --size 5M').code == 0
                def is_told(): return has_notice(0) and machine.capacity() == 5 << 20
                judge(116, eventually(is_told), 'the guest was not told of its growth')
    end(disk, guest)

def vhost_guest_survives(disk): survive(disk, True)
def nbd_guest_survives(disk): survive(disk, False)

def migration(disk):
    guest, host, old = boot(disk); target = other(host)
    judge(57, command(f'disk attach {disk} --host {target}').code == 1, 'a second host was attached with no flag')
    judge(57, command(f'disk delete {disk}').code == 1, 'an attached disk was deleted with no --force')
    judge(136, command(f'disk attach {disk} --host {target} --migrating').code == 2 and not show(disk).get('successor'), '`--migrating` is not bad usage')
    judge(131, command(f'disk attach {disk} --host {target} --successor --from {target}').code == 1, 'a successor was made for a source that does not hold the disk')
    abandoned = tw(f'disk attach {disk} --host {other(host, target)} --successor')
    new = tw(f'disk attach {disk} --host {target} --successor --from {run_of(disk)}')
    judge(131, command(f'disk handover {disk} --to {abandoned["host"]}').code == 1, 'the disk was handed over to an earlier successor')
    if draw.random() < 0.5: move(disk)
    with guest.idle():
        guest.ledger.flush(guest.link); guest.link.machine.migrate(new['socket'])
        judge((127, 128), not is_let_in(old), 'a second boot wrote on the old host before the handover'); upset(disk)
        judge((59, 129), not can_read(guest.link), 'a successor read once its source had ended, with no handover')
        for _ in range(2): judge(130, eventually(lambda: command(f'disk handover {disk} --to {target}').code == 0), 'the handover failed, or could not be repeated')
    if judge((59, 128), guest.goes_on(), lambda: f'the migrated guest has {guest.error or "no answer"}'):
        judge((58, 59), not is_let_in(old) and not is_let_in(abandoned), 'an old attachment wrote after the handover'); guest.audit((1, 3, 59))
    end(disk, guest)

def source_is_busy_at_the_handover(disk):
    old, host, _ = boot(disk, draw.random() < 0.5); target = other(host); old.reopen = None
    link = connect(tw(f'disk attach {disk} --host {target} --successor'), draw.random() < 0.5)
    ctl.kill(); judge((81, 130), old.goes_on(), lambda: f'with a successor and no controller the holder has {old.error or "no answer"}')
    ctl.start(); hosts_up(*agents.values()); tw(f'disk handover {disk} --to {target}'); written = old.ledger.writes
    judge((58, 59), eventually(lambda: old.error, 10) and max(old.ledger.holds.values(), default=0) <= written, 'the old guest was served after the handover'); old.stop()
    new = Guest(disk, link, (1, 3, 59), old.ledger); upset(disk)
    judge((58, 59), not can_write(old.link), 'the old guest wrote after the handover')
    if isinstance(link, Nbd) and new.error: new = Guest(disk, eventually(lambda: Nbd(link.uri)), (1, 3, 59), old.ledger)
    if judge(59, new.goes_on(), lambda: f'the new holder has {new.error or "no answer"}'): new.audit((1, 3, 59))
    end(disk, old, new)

def handover_of_a_vm_is_interrupted(vm):
    host = other(); target = other(host); disks = [f'{vm}-{part}' for part in ('root', 'data', 'logs')]
    for disk in disks: tw(f'disk create {disk} --size {SIZE} --host {other()} --vm {vm}')
    links = [connect(tw(f'disk attach {disk} --host {host}'), draw.random() < 0.5) for disk in disks]; assert all(map(can_write, links))
    def holders(): return {show(disk)['holder']['host'] for disk in disks}
    for disk in disks[1:]: tw(f'disk attach {disk} --host {target} --successor')
    judge(130, command(f'disk handover --vm {vm} --to {target}').code == 1 and holders() == {host}, 'a VM was handed over although one disk had no successor')
    tw(f'disk attach {disks[0]} --host {target} --successor')
    killer = threading.Timer(draw.uniform(0, 0.1), ctl.kill); killer.start()
    code = command(f'disk handover --vm {vm} --to {target}', 3).code; killer.join(); ctl.start(); hosts_up(*agents.values())
    def settled(): return found if len(found := holders()) == 1 else None
    judge((84, 130), (found := eventually(settled, 2)) in {0: [{target}], 1: [{host}]}.get(code, [{host}, {target}]), f'the handover exited {code}, and the holders are {found}')
    judge((59, 130), {can_write(link) for link in links} == {found == {host}}, f'the old guest is not served as the holders {found} say')
    for disk, link in zip(disks, links): link.close(); end(disk)

def second_boot(disk):
    guest, host, _ = boot(disk, draw.random() < 0.5)
    attachment = tw(f'disk attach {disk} --host {other(host)} --successor'); second = connect(attachment, draw.random() < 0.5)
    judge(59, not can_read(second), 'a successor read beyond the first 4 KiB')
    with guest.idle(): guest.ledger.write(guest.link, range(FIRST, FIRST + 8))
    draw.choice((lambda: None, lambda: move(disk), lambda: command(f'standby promote {disk}')))()
    judge(59, not can_write(second), 'a second boot wrote'); judge((59, 128), guest.goes_on(), lambda: f'beside a second boot the first guest has {guest.error or "no answer"}')
    guest.end(); eventually(lambda: command(f'disk detach {disk} --host {host} --force').code == 0)
    judge((129, 131), not can_write(second, 2) and not is_let_in(attachment), 'a successor wrote once the holder was detached')
    second.close(); end(disk)

def second_hypervisor(disk):
    guest, host, attachment = boot(disk, is_remote=True)
    judge(127, not is_let_in(attachment), 'a second hypervisor wrote beside the first')
    with guest.idle():  # So the first does not reconnect.
        crash(host); hosts_up(agents[host]); upset(disk)
        judge(127, not is_let_in(attachment), 'a second hypervisor wrote after a restart of the agent')
    judge(128, guest.goes_on(), lambda: f'after a second hypervisor the first has {guest.error or "no answer"}'); guest.end()
    judge(127, eventually(lambda: is_let_in(attachment)), 'no hypervisor is let in after the first has exited'); end(disk)

def idle_guest_keeps_its_host(disk):
    "Only this disk's guest depends on fir."
    tw(f'disk create {disk} --size {SIZE} --host {other()}'); attachment = tw(f'disk attach {disk} --host fir'); is_vhost = draw.random() < 0.5
    link = connect(attachment, is_vhost); assert can_write(link)
    bare.kill(); bare.start(); hosts_up(bare)
    judge((30, 135), command('host wait fir --safe', 25).code is None, 'a host with an idle guest was called safe')
    link.close()
    if not is_vhost: eventually(lambda: command(f'disk detach {disk} --host fir').code == 0)
    judge(135, command('host wait fir --safe', RECOVERY_SECONDS).code == 0, 'a host is not safe although its only run has ended'); end(disk)

def saved_memory(disk):
    guest, host, attachment = boot(disk); machine, target = guest.link.machine, other()
    def resume(run):
        assert eventually(lambda: not show(disk)['holder']['process'])
        return command(f'disk attach {disk} --host {target} --resume {run}')
    with guest.idle():
        machine.stop(); machine.quit(); saved = eventually(lambda: show(disk)['holder'].get('ended_run')); memory = machine.ram[:], machine.offered[:], machine.taken[:]
        if (failed := resume(saved)).code == 0: vguest.Guest().connect(failed.value['socket'], start=False).quit()
        upset(disk); again = resume(saved)
        if not judge(133, again.code == 0, f'sound memory is refused: {again.errors}'): guest.is_over = True; return end(disk)
        machine.connect(again.value['socket']); tw(f'disk handover {disk} --to {target}')
    if judge(133, guest.goes_on(), lambda: f'the restored guest has {guest.error or "no answer"}'): guest.audit((1, 3))
    guest.end(); upset(disk)
    if judge(132, resume(saved).code == 1, 'memory was restored twice'):
        machine.ram[:], machine.offered, machine.taken = memory; machine.connect(again.value['socket'])
        judge(134, not can_write(guest.link), 'old memory wrote with no `--resume`'); guest.link.close()
    end(disk)

def fence(disk, is_busy):
    old, host, _ = boot(disk); target, run = other(host), run_of(disk)
    if not is_busy: old.stop()
    attachment = tw(f'disk attach {disk} --host {target} --force')
    if is_busy: judge(58, eventually(lambda: old.error, 10), 'the fenced guest got no error'); old.stop()
    new = Guest(disk, connect(attachment, True), (1, 3, 58), old.ledger)
    judge(60, new.goes_on(), lambda: f'the guest of a forced attachment has {new.error or "no answer"}')
    draw.choice((lambda: None, lambda: move(disk), lambda: command(f'standby promote {disk}'), lambda: crash(show(disk)['owner'])))()
    new.goes_on(); new.audit((1, 3, 58)); new.stop(); new.link.machine.stop(); new.end(); hosts_up(*agents.values())
    if not is_busy and (third := command(f'disk attach {disk} --host {other(host, target)} --successor --from {run}')).code == 0:
        old.link.machine.migrate(third.value['socket']); command(f'disk handover {disk} --to {third.value["host"]} --from {run}')
    judge(58, not can_write(old.link), 'a fenced guest wrote' + ', once it had been migrated' * (not is_busy))
    end(disk, old)

def busy_guest_is_fenced(disk): fence(disk, True)
def idle_guest_is_fenced_and_migrated(disk): fence(disk, False)

def guest_dies(disk):
    "Its last writes are held up on their way to the owner, and its successor writes the same sectors."
    guest, host, attachment = boot(disk, is_remote=True); guest.stop()
    ledger, owner, places = guest.ledger, agents[show(disk)['owner']], [range(first, first + 8) for first in range(64, 320, 8)]
    agents[host].drop(owner, chains=('out',))
    for sectors in places: guest.link.machine.submit(vguest.WRITE, sectors.start * SECTOR, ledger.begin(sectors))
    time.sleep(draw.uniform(0.05, 0.5)); guest.link.close()
    if draw.random() < 0.5: crash(host)
    threading.Timer(draw.uniform(0, 1), agents[host].reconnect).start()
    is_vhost = draw.random() < 0.5
    successor = eventually(lambda: connect(attachment, is_vhost))
    for sectors in reversed(places): ledger.write(successor, sectors)
    ledger.flush(successor); time.sleep(3)
    ledger.check(9, read_whole(successor), 'the disk of a dead guest'); successor.close(); end(disk)

def writes_and_leaves(link):
    if is_written := can_write(link): link.handle.shutdown()
    return is_written

def owner_loses_power(disk):
    guest, host, attachment = boot(disk, is_remote=True); state = show(disk)
    owner, standby = agents[state['owner']], agents[state['standby']['host']]
    guest.flush_share = 0; time.sleep(0.3); guest.promises, guest.may_lose = (4,), True
    owner.power_off(); guest.flush_share = 0.2
    if standby.name != host: standby.signal(signal.SIGSTOP)
    owner.power_on(); threading.Timer(2, standby.signal, [signal.SIGCONT]).start()
    early = command(f'disk attach {disk} --host {host}')
    if guest.goes_on(): guest.audit((4, 61))
    elif judge(78, guest.error, 'the guest has neither an answer nor an error'):
        guest.end()
        judge(61, not eventually(lambda: can_write(Nbd(attachment['nbd_uri'], 2), 2), 1), 'an export writes although its guest was told of a loss')
    guest.end(); guest.ledger.excuse(); assert eventually(lambda: show(disk)['serving'])
    if early.code == 0: judge(60, eventually(lambda: writes_and_leaves(Nbd(early.value['nbd_uri'])), 5), f'`disk attach` exited 0 and printed {early.value["nbd_uri"]}, which does not work')
    rebooted = eventually(lambda: Vhost(tw(f'disk attach {disk} --host {host}')['socket']))
    guest.ledger.check(1, read_whole(rebooted), 'the disk after a power cut'); rebooted.close(); end(disk)

def shared_memory_faults(disk):
    guest, host, _ = boot(disk); guest.stop(); machine, agent = guest.link.machine, agents[host].running['agent']
    os.ftruncate(machine.file, 0); os.eventfd_write(machine.kicks[0], 1); time.sleep(1)
    judge((98, 117), agent.poll() is None, 'the agent ended when a hypervisor shrank its memory'); end(disk, guest)

def long_names(disk):
    serials = []
    for name in (names := [f'{disk}-postgres-production-{part}' for part in ('data', 'wal')]):
        tw(f'disk create {name} --size {SIZE} --host {other()} --vm {disk}'); link = Vhost(tw(f'disk attach {name} --host ash')['socket']); machine = link.machine
        request = machine.submit(vguest.GET_ID, length=20); assert machine.wait(request) == 0
        serials.append(request.data); link.close()
    judge(149, serials[0] != serials[1], f'two disks have the serial number {serials[0]}')
    for name in names: end(name)

def settle():
    hosts_up(*agents.values()); judge(78, load.goes_on(), lambda: f'another disk\'s guest has {load.error or "no answer"}')
    for host in ctl, calm, *agents.values(): judge(86, all(process.poll() is None for process in host.running.values()), f'a daemon of {host.name} has ended')

play([vhost_guest_survives, nbd_guest_survives, migration, source_is_busy_at_the_handover, handover_of_a_vm_is_interrupted, second_boot, second_hypervisor,
      idle_guest_keeps_its_host, saved_memory, busy_guest_is_fenced, idle_guest_is_fenced_and_migrated, guest_dies, owner_loses_power, shared_memory_faults, long_names], clean, settle)
