"""Old images that must prove themselves: standbys before a promotion, and retired copies before a return. Each may have been changed behind its agent's back."""
import ctypes
import shutil
from pathlib import Path

from _hosts import *

CHANGES = 'none', 'flip', 'punch', 'older block', 'older image'


def settle_one_block(disk, guest, host):
    "Keeps the guest to the disk's first half. Returns a block of the other that it has just written, and the image from before that."
    guest.pick = lambda: range(first := draw.randrange(FIRST, SECTORS // 2 - 64), first + draw.choice((1, 3, 8, 64)))
    block, image = draw.randrange(SECTORS // 16, SECTORS // 8), Path(image_of(disk, host))
    shutil.copy(image, f'{ROOT}/older')
    with guest.idle():
        guest.ledger.write(guest.link, range(block * 8, block * 8 + 8))
        guest.ledger.flush(guest.link)
    assert eventually(lambda: not guest.ledger.wrong(image.read_bytes()[block * 4096:][:4096], block * 8)), 'the image lacks a write'
    return block, Path(f'{ROOT}/older').read_bytes()


def change(image, how, block, older):
    "As a drive would, this leaves the file's time alone."
    before = os.stat(image)
    with open(image, 'r+b', buffering=0) as file:
        if how == 'flip':
            os.pwrite(file.fileno(), b'Z', block * 4096 + 3000)
        elif how == 'punch':
            assert not ctypes.CDLL(None).fallocate(file.fileno(), 3, ctypes.c_long(block * 4096), ctypes.c_long(4096))
        elif how != 'none':
            first, length = (block * 4096, 4096) if how == 'older block' else (len(older) // 2, len(older) // 2)
            os.pwrite(file.fileno(), older[first:first + length], first)
        os.fsync(file.fileno())
    if how != 'none':
        os.utime(image, ns=(before.st_atime_ns, before.st_mtime_ns))


def audit_without(hosts, guest, promises):
    "No other copy can mend a block while the disk is read."
    for host in hosts:
        stop(host)
    if judge(78, guest.goes_on(), lambda: f'the guest does not go on: {guest.error}'):
        guest.audit(promises)
    for host in hosts:
        start(host)


def standby_is_promoted(disk):
    guest, how = busy(disk, 'ash', draw.choice(('birch', 'birch --sync'))), draw.choice(CHANGES)
    block, older = settle_one_block(disk, guest, 'birch')
    time.sleep(3)
    change(image_of(disk, 'birch'), how, block, older)
    promoted = command(f'standby promote {disk}').code == 0
    judge(53, promoted or how != 'none', 'a sound standby was not promoted')
    if promoted:
        audit_without(['ash'], guest, (16, 54, 243))
    end(disk, guest)


def standby_changes_after_its_audit(disk):
    """A held evacuation has had it audited ahead. A restart of either copy must bring another audit. Without one, the block may give an error once the
    old owner is gone, but never other data."""
    with frail_host(disk):  # It takes the next standby.
        change_after_an_audit(disk)


def change_after_an_audit(disk):
    guest, how = busy(disk, 'ash', draw.choice(('birch', 'birch --sync'))), draw.choice(CHANGES[1:])
    guest.reopen = lambda: follow(disk, 2)
    block, older = settle_one_block(disk, guest, 'birch')
    time.sleep(3)
    evacuation = tw('evacuate --host ash --hold')['id']

    def ready():
        return [move['id'] for move in tw(f'evacuation show {evacuation}')['moves'] if move['state'] == 'ready']

    assert eventually(ready)
    if restarted := draw.choice((None, 'ash', 'birch')):
        stop(restarted, draw.choice((9, 15)))
    say('change:', how, 'restart:', restarted)
    change(image_of(disk, 'birch'), how, block, older)
    if restarted:
        start(restarted)

    def complete():
        for move in ready():
            command(f'move complete {move}')
        return show(disk)['owner'] != 'ash'

    has_left = eventually(complete, 20)
    if has_left and restarted:
        audit_without(['ash'], guest, (16, 144, 243))
    elif has_left:
        stop('ash')
        for first in {block * 8, *range(SECTORS // 2, SECTORS, 512)}:
            guest.ledger.check(243, can_read(disk, first, 8) or b'', f'{disk} after the change {how}', first)
        start('ash')
    else:
        judge(54, any(alert['disk'] == disk for alert in tw('alerts')), lambda: f'the disk stays, and no alert says why: {tw(f"evacuation show {evacuation}")}')
        guest.audit(17)
    command(f'evacuation cancel {evacuation}')
    tw('host uncordon ash')
    end(disk, guest)


def standby_crashes_under_bulk(disk):
    "A guest keeps eight large writes in flight. Its owner is killed, and the sync standby loses power and is read, or is killed too and takes over."
    with frail_host(disk) as (host, device, _):
        tw(f'disk create {disk} --size 16M --host ash')
        tw(f'standby add {disk} --to {host} --sync')
        assert eventually(lambda: show(disk)['standby']['can_promote'])
        device['delay_micros'], is_cut = draw.choice((0, 300)), draw.random() < 0.5
        begun, answered, flushed, noise = [0] * 8, [0] * 8, [0] * 8, draw.randbytes(2 << 20)

        def contents(place, number):
            return bytearray(noise[number * 8 + place:][:(1 << 20) - place * SECTOR] if number else (1 << 20) - place * SECTOR)

        def write(place):
            link = Nbd(uri('ash', disk))
            with contextlib.suppress(Failed):
                while True:
                    begun[place] += 1
                    link.request('write', place * 4099, contents(place, begun[place]), seconds=5)
                    answered[place] = begun[place]
                    if place == 0 and draw.random() < 0.3:
                        covered = list(answered)
                        link.request('flush', seconds=5)
                        flushed[:] = covered

        for writer in (writers := [threading.Thread(target=write, args=[place]) for place in range(8)]):
            writer.start()
        time.sleep(draw.uniform(1, 4))
        agents['ash']['p'].send_signal(19)
        is_in_sync = eventually(lambda: show(disk)['standby']['can_promote'], 0.1)
        device.cut_power(agents[host]['p'], draw.choice((0, 50))) if is_cut else stop(host)
        stop('ash')
        for writer in writers:
            writer.join()
        if is_cut:
            device.mount()
        device['delay_micros'] = 0
        start(host)
        if is_in_sync and (is_cut or judge(46, eventually(lambda: command(f'standby promote {disk}').code == 0, 10), 'a sync standby whose agent had crashed cannot be promoted')):
            link = eventually(lambda: Nbd(uri(host, disk)))
            for place in range(8):
                found, least = link.request('read', place * 4099, count=2048 - place), (flushed if is_cut else answered)[place]
                versions = [contents(place, number) for number in range(least, begun[place] + 1)]
                is_right = all(any(found[at:at + SECTOR] == it[at:at + SECTOR] for it in versions) for at in range(0, len(found), SECTOR))
                judge(1 if is_cut else (3, 189), is_right, f'place {place} lacks write {least} of {begun[place]}')
            say(sum(answered), 'writes')
        start('ash')
        end(disk)


def evacuation_is_returned(disk):
    with frail_host(disk) as (host, device, _):
        guest, how = busy(disk, host), draw.choice(CHANGES)
        guest.may_lose, guest.reopen = True, lambda: follow(disk, 2)
        (block, older), image = settle_one_block(disk, guest, host), image_of(disk, host)
        evacuation = tw(f'evacuate --host {host} --wait')['id']
        tw(f'host wait {host} --safe')
        device.cut_power(agents[host]['p'], 50)
        device.mount()
        change(image, how, block, older)
        start(host)
        elsewhere = show(disk)['owner']
        if draw.random() < 0.3:
            stop(elsewhere)
            start(elsewhere)
        returning = threading.Thread(target=command, args=[f'evacuation return {evacuation} --wait'])
        returning.start()
        if draw.random() < 0.4:
            time.sleep(draw.uniform(0.05, 0.4))
            device.cut_power(agents[host]['p'], 50)
            device.mount()
            start(host)
        returning.join()
        if judge(32, show(disk)['owner'] == host, f'the disk has not come back after the change {how}'):
            audit_without([elsewhere], guest, (1, 16, 243))
        end(disk, guest)


def ready_move_has_every_write(disk):
    guest = busy(disk, 'ash')
    move = tw(f'move start {disk} --to birch --hold')['id']

    def is_ready():
        return tw(f'move show {move}')['state'] == 'ready'

    assert eventually(is_ready)
    for _ in range(20):
        with guest.idle():
            was_ready, began = is_ready(), now()
            image = Path(image_of(disk, 'birch'))
            guest.ledger.write(guest.link, sectors := range(first := draw.randrange(FIRST, SECTORS - 8), first + 8))
            is_there, is_prompt = not guest.ledger.wrong(image.read_bytes()[first * SECTOR:sectors.stop * SECTOR], first), now() - began < 0.4
            judge_if(was_ready and is_prompt and is_ready(), 20, is_there, 'a ready move lacks an acknowledged write')
    agents['birch']['p'].send_signal(19)
    judge(27, guest.goes_on(5), 'a guest hangs on a ready move whose destination is stopped')
    agents['birch']['p'].send_signal(18)
    judge(181, eventually(is_ready), 'the move does not get ready again')
    end(disk, guest)


def prepared_move_gets_ready(disk, standby=None):
    guest = busy(disk, 'ash', standby)
    evacuation = tw('evacuate --host ash --prepare')['id']

    def states():
        return [move['state'] for move in tw(f'evacuation show {evacuation}')['moves']]

    judge(31, eventually(lambda: states() == ['ready']), lambda: f'the prepared move stays {states()}')
    judge(31, show(disk)['owner'] == 'ash', 'a preparation has handed a disk over')
    tw(f'evacuation cancel {evacuation}')
    end(disk, guest)


def prepared_move_to_the_standby_gets_ready(disk):
    prepared_move_gets_ready(disk, 'birch')


play([standby_is_promoted, standby_changes_after_its_audit, standby_crashes_under_bulk, evacuation_is_returned, ready_move_has_every_write, prepared_move_gets_ready, prepared_move_to_the_standby_gets_ready], keep_logs_and_clean)
