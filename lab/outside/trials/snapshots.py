"""Snapshots through moves, promotions, failovers, trims, growth, power cuts, damage, full hosts and a registry that goes back."""
import concurrent.futures
import functools
import shutil
from pathlib import Path

from _hosts import *

INSTANT, SURVIVES, FULL, NAMESAKE, CLONE, REVERT = 270, 271, 272, 273, 274, 275
MIB = 1 << 20


def read_all(link):
    return b''.join(link.request('read', first, count=2048) for first in range(0, link.handle.get_size() // SECTOR, 2048))


def differences(found, image):
    return len(found), len(image), [at // 4096 for at in range(0, len(image), 4096) if found[at:at + 4096] != image[at:at + 4096]][:8]


class Album:
    "What each snapshot of one disk must read as."

    def __init__(self, guest):
        self.guest, self.disk, self.images, self.exports, self.number = guest, guest.name, {}, {}, 0
        guest.may_lose, guest.reopen = True, lambda: follow(self.disk, 2)
        self.writes, begin = [], guest.ledger.begin

        def noting(sectors):
            self.writes.append((sectors.start * SECTOR, data := begin(sectors)))
            return data

        guest.ledger.begin = noting

    def take(self):
        "The guest writes one request at a time, so an instant is the image from before the command with some of its next writes."
        self.number += 1
        name = f's{self.number}'
        with self.guest.idle():
            image = bytearray(read_all(follow(self.disk)))
            self.writes.clear()
        taken = command(f'snapshot create {self.disk} --name {name}')
        if not judge(INSTANT, taken.code in (0, 3) and 'disks' in (taken.value or {}), f'no snapshot of a sound disk: {taken.errors}'):
            return None
        standby = show(self.disk)['standby']
        is_protected = not standby or standby['host'] in taken.value['disks'][0]['hosts']
        judge(SURVIVES, is_protected == (taken.code == 0), f'the command exits {taken.code} for {taken.value}, and the standby is {standby}')
        export = taken.value['disks'][0]['uri']
        found = read_all(Nbd(export))
        for at, data in list(self.writes):
            if image == found:
                break
            image[at:at + len(data)] = data
        judge(INSTANT, image == found, lambda: f'{name} is no instant of its command: {differences(found, image)}')
        self.images[name], self.exports[name] = found, export.split('/', 3)[3]
        return name

    def take_some(self, count=3):
        for _ in range(count):
            self.take()
            time.sleep(draw.uniform(0, 0.4))

    def delete(self, name):
        if command(f'snapshot delete {self.disk} --name {name}').code == 0:
            del self.images[name]

    def holders(self):
        return {it['name']: it['disks'][0]['hosts'] for it in tw(f'snapshot list {self.disk}')}

    def read(self, name, host):
        try:
            return read_all(Nbd(uri(host, self.exports[name])))
        except Failed as error:
            return say(name, 'on', host, error)

    def is_everywhere(self):
        shown, holders = show(self.disk), self.holders()
        wanted = {shown['owner']} | ({shown['standby']['host']} if shown['standby'] else set())
        return holders.keys() == self.images.keys() and all(wanted <= set(hosts) for hosts in holders.values())

    def is_reported(self):
        return fires('snapshot_lost', disk=self.disk)

    def check(self, when, may_be_lost=False):
        "Every copy gives each instant or an error. The owner and the standby hold them all, unless an alert may say that they do not."
        judge((SURVIVES, FULL) if may_be_lost else SURVIVES, eventually(lambda: self.is_everywhere() or may_be_lost and self.is_reported()),
              lambda: f'{when}, the snapshots are on {self.holders()}, of {show(self.disk)["copies"]}; alerts {tw("alerts")}')
        owner = show(self.disk)['owner']
        for name, hosts in self.holders().items():
            for host in hosts if name in self.images else ():
                found = self.read(name, host)
                if host == owner and not found and not (may_be_lost and eventually(self.is_reported, 10)):
                    found = eventually(functools.partial(self.read, name, host), 10)
                    judge(SURVIVES, found, f'{when}, {name} cannot be read on its owner, and no alert says so')
                if found and not judge(INSTANT, found == self.images[name], f'{when}, {name} on {host} is wrong'):
                    say(differences(found, self.images[name]))

    def clone(self):
        name, new = draw.choice(list(self.images)), f'{self.disk}-clone'
        if judge(CLONE, command(f'disk create {new} --from {self.disk} --snapshot {name}').code == 0, f'{name} cannot be cloned'):
            found = read_all(follow(new))
            judge(CLONE, found == self.images[name], lambda: f'the clone of {name} is wrong: {differences(found, self.images[name])}')
            tw(f'disk delete {new} --force')

    def trim(self):
        first = draw.randrange(FIRST, SECTORS - 2048)
        sectors = range(first, first + draw.choice((3, 8, 64, 2048)))
        with self.guest.idle():
            link = follow(self.disk)
            link.handle.zero(len(sectors) * SECTOR, first * SECTOR)
            self.guest.ledger.flush(link)
            for sector in sectors:
                self.guest.ledger.holds[sector] = 0

    def grow(self):
        size = show(self.disk)['size_bytes']
        if command(f'disk resize {self.disk} --size {size + MIB}').code == 0:
            with self.guest.idle():
                link = follow(self.disk)
                link.request('write', max(SECTORS, size // SECTOR - 64), draw.randbytes(128 * SECTOR))
                link.request('flush')

    def end(self):
        if judge(78, self.guest.goes_on(), lambda: f'the guest does not go on: {self.guest.error}'):
            self.guest.audit((1, 3))
        end(self.disk, self.guest)


def is_current(disk):
    return (standby := show(disk)['standby']) and standby['state'] == 'current' and (standby['mode'] != 'sync' or standby['can_promote'])


def snapshots_follow_their_disk(disk):
    "Three hosts have drives with a cache. Each order may have one fault beside it."
    with contextlib.ExitStack() as stack:
        devices = dict(stack.enter_context(frail_host(f'{disk}{it}'))[:2] for it in 'abc')
        first, second, _ = devices
        mode = draw.choice(('', '--sync', '--sync'))
        album = Album(busy(disk, first, f'{second} {mode}'))
        album.take_some()

        def crash(host):
            if draw.random() < 0.6:
                say('power cut of', host)
                devices[host].cut_power(agents[host]['p'], draw.choice((0, 50, 90)))
                devices[host].mount()
            else:
                say('kill of', host)
                stop(host)

        def beside_a_fault(line):
            order = threading.Thread(target=command, args=[line])
            order.start()
            if draw.random() < 0.6:
                time.sleep(draw.uniform(0.02, 0.5))
                crash(host := draw.choice(list(devices)))
                start(host)
            order.join()
            assert eventually(lambda: not show(disk)['moving'], 60), 'a move does not end'

        for _ in range(14):
            shown = show(disk)
            owner, standby = shown['owner'], shown['standby']['host']
            [third] = set(devices) - {owner, standby}
            step = draw.choice(('take', 'take', 'delete', 'clone', 'trim', 'grow', 'move', 'move', 'promote', 'replace', 'failover', 'unsure', 'away'))
            say('step:', step)
            if step == 'take':
                album.take_some(2)
            elif step == 'delete' and len(album.images) > 1:
                beside_a_fault(f'snapshot delete {disk} --name {(name := draw.choice(list(album.images)))}')
                if name not in album.holders():
                    del album.images[name]
            elif step in ('clone', 'trim', 'grow'):
                getattr(album, step)()
            elif step == 'move':
                beside_a_fault(f'move start {disk} --to {third} --wait')
            elif step == 'promote':
                beside_a_fault(f'standby promote {disk}')
            elif step == 'replace':
                tw(f'standby remove {disk}')
                beside_a_fault(f'standby add {disk} --to {draw.choice((standby, third))} {mode}')
            elif step == 'failover' and mode:
                album.take()
                crash(owner)
                judge(46, command(f'standby promote {disk}').code == 0, 'a sync standby cannot take over')
                start(owner)
            elif step == 'unsure':
                beside_a_fault(f'snapshot create {disk} --name unsure')
                command(f'snapshot delete {disk} --name unsure')
            elif step == 'away':
                stop(standby)
                assert album.guest.goes_on()
                album.take()
                album.delete(draw.choice(list(album.images)))
                album.trim()
                start(standby)
            if not judge(78, album.guest.goes_on() and eventually(lambda: is_current(disk)), lambda step=step: f'no recovery after the step {step}: {show(disk)}'):
                break
            album.check(f'after the step {step}')
        album.end()


def revert_meets_a_fault(disk):
    "The drives are slow, and a reader keeps looking. The disk is only ever seen whole, and writes after the revert survive whatever follows."
    with contextlib.ExitStack() as stack:
        devices = dict(stack.enter_context(frail_host(f'{disk}{it}'))[:2] for it in 'abc')
        mode = draw.choice(('', '--sync'))
        album = Album(guest := busy(disk, next(iter(devices)), f'{list(devices)[1]} {mode}'))
        album.take_some()
        guest.end()
        for _ in range(5):
            assert eventually(lambda: is_current(disk), 60), show(disk)
            album.check('before a revert')
            link = follow(disk)
            for first in draw.sample(range(0, SECTORS, 16), 300):
                link.request('write', first, draw.randbytes(8 * SECTOR))
            link.request('flush')
            before, name, shown = link.request('read', count=SECTORS), draw.choice(list(album.images)), show(disk)
            link.close()
            owner, standby = shown['owner'], shown['standby']['host']
            [third] = set(devices) - {owner, standby}
            fault = draw.choice(('kill', 'cut', 'cut of the standby', 'move', 'failover', 'failover', 'standby is away'))
            say('fault:', fault)
            time.sleep(1)
            if fault == 'standby is away':
                stop(standby)
            for device in devices.values():
                device['delay_micros'] = 3000
            with concurrent.futures.ThreadPoolExecutor() as pool:
                changed = os.stat(image := image_of(disk, owner)).st_mtime_ns
                order = pool.submit(command, f'snapshot revert {disk} --name {name}')
                eventually(lambda image=image, changed=changed: os.stat(image).st_mtime_ns != changed, 10)
                time.sleep(draw.uniform(0, 0.5))
                seen = pool.submit(can_read, disk, 0, SECTORS)
                if fault == 'standby is away':
                    order.result()
                if fault == 'kill':
                    stop(owner)
                    start(owner)
                elif fault == 'move':
                    command(f'move start {disk} --to {third} --wait')
                else:
                    devices[victim := standby if fault == 'cut of the standby' else owner].cut_power(agents[victim]['p'], 50)
                    devices[victim].mount()
                    if fault == 'standby is away':
                        start(standby)
                    if fault in ('failover', 'standby is away'):
                        judge(240, eventually(functools.partial(fails_over, owner)), 'no failover during a revert')
                    start(victim)
                code, seen = order.result().code, seen.result()
            for device in devices.values():
                device['delay_micros'] = 0
            found = eventually(lambda: can_read(disk, 0, SECTORS), 60)
            allowed = {0: [album.images[name]], 1: [before]}.get(code, [before, album.images[name]])
            judge(REVERT, seen in (None, before, album.images[name]), f'a half reverted disk was read during the fault `{fault}`')
            if not judge(REVERT, found in allowed, f'after the fault `{fault}` and exit {code}, the disk is {"wrong" if found else "not served"}: {tw("alerts")}'):
                break
            for kept in fires('copy_kept', disk=disk):
                eventually(functools.partial(tw, f'disk discard-copy {disk} --host {kept["host"]} --kept'), 5)
            if not show(disk)['standby']:
                tw(f'standby add {disk} --to {owner} {mode}')
            link = follow(disk)
            link.request('write', 0, mark := draw.randbytes(8 * SECTOR))
            link.request('flush')
            link.close()
            assert eventually(lambda: is_current(disk), 60), show(disk)
            command(f'standby promote {disk}')
            judge((1, REVERT), can_read(disk, 0, SECTORS) == mark + found[len(mark):], 'a write after a revert has not survived a promotion')
        end(disk)


def vm_is_taken_and_reverted(vm):
    "Its guest writes a rising number to one disk and then to the other. Its host is killed during the revert, which lies between two backups."
    disks, is_over = [f'{vm}-root', f'{vm}-data'], threading.Event()
    for disk in disks:
        tw(f'disk create {disk} --size {SIZE} --host ash --vm {vm}')
        tw(f'standby add {disk} --to birch {draw.choice(("", "--sync"))}')

    def count():
        links, number = [follow(disk) for disk in disks], 0
        while not is_over.is_set():
            number += 1
            for link in links:
                link.request('write', number * 8 % SECTORS, struct.pack('<Q', number) * 512)

    def last_number(image):
        return max(struct.unpack_from('<Q', image, at)[0] for at in range(0, len(image), 4096))

    def parts(shown):
        return {it['disk']: read_all(Nbd(it['uri'])) for it in shown['disks']}

    (counter := threading.Thread(target=count)).start()
    taken = [time.sleep(0.2) or parts(tw(f'snapshot create --vm {vm} --name s{number}')) for number in range(8)]
    is_over.set()
    counter.join()
    for images in taken:
        root, data = (last_number(images[disk]) for disk in disks)
        judge(INSTANT, root - data in (0, 1), f'a snapshot of a VM has the writes {root} and {data}')
    base = parts(tw(f'backup begin --vm {vm} --name base'))
    tw(f'backup end --vm {vm} --name base')
    wanted = draw.randrange(6)
    threading.Timer(draw.uniform(0, 0.3), lambda: (stop('ash'), start('ash'))).start()
    judge(REVERT, eventually(lambda: command(f'snapshot revert --vm {vm} --name s{wanted}').code == 0), 'a VM cannot be reverted')
    time.sleep(2)
    for disk in disks:
        judge(REVERT, can_read(disk, 0, SECTORS) == taken[wanted][disk], f'{disk} has not gone back with its VM')
    for export in eventually(lambda: tw(f'backup begin --vm {vm} --name next --since base'))['disks']:
        extents = json.loads(sp.run(['nbdinfo', '--json', '--map=qemu:dirty-bitmap:base', export['uri']], capture_output=True, timeout=20, check=True).stdout)
        restored, image = bytearray(base[export['disk']]), read_all(Nbd(export['uri']))
        for changed in (slice(it['offset'], it['offset'] + it['length']) for it in extents if it['type']):
            restored[changed] = image[changed]
        judge((71, REVERT), restored == taken[wanted][export['disk']], 'an incremental backup after a revert restores other data')
    for disk in disks:
        end(disk)


def fails_over(host):
    return command(f'failover --host {host} --accept-loss 10m').code == 0


def standby_loses_files(disk):
    "Its agent is down meanwhile. It must get its snapshots again, or an alert must say that it lacks them."
    album = Album(busy(disk, 'ash', draw.choice(('birch', 'birch --sync'))))
    album.take_some()
    for loss in draw.sample(('rm -r $COPY', 'rm $COPY/layer.1', 'rm $COPY/snapshots.?', 'truncate -s 8K $COPY/layer.0', 'cp -r $COPY $COPY.new; rm -r $COPY; mv $COPY.new $COPY'), 5):
        album.check('at first')
        copy = Path(image_of(disk, 'birch')).parent
        stop('birch', draw.choice((9, 15)))
        say(loss)
        sp.run(loss, shell=True, check=False, env=os.environ | {'COPY': str(copy)})
        start('birch')
        judge(41, eventually(lambda: is_current(disk), 60), f'the standby is not current after `{loss}`')
        album.check(f'after `{loss}` on the standby', may_be_lost=True)
        if not album.is_everywhere():
            break
    album.end()


def older_files_are_put_back(disk):
    "Some of an owner's files come back from a backup, which was made while its agent ran or was stopped. A snapshot may then give an error, but no other data."
    with frail_host(disk) as (host, device, _):
        for number in range(4):
            album = Album(guest := busy(f'{disk}-{number}', host))
            guest.pick = lambda: range(FIRST, FIRST + 8)
            album.take_some(2)
            copy, older = Path(image_of(album.disk, host)).parent, f'{ROOT}/older-{album.disk}'
            was_stopped, ending = draw.random() < 0.5, draw.choice(('stop', 'kill', 'cut'))
            if was_stopped:
                stop(host, 15)
            drive.sh(f'cp -a {copy} {older}')
            if was_stopped:
                start(host)
            guest.pick = None
            assert guest.goes_on()
            time.sleep(2)
            guest.stop()
            if ending == 'cut':
                device.cut_power(agents[host]['p'])
                device.mount()
            else:
                stop(host, 15 if ending == 'stop' else 9)
            files = draw.choice(('history layer.*', 'history layer.* snapshots.?', 'layer.*', 'history', 'image.raw', '$(ls | grep -v image.raw)', '$(ls | grep -v -e layer -e history)'))
            drive.sh(line := f'cd {older}; cp {draw.choice(("", "-a", "--remove-destination"))} {files} {copy}')
            start(host)
            time.sleep(2)
            for name, image in album.images.items():
                judge((INSTANT, 115), album.read(name, host) in (None, image), f'{name} is wrong after a {ending} and `{line}`; the backup was of a {"closed" if was_stopped else "running"} copy')
            end(album.disk, guest)


def transfer_is_interrupted(disk):
    "A slow move has snapshots of 4 MiB each to send. Either end is paused or killed meanwhile, and snapshots come and go."
    album = Album(guest := busy(disk, 'ash'))
    for _ in range(4):
        album.take()
        with guest.idle():
            for first in range(0, SECTORS, 1024):
                guest.ledger.write(guest.link, range(first, first + 1024))
    guest.pick = lambda: time.sleep(0.05) or range(first := draw.randrange(FIRST, SECTORS - 8), first + 8)
    move = tw(f'move start {disk} --to birch --limit 1500kB --hold')['id']
    for _ in range(4):
        time.sleep(draw.uniform(1.5, 3))
        host, fault = draw.choice(('ash', 'birch')), draw.choice(('pause', 'reset', 'reset', 'kill', 'delete', 'take'))
        say(fault, host)
        if fault == 'pause':
            agents[host]['p'].send_signal(19)
            time.sleep(draw.choice((1, 12)))
            agents[host]['p'].send_signal(18)
        elif fault == 'reset':
            rule = f'ip daddr {rig.IP} tcp dport {7500 + agents["birch"]["n"]} reject with tcp reset'
            drive.sh(f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in {rule}'; sleep 0.5; nft delete table ip cut")
        elif fault == 'kill':
            stop(host)
            start(host)
        elif fault == 'delete' and len(album.images) > 2:
            album.delete(draw.choice(list(album.images)))
        elif fault == 'take' and guest.goes_on():
            album.take()
    if judge(23, eventually(lambda: tw(f'move show {move}')['state'] == 'ready', 60) and command(f'move complete {move}').code == 0, lambda: tw(f'move show {move}')):
        assert eventually(lambda: show(disk)['owner'] == 'birch')
        album.check('after an interrupted transfer')
    album.end()


def rot(album, host):
    "Changes, as a drive would, a block that the guest has left alone since before the snapshots."
    image = image_of(album.disk, host)
    before = os.stat(image)
    with open(image, 'r+b', buffering=0) as file:
        os.pwrite(file.fileno(), b'Z', draw.randrange(SECTORS // 16, SECTORS // 8) * 4096 + 3000)
        os.fsync(file.fileno())
    os.utime(image, ns=(before.st_atime_ns, before.st_mtime_ns))


def half_idle(disk, standby=None):
    guest = busy(disk, 'ash', standby)
    guest.pick = lambda: range(first := draw.randrange(FIRST, SECTORS // 2 - 8), first + 8)
    time.sleep(3)
    return Album(guest)


def standby_rots_under_its_snapshots(disk):
    "The owner is sound, so the snapshots must be whole on the standby once that has been mended and promoted."
    album = half_idle(disk, 'birch')
    album.take_some()
    album.check('at first')
    rot(album, 'birch')
    if draw.random() < 0.5:
        command(f'disk verify {disk} --repair')
    if judge(243, eventually(lambda: command(f'standby promote {disk}').code == 0, 15), 'a standby with one damaged block is not mended and promoted'):
        album.check('after the promotion of a standby that was mended')
    album.end()


def retired_copy_rots_under_its_snapshots(disk):
    album = half_idle(disk)
    album.take_some()
    evacuation = tw('evacuate --host ash --wait')['id']
    album.take()
    rot(album, 'ash')
    judge(32, command(f'evacuation return {evacuation} --wait').code == 0, 'the disk has not come back')
    tw('host uncordon ash')
    album.check('after a return to a copy that was mended')
    album.end()


def host_fills_up(disk):
    "The owner's or the standby's host. No snapshot may go. Only a full owner may refuse an overwrite, and only until they are deleted."
    with frail_host(disk) as (host, device, _):
        owns = draw.random() < 0.6
        album = Album(guest := busy(disk, host) if owns else busy(disk, 'ash', f'{host} --sync'))
        guest.reopen = None
        album.take_some()

        def overwrite():
            "Returns the error that has stopped it, if any."
            try:
                for first in range(0, SECTORS, 256):
                    guest.ledger.write(guest.link, range(first, first + 256))
            except Failed as error:
                return str(error)

        with guest.idle():
            device.fill()
            error = overwrite()
            judge((74, FULL), not error or owns and 'No space' in error, f'an overwrite fails on a full host: {error}')
            guest.ledger.flush(guest.link)
            guest.ledger.check((74, FULL), read_whole(guest.link), 'the disk on a full host')
            time.sleep(2)
            album.check('on a full host')
            judge(FULL, not album.is_reported(), 'a full host has given up a snapshot')
            for name in list(album.images):
                album.delete(name)
            judge((74, FULL), eventually(lambda: not overwrite()), 'an overwrite fails on a full host that has no snapshot')
            os.remove(f'{device.dir}/filler')
        judge(87, eventually(lambda: not album.is_reported()), 'snapshot_lost outlasts its snapshots')
        judge(152, eventually(lambda: not any(it.stat().st_blocks for it in Path(device.dir).glob('copies/*/layer.*')), 10), 'saved blocks outlast their snapshots')
        album.end()


def snapshots_keep_coming_during_a_move(disk):
    album, is_over = Album(busy(disk, 'ash')), threading.Event()

    def keep_taking():
        number = 0
        while not is_over.wait(0.1):
            number += 1
            tw(f'snapshot create {disk} --name m{number}', check=False)
            tw(f'snapshot delete {disk} --name m{number - 3}', check=False)

    album.take_some()
    (taker := threading.Thread(target=keep_taking)).start()
    judge(23, command(f'move start {disk} --to birch --wait', 30).code == 0, 'a move does not end while snapshots are taken')
    is_over.set()
    taker.join()
    for name in album.holders().keys() - album.images.keys():
        tw(f'snapshot delete {disk} --name {name}')
    album.check('after a move among new snapshots')
    album.end()


def limit_caps_snapshots(disk):
    "The disk has 4 MiB, and its three snapshots as much each."
    album = Album(guest := busy(disk, 'ash'))
    guest.stop()
    for _ in range(3):
        album.take()
        follow(disk).request('write', 0, draw.randbytes(SECTORS * SECTOR))
    began, move = now(), command(f'move start {disk} --to birch --limit 2MB --wait').value
    seconds = now() - began
    judge(22, seconds > 0.8 * 12 * MIB / 2e6, f'a move with 12 MiB of random data took {seconds:.1f} s at 2 MB/s')
    judge(25, move['bytes_sent'] >= 12 * MIB, f'a move with 12 MiB of random data has sent {move["bytes_sent"]} bytes')
    album.check('after a slow move')
    end(disk, guest)


def disk_has_a_namesake(disk):
    "Its standby's host is down while the first disk is deleted."
    album = Album(busy(disk, 'ash', 'birch'))
    name = album.take()
    album.check('at first')
    reader = Nbd(uri('ash', album.exports[name]))
    stop('birch')
    end(disk, album.guest)
    tw(f'disk create {disk} --size {SIZE} --host ash')
    start('birch')
    tw(f'standby add {disk} --to birch')
    for host in 'birch', 'ash':
        judge(NAMESAKE, not album.read(name, host), f"{host} serves a deleted disk's snapshot")
    judge(NAMESAKE, not album.holders() and command(f'disk create other --from {disk} --snapshot {name}').code == 1, "a new disk has its namesake's snapshot")
    judge(NAMESAKE, not eventually(lambda: reader.request('read', FIRST, count=1), 0.5), "an old connection reads a deleted disk's snapshot")
    end(disk)


def registry_goes_back(disk):
    "One snapshot is older than the registry's backup, and two are newer. One of those has the name of a deleted one."
    album = Album(busy(disk, 'ash', 'birch --sync'))
    album.take_some(2)
    tw(f'registry backup {ROOT}/registry.json')
    album.take_some(2)
    tw(f'standby promote {disk}')
    controller = next(it for it in rig.procs if 'controller' in it.args and it.poll() is None)
    controller.kill()
    controller.wait()
    shutil.rmtree(f'{ROOT}/ctl')
    if draw.random() < 0.6:
        tw(f'registry restore {ROOT}/registry.json --store {ROOT}/ctl')
    os.remove(f'{ROOT}/registry.json')
    rig.spawn(controller.args, 'ctl')
    judge(82, eventually(lambda: album.holders().keys() == album.images.keys()), lambda: f'the registry has learnt of {tw(f"snapshot list {disk}", check=False)}')
    tw('host cordon elm')
    album.check('after the registry has gone back')
    album.end()


play([snapshots_follow_their_disk, revert_meets_a_fault, vm_is_taken_and_reverted, standby_loses_files, older_files_are_put_back, transfer_is_interrupted, standby_rots_under_its_snapshots, retired_copy_rots_under_its_snapshots, host_fills_up,
      snapshots_keep_coming_during_a_move, limit_caps_snapshots, disk_has_a_namesake, registry_goes_back], keep_logs_and_clean)
