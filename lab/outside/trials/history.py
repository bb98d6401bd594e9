"""Open backups through crashes of their host, and failovers that accept a loss."""
import glob
from pathlib import Path

from _hosts import *


def backups_outlast_crashes(disk):
    "Up to three backups are open while their copy's host crashes, fills up and fails flushes. They end in any order."
    with frail_host(disk) as (host, device, _):
        on_standby = draw.choice((None, host, f'{host} --sync'))
        guest, images = busy(disk, 'ash' if on_standby else host, on_standby), {}
        guest.may_lose, guest.reopen = True, lambda: follow(disk, 2)
        for number in range(5):
            if len(images) == 3 or images and draw.random() < 0.2:
                images.pop(name := draw.choice(list(images)))
                command(f'backup end {disk} --name {name}')
            if (begun := command(f'backup begin {disk} --name b{number}')).code == 0:
                export = begun.value['disks'][0]['uri']
                images[f'b{number}'] = export, read_whole(Nbd(export))
            time.sleep(draw.uniform(0, 1.5))
            fault = draw.choice(('kill', 'cut', 'cut', 'flush', 'stop', 'full'))
            if fault == 'full':
                device.fill()
            if fault == 'flush':
                device['failing_flushes'] = 1
                time.sleep(0.5)
                device['failing_flushes'] = 0
            if fault in ('cut', 'flush'):
                device.cut_power(agents[host]['p'], draw.choice((0, 50, 90)))
                device.mount()
            else:
                stop(host, 15 if fault == 'stop' else 9)
            start(host)
            if fault == 'full':
                time.sleep(1)
                os.remove(f'{device.dir}/filler')
            judge(78, guest.goes_on(), f'the guest does not go on after the fault {fault}')
            for name, (export, image) in list(images.items()):
                found = eventually(lambda export=export: read_whole(Nbd(export)), 10)
                judge(70, found in (None, image), f'{name} reads other data after the fault {fault}')
                if not found:
                    images.pop(name)
                    judge(72, command(f'backup end {disk} --name {name}').code == 1, '`backup end` exits 0 for a backup that was given up')
        for name in images:
            command(f'backup end {disk} --name {name}')
        judge(152, eventually(lambda: not any(os.stat(it).st_blocks for it in glob.glob(f'{device.dir}/copies/*/layer.*')), 10), 'saved blocks outlast their backups')
        end(disk, guest)


def older_layer_is_put_back(disk):
    guest = busy(disk, 'birch')
    export = tw(f'backup begin {disk} --name nightly')['disks'][0]['uri']
    image, layer = read_whole(Nbd(export)), Path(image_of(disk, 'birch')).with_name('layer.0')
    time.sleep(0.3)
    older = layer.read_bytes()
    time.sleep(3)
    guest.stop()
    stop('birch')
    layer.write_bytes(older)
    start('birch')
    judge((70, 115), eventually(lambda: read_whole(Nbd(export)), 5) in (None, image), 'a backup reads other data after an older layer was put back')
    end(disk, guest)


def loss_is_accepted(disk):
    "The standby is stopped for a while, and its owner then dies. The guest's host has nothing to do with either."
    with frail_host(disk) as (host, device, _):
        guest = busy(disk, host, 'ash')
        before = show(disk)
        with guest.idle():
            guest.ledger.flush(guest.link)
            guest.pick = lambda: range(FIRST, FIRST + 8)
        time.sleep(6)
        stop('ash')
        assert guest.goes_on()
        time.sleep(3)
        device.cut_power(agents[host]['p'])
        guest.stop(at_once=True)
        start('ash')
        judge(241, eventually(lambda: disk in json.dumps(tw('disk list --unserved'))), 'a disk whose owner is dead is not listed as unserved')
        for limit in '', '--accept-loss 2s':
            judge((45, 240), command(f'failover --host {host} {limit}').code == 1 and show(disk)['owner'] == host, f'`failover {limit}` has lost more than was accepted')
        if judge(240, command(f'failover --host {host} --accept-loss 10m').code == 0, 'an accepted loss was refused'):
            image = eventually(lambda: read_whole(follow(disk)))
            guest.ledger.check(240, image[(FIRST + 8) * SECTOR:], 'the disk, apart from its last seconds,', FIRST + 8)
            judge(240, all(show(disk)[it] == before[it] for it in ('id', 'serial', 'limits')), 'the disk is another one')
            judge(241, eventually(lambda: disk not in json.dumps(tw('disk list --unserved'))), 'a served disk is listed as unserved')
        device.mount()
        start(host)
        judge((8, 240), eventually(lambda: fires('copy_kept', disk=disk)), 'the old copy is not kept')
        end(disk, guest)


play([backups_outlast_crashes, older_layer_is_put_back, loss_is_accepted], keep_logs_and_clean)
