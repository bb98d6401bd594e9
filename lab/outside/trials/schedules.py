"""Scheduled snapshots, on the owner or on the standby alone, beside an operator's own, through promotions, moves, crashes and a registry that is lost."""
import shutil
from pathlib import Path

from _counter import *

INSTANT, SURVIVES, CLONE, REVERT, KEPT, OVERDUE = 270, 271, 274, 275, 280, 281


class Album:
    "The number of each snapshot that has been read."

    def __init__(self, vm, disks, keep):
        self.of, self.disks, self.keep, self.numbers = f'--vm {vm}', disks, keep, {}
        self.taken_after, self.last_asked = {}, now()

    def listed(self):
        return {it['name']: {part['disk']: part for part in it['disks']} for it in tw(f'snapshot list {self.of}')}

    def scheduled(self):
        return [name for name in self.listed() if not name.startswith('mine')]

    def gets_another(self):
        known = set(self.listed())
        return eventually(lambda: set(self.scheduled()) - known)

    def read(self, part, host):
        with contextlib.suppress(Failed):
            return [number_of(read_whole(Nbd(uri(host, part['uri'].split('/', 3)[3]), 3)))]

    def check(self, when):
        "This reads the newest, the oldest and a few others."
        asked, listed = now(), eventually(self.listed) or {}
        for name in self.taken_after.keys() - listed.keys():
            judge(KEPT, now() - self.taken_after[name] > self.keep - 2 and not name.startswith('mine'), f'{when}, {name} is gone')
        self.taken_after = {name: self.taken_after.get(name, self.last_asked) for name in listed}
        self.last_asked, names = asked, list(listed)
        for name in {*names[:1], *names[-2:], *draw.sample(names, min(2, len(names)))}:
            self.check_one(name, when)

    def check_one(self, name, when):
        numbers = []

        def read_everywhere(disk):
            part = self.listed().get(name, {}).get(disk)
            return [found[0] for host in part['hosts'] if (found := self.read(part, host))] if part else ['expired']

        for disk in self.disks:
            found = eventually(lambda disk=disk: read_everywhere(disk) or fires('snapshot_lost', disk=disk) and ['lost'], 20)
            if not judge(SURVIVES, found, lambda: f'{when}, {name} cannot be read, and no alert says so: {self.listed().get(name)}') or found[0] in ('expired', 'lost'):
                return say(name, found)
            known = self.numbers.setdefault((name, disk), found[0])
            judge(INSTANT, known is not None and set(found) == {known}, f'{when}, {name} of {disk} reads as the writes {found}, and first as {known}')
            numbers.append(known)
        judge(INSTANT, is_one_instant(numbers), f'{when}, {name} has the writes {numbers}')

    def clone(self):
        disk, listed = draw.choice(self.disks), self.listed()
        for name in [name for name in listed if (name, disk) in self.numbers and listed[name][disk]['hosts']][-1:]:
            made = command(f'disk create {disk}-clone --from {disk} --snapshot {name}')
            if judge(CLONE, made.code == 0 or name not in self.listed(), f'{name} cannot be cloned: {made.errors}') and made.code == 0:
                judge(CLONE, number_of(read_whole(follow(f'{disk}-clone'))) == self.numbers[name, disk], f'the clone of {name} is wrong')
                tw(f'disk delete {disk}-clone --force')


def are_current(disks):
    return all((show(disk)['standby'] or {}).get('state') == 'current' and not show(disk)['moving'] and not show(disk)['standby']['moving_to'] for disk in disks)


def restart_controller(is_lost=False):
    controller = next(it for it in rig.procs if 'controller' in it.args and it.poll() is None)
    controller.kill()
    controller.wait()
    if is_lost:
        shutil.rmtree(f'{ROOT}/ctl')
    rig.spawn(controller.args, 'ctl')


def rot(image, block):
    "As a drive would, this leaves the file's time alone."
    before = os.stat(image)
    with open(image, 'r+b', buffering=0) as file:
        os.pwrite(file.fileno(), b'Z', block * 4096 + 3000)
        os.fsync(file.fileno())
    os.utime(image, ns=(before.st_atime_ns, before.st_mtime_ns))


