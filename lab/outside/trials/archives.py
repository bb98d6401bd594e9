"""Off-site backups of a busy disk, with pushes, prunings and restores that are killed, and objects that are damaged."""
import re
from pathlib import Path

from _hosts import *


def new_archive(disk):
    "Returns its folder, and the arguments that name it."
    (folder := Path(ROOT, f'{disk}.archive')).mkdir()
    tw(f'archive init {(archive := f"file://{folder} --key {folder}.key")}')
    return folder, archive


def begin(line):
    return rig.spawn([rig.BIN, *line.split()], 'archive')


def kill_soon(process):
    time.sleep(draw.uniform(0.02, 0.3))
    process.kill()
    process.wait()


def push(archive, guest):
    "Returns the image that the new point must have."
    with guest.idle():
        image = read_whole(guest.link)
        assert eventually(lambda: command(f'archive push {archive} {guest.name}').code == 0)
    return image


def read_and_delete(disk):
    try:
        return read_whole(follow(disk, 2))
    except Failed:
        return None
    finally:
        command(f'disk delete {disk} --force')


def points_restore(disk):
    guest, (_, archive) = busy(disk, 'ash'), new_archive(disk)
    for number in range(6):
        event = draw.choice(('move', 'kill', 'killed push', 'killed pruning', 'pruning'))
        if event == 'move':
            tw(f'move start {disk} --to {"birch" if show(disk)["owner"] == "ash" else "ash"} --wait')
        elif event == 'kill':
            stop(owner := show(disk)['owner'])
            start(owner)
        elif event == 'killed push':
            kill_soon(begin(f'archive push {archive} {disk}'))
        elif event == 'killed pruning':
            kill_soon(begin(f'archive prune {archive} --keep 1s'))
        pruning = event == 'pruning' and begin(f'archive prune {archive} --keep 1s')
        image = push(archive, guest)
        if pruning:
            pruning.wait()
        command(f'archive restore {archive} {disk} --as {disk}-{number}')
        judge((260, 262) if 'pruning' in event else 260, read_and_delete(f'{disk}-{number}') == image, f'after a {event}, the point is not the disk')
        kill_soon(begin(f'archive restore {archive} {disk} --as {disk}-half{number}'))
        judge(261, read_and_delete(f'{disk}-half{number}') in (None, image), 'a part of a disk is served')
    end(disk, guest)


def damage_is_named(disk):
    guest, (folder, archive) = busy(disk, 'ash'), new_archive(disk)
    image = push(archive, guest)
    for how in 'missing', 'cut', 'changed':
        victim = draw.choice([path for path in (folder / 'data').rglob('*') if path.is_file()])
        data = victim.read_bytes()
        at = draw.randrange(len(data))
        victim.unlink()
        if how != 'missing':
            victim.write_bytes(data[:at] if how == 'cut' else data[:at] + bytes([data[at] ^ 1]) + data[at + 1:])
        verified = command(f'archive verify {archive}')
        judge(260, verified.code == 1 and victim.name in str(verified), f'`archive verify` does not name a {how} object: {verified}')
        restored = command(f'archive restore {archive} {disk} --as {disk}-{how}')
        judge((260, 261), read_and_delete(f'{disk}-{how}') == (image if restored.code == 0 else None), f'a restore with a {how} object gives other data')
        victim.write_bytes(data)
    end(disk, guest)


def stopped_service_is_noticed(disk):
    guest, (_, archive) = busy(disk, 'ash'), new_archive(disk)
    service = begin(f'archive serve {archive} --all --every 5s --keep 1h')
    assert eventually(lambda: disk in str(tw(f'archive list {archive}')))
    service.kill()
    service.wait()
    alerts = eventually(lambda: fires('backup_overdue', disk=disk))
    if judge(263, alerts, 'no alert says that the backups have stopped'):
        tw(re.search('archive unschedule [0-9a-f]+', str(alerts))[0])
        judge(263, eventually(lambda: not fires('backup_overdue', disk=disk)), 'the alert outlasts its schedule')
    end(disk, guest)


play([points_restore, damage_is_named, stopped_service_is_noticed], keep_logs_and_clean)