def schedule_meets_faults(vm, taker):
    with contextlib.ExitStack() as stack:
        devices = dict(stack.enter_context(frail_host(f'{vm}{it}'))[:2] for it in 'abc')
        (first, second, _), disks, mode = devices, [f'{vm}-{n}' for n in range(draw.choice((1, 2)))], draw.choice(('', '--sync'))
        for disk in disks:
            tw(f'disk create {disk} --size {SIZE} --host {first} --vm {vm}')
        tw(f'vm protect {vm} --to {second} {mode}')
        guest, album = Counter(disks), Album(vm, disks, 30)
        assert eventually(lambda: are_current(disks))
        tw(f'snapshot schedule --vm {vm} --every 1s --keep {album.keep}s {taker}')

        def crash(host):
            say('crash of', host)
            if draw.random() < 0.6:
                devices[host].cut_power(agents[host]['p'], draw.choice((0, 50, 90)))
                devices[host].mount()
            else:
                stop(host)
            start(host)

        for number in range(12):
            owner, standby = show(disks[0])['owner'], show(disks[0])['standby']['host']
            [third] = set(devices) - {owner, standby}
            step = draw.choice(('own', 'own', 'crash', 'promote', 'promote', 'move', 'replace', 'away', 'clone', 'controller', 'revert', 'evacuate', 'evacuate', 'rot'))
            say('step:', step)
            fault = threading.Timer(draw.uniform(0.05, 0.6), crash, [draw.choice(list(devices))])
            if step == 'crash' or step in ('own', 'move', 'replace') and draw.random() < 0.4:
                fault.start()
            if step == 'own':
                command(f'snapshot create --vm {vm} --name mine{number}')
            elif step == 'promote':
                for disk in disks:
                    judge(46, eventually(lambda disk=disk: command(f'standby promote {disk}').code == 0), 'a current standby cannot be promoted')
            elif step == 'move':
                eventually(lambda third=third: command(f'vm move {vm} --to {third} --wait').code == 0)
            elif step == 'replace':
                eventually(lambda third=third: command(f'vm protect {vm} --to {third} {mode}').code == 0)
            elif step == 'evacuate':
                evacuation = command(f'evacuate --host {(host := draw.choice((owner, standby)))} --wait').value.get('id')
                album.check('after an evacuation')
                crash(host)
                judge(32, evacuation and command(f'evacuation return {evacuation} --wait').code == 0, 'the evacuation has not been returned')
            elif step == 'rot':
                rot(image_of(disks[0], standby), block_of(guest.number + BLOCKS // 2 + 100))
                command(f'disk verify {disks[0]} --repair')
            elif step == 'away':
                stop(standby)
                assert guest.goes_on(200)
                command(f'snapshot create --vm {vm} --name mine{number}')
                start(standby)
            elif step == 'clone':
                album.clone()
            elif step == 'controller':
                restart_controller()
            elif step == 'revert':
                guest = revert(album, guest, owner)
            if fault.ident:
                fault.join()
            if not judge(78, guest.goes_on() and eventually(lambda: are_current(disks), 60), lambda step=step: f'no recovery after the step {step}: {show(disks[0])}'):
                break
            judge(OVERDUE, album.gets_another(), lambda step=step: f'the schedule has stopped after the step {step}: {show(disks[0])["snapshot_schedule"]}')
            album.check(f'after the step {step}')
        guest.end()
        found = [number_of(read_whole(follow(disk))) for disk in disks]
        judge(1, is_one_instant(found) and found[-1] >= guest.number, f'the disks have the writes {found} of {guest.number}')
        for disk in disks:
            end(disk)


def revert(album, guest, owner):
    "Returns the guest that goes on from the snapshot."
    listed = album.listed()
    for name in [name for name, parts in listed.items() if all((name, disk) in album.numbers and owner in parts[disk]['hosts'] for disk in album.disks)][-1:]:
        guest.end()
        before, wanted = [number_of(read_whole(follow(disk))) for disk in album.disks], [album.numbers[name, disk] for disk in album.disks]
        is_done = eventually(lambda name=name: command(f'snapshot revert {album.of} --name {name}').code == 0, 8)
        images = [eventually(lambda disk=disk: read_whole(follow(disk))) for disk in album.disks]
        assert judge(78, all(images), lambda: f'a disk is not served after its revert: {tw("alerts")}')
        found = [number_of(image) for image in images]
        judge(REVERT, found == (wanted if is_done else before), f'after a revert from {before} to {wanted}, the disks have {found}')
        guest = Counter(album.disks, max(0, found[-1] - 1))
    return guest


def owners_schedule_meets_faults(vm):
    schedule_meets_faults(vm, '')


def standbys_schedule_meets_faults(vm):
    schedule_meets_faults(vm, '--on-standby')


def schedule_cannot_go_on(vm):
    "The copy that takes the snapshots is stopped, or its owner is, for far longer than they are kept."
    taker, victim = draw.choice((('', 'ash'), ('--on-standby', 'ash'), ('--on-standby', 'birch')))
    tw(f'disk create {vm} --size {SIZE} --host ash --vm {vm}')
    tw(f'standby add {vm} --to birch')
    guest, album = Counter([vm]), Album(vm, [vm], 8)
    tw(f'snapshot schedule --vm {vm} --every 1s --keep 8s {taker}')
    assert eventually(lambda: len(album.scheduled()) >= 8)
    stop(victim)
    judge(OVERDUE, eventually(lambda: fires('snapshot_overdue'), 45), lambda: f'45 s after {victim} has stopped, the alerts are {tw("alerts")}')
    before = album.scheduled()
    judge(KEPT, len(before) >= 8, f'only {before} are left')
    start(victim)
    judge(KEPT, album.gets_another() and len(album.scheduled()) >= 8, lambda: f'one new snapshot has displaced the old ones: {album.scheduled()}')
    judge(87, eventually(lambda: not fires('snapshot_overdue')), 'snapshot_overdue outlasts its cause')
    album.check('after a long stop')
    guest.end()
    end(vm)


def owner_pays_nothing(vm):
    tw(f'disk create {vm} --size {SIZE} --host ash --vm {vm}')
    tw(f'standby add {vm} --to birch')
    guest, album = Counter([vm]), Album(vm, [vm], 200)
    tw(f'snapshot schedule --vm {vm} --every 1s --keep 200s --on-standby')
    assert eventually(lambda: len(album.scheduled()) >= 10)
    album.check('on the standby')
    for shown in tw(f'snapshot list {vm}'):
        # A standby that lags by over 5 s takes none.
        earliest = seconds_of(shown['taken_at']) - 5
        due = max((number for number, at in list(guest.flushed_at.items()) if at < earliest), default=0)
        found = album.read(shown['disks'][0], 'birch')
        judge(282, found and (found[0] or 0) >= due, f'{shown} has the write {found}, and not {due}')
    layers = [it.name for it in Path(image_of(vm, 'ash')).parent.glob('layer.*') if it.stat().st_blocks]
    judge(282, not layers, f'the owner has saved blocks in {layers}')
    guest.end()
    end(vm)


def registry_is_lost(vm):
    "The schedule may be forgotten, but not its snapshots."
    tw(f'disk create {vm} --size {SIZE} --host ash --vm {vm}')
    tw(f'standby add {vm} --to birch')
    guest, album = Counter([vm]), Album(vm, [vm], 200)
    tw(f'snapshot schedule --vm {vm} --every 1s --keep 200s {draw.choice(("", "--on-standby"))}')
    assert eventually(lambda: len(album.scheduled()) >= 4)
    album.check('at first')
    before, album.of = set(album.listed()), vm
    restart_controller(is_lost=True)
    judge((82, SURVIVES), eventually(lambda: before <= set(album.listed())), lambda: f'of {before}, the registry has learnt of {tw(f"snapshot list {vm}", check=False)}')
    tw('host cordon elm')
    album.check('after the loss of the registry')
    guest.end()
    end(vm)


play([owners_schedule_meets_faults, standbys_schedule_meets_faults, schedule_cannot_go_on, owner_pays_nothing, registry_is_lost], keep_logs_and_clean)
