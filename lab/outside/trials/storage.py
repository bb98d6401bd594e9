"""Drives that fail a flush and drop their cache, blocks that are damaged under a busy guest, and chains of backups of which some fail."""
from common import *
from rigs import drive; import glob; from rigs import rig, units
from rigs.hidden_damage import damage_unnoticed
from rigs.rig import ROOT, agents, tw, uri

command = commander(rig.BIN, rig.ENV)
rig.start(names=('ash', 'birch', 'elm')); tw('host cordon elm')
def follow(disk): return Nbd(uri('elm', f'follow/{disk}'))
def show(disk): return tw(f'disk show {disk}')
def is_up(name): return any(host['name'] == name and host['up'] for host in tw('host list'))
def kill(name): agents[name]['p'].kill(); agents[name]['p'].wait()
def restart(name): kill(name); rig.agent(name); time.sleep(0.5); assert eventually(lambda: is_up(name))
def alerts(disk): return {alert['kind'] for alert in tw('alerts') if alert['disk'] == disk}

def busy(disk, host, standby=None):
    "A guest on a disk that has been written all over."
    tw(f'disk create {disk} --size {SIZE} --host {host}'); guest = Guest(disk, follow(disk))
    with guest.idle():
        for first in range(0, SECTORS, 1024): guest.ledger.write(guest.link, range(first, first + 1024))
        guest.ledger.flush(guest.link)
    if standby: tw(f'standby add {disk} --to {standby}'); assert eventually(lambda: show(disk)['standby']['state'] == 'current')
    return guest

def end(disk, *guests):
    for guest in guests: guest.end()
    command(f'disk delete {disk} --force')

def flush_fails(disk):
    "The drive fails a flush of whichever file asks next, and loses what its cache held. Its file system is replayed."
    host = f'frail-{disk}'; device = drive.Drive(host, '256M'); systemd = units.of_agent(host); rig.agent(host); assert eventually(lambda: is_up(host))
    quiet, noisy = busy(disk, host, draw.choice((None, 'ash', 'ash --sync'))), busy(f'{disk}-noisy', host)
    with noisy.idle():
        time.sleep(2); drive.sh(f'sync -f {device.dir}'); quiet.promises, quiet.flush_share, noisy.promises = (3, 4), 0, (3, 4)
        quiet.may_lose = noisy.may_lose = True
        time.sleep(0.3); device['failing_flushes'] = 1
    assert eventually(lambda: device['hits'], 10), 'no flush has failed'
    time.sleep(1); quiet.flush_share = 0.2
    for guest in quiet, noisy:
        if guest.goes_on(10): guest.audit((3, 4)); continue
        guest.end(); tests[4] += 1
        if guest.error != 'a wrong read' and (image := eventually(lambda: read_whole(follow(guest.name)), 5)): guest.ledger.check(1, image, f'{guest.name} after a failed flush', only_flushed=True)
    end(disk, quiet); end(noisy.name, noisy); systemd.replayer.kill(); systemd.replayer.wait(); kill(host); drive.drives.remove(device); device.remove(); os.remove(device.backing)

def standby_is_damaged(disk):
    "The guest keeps rewriting the first sector of the damaged block, which mends nothing. The damage keeps the block's checksum."
    guest, block = busy(disk, 'ash', 'birch --sync'), draw.randrange(4, SECTORS // 8)
    judge(53, command(f'disk verify {disk}').code == 0, 'sound copies of a busy disk differ')
    path = next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == 'birch')
    guest.pick, guest.flush_share = lambda: range(FIRST, FIRST + 8), 0.5; time.sleep(3)
    def image():
        with open(path, 'rb') as file: return file.read()
    def is_folded(): return not guest.ledger.wrong(image()[block * 4096:][:4096], block * 8)
    if not is_folded(): restart('birch'); eventually(lambda: show(disk)['standby']['state'] == 'current')
    if not eventually(is_folded, 15): return end(disk, guest)  # The journal still hides this block of the image.
    damage_unnoticed(path, block * 4096 + 2048); garbage = image()[block * 4096 + 2048:][:2048]
    def is_damaged():
        with contextlib.suppress(Failed): return Nbd(uri('birch', disk)).request('read', block * 8 + 4, count=4) == garbage
    if not is_damaged(): return end(disk, guest)
    judge(54, command(f'disk verify {disk}').code == 1 and eventually(lambda: 'copy_differs' in alerts(disk), 5), 'a damaged block was not found, or raised no alert')
    guest.pick = lambda: range(block * 8, block * 8 + 1)
    for _ in range(10):
        if not judge(54, command(f'disk verify {disk}').code != 0 or not is_damaged(), '`disk verify` exited 0 for a standby that is still damaged'): return end(disk, guest)
    if is_damaged():
        judge(54, command(f'standby promote {disk}').code == 1, 'a damaged standby was promoted')
        guest.pick = lambda: range(FIRST, FIRST + 8); time.sleep(1); command(f'disk verify {disk} --repair')
        kept = [open(file, 'rb').read()[block * 4096 + 2048:][:2048] for file in glob.glob(f'{os.path.dirname(path)}/replaced-*.raw')]
        judge(55, garbage in kept, 'the repair did not keep the version of the standby')
    guest.pick = None
    judge(53, eventually(lambda: command(f'disk verify {disk}').code == 0, 10), 'the copies differ after a repair')
    if command(f'standby promote {disk}').code == 0: guest.audit((1, 16, 54))
    end(disk, guest)

def own_file_is_damaged(disk):
    "Both agents are killed, and one sector of one of their own files is damaged. The disk may then stay down, but must not serve wrong data."
    guest = busy(disk, 'ash', 'birch --sync'); assert eventually(lambda: show(disk)['standby']['can_promote']); time.sleep(draw.uniform(0.2, 1))
    host = draw.choice(('ash', 'birch', 'birch')); directory = os.path.dirname(next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == host))
    with guest.idle():
        last = range(FIRST, FIRST + 8); guest.ledger.write(guest.link, last); guest.ledger.flush(guest.link); kill('ash'); kill('birch'); guest.is_over = True
    guest.end(); newest = guest.ledger.stamp(last[3], guest.ledger.writes)[:64]
    files = {path: open(path, 'rb').read() for path in glob.glob(f'{directory}/*') if not path.endswith('.raw')}
    places = [(path, data.index(newest)) for path, data in files.items() if newest in data and draw.random() < 0.7]
    places = places or [(path, draw.randrange(len(data.rstrip(b'\0')))) for path, data in files.items() if any(data)]
    path, at = draw.choice(places); say('damaging', os.path.basename(path), 'on', host, 'at', at)
    with open(path, 'r+b') as file: file.seek(at - at % SECTOR); file.write(draw.randbytes(min(SECTOR, len(files[path]) - file.tell())))
    rig.agent('birch')
    if host == 'birch': eventually(lambda: not is_up('ash')); command(f'standby promote {disk}', 20)
    rig.agent('ash'); assert eventually(lambda: is_up('ash') and is_up('birch'))
    if image := eventually(lambda: read_whole(follow(disk)), 10): guest.ledger.check((1, 115), image, f'the disk, after damage to {os.path.basename(path)} on {host},', only_flushed=True)
    else: judge(115, alerts(disk), 'the disk is down after damage to a file, and no alert says so')
    end(disk)

def imported_volume_is_reverted(disk):
    volume = f'{ROOT}/{disk}'
    drive.sh(f'mkdir {volume}; truncate -s 32M {volume}.dev; mkfs.ext4 -q -b 4096 {volume}.dev; mount -o loop {volume}.dev {volume}; truncate -s {SIZE} {volume}/image')
    rig.mounts.append(volume); tw(f'disk import {disk} --host ash --path {volume}/image'); guest = Guest(disk, follow(disk)); guest.goes_on()
    drive.sh(f'fsfreeze -f {volume}; cp {volume}.dev {volume}.old; fsfreeze -u {volume}'); time.sleep(2); guest.goes_on(); guest.end()
    agents['ash']['p'].send_signal(draw.choice((9, 15))); agents['ash']['p'].wait()
    assert eventually(lambda: sp.run(['umount', volume], capture_output=True).returncode == 0); drive.sh(f'mount -o loop {volume}.old {volume}'); rig.agent('ash')
    image = eventually(lambda: read_whole(follow(disk)), 30)
    if judge(138, image, lambda: f'the disk is not served after a revert of its file, and the alerts are {alerts(disk)}'): guest.ledger.check((1, 138), image, disk)
    end(disk)

def marked(export, since):
    extents = json.loads(sp.run(['nbdinfo', '--json', f'--map=qemu:dirty-bitmap:{since}', export], capture_output=True, timeout=20, check=True).stdout)
    return {sector for extent in extents if extent['type'] for sector in range(extent['offset'] // SECTOR, (extent['offset'] + extent['length']) // SECTOR)}

def backups_fail(disk):
    "Names are used again. Whatever has become of the attempts in between, a bitmap must cover every change since the last good backup of that name."
    guest, good = busy(disk, 'ash', draw.choice((None, 'birch', 'birch --sync'))), {}
    def take(name, fate):
        since = draw.choice([other for other in good if other != name] or [None])
        begun = command(f'backup begin {disk} --name {name}' + f' --since {since}' * bool(since) + ' --max-space 64K' * (fate == 'outgrown'))
        if begun.code: return
        export = begun.value['disks'][0]
        try: image = read_whole(Nbd(export['uri']))
        except Failed: image = None
        if image and since and fate != 'outgrown':
            marks = marked(export['uri'], since)
            missed = [sector for sector in range(SECTORS) if sector not in marks and image[sector * SECTOR:][:SECTOR] != good[since][sector * SECTOR:][:SECTOR]]
            judge((71, 102), not missed, f'{name} leaves {len(missed)} sectors unmarked that have changed since the last good {since}')
            if export['changed_bytes'] is None: judge(103, len(marks) == SECTORS, f'{name} knows no changes, and does not mark everything')
        if fate == 'crashed': restart('ash'); restart('birch')
        if fate == 'outgrown': time.sleep(1)
        # A backup outlasts a crash, but cannot be read until its agent has opened the copy again.
        again = eventually(lambda: read_whole(Nbd(export['uri'], 2)), 10 if fate == 'crashed' else 0.1); is_lost = not again
        if image and again: judge(70, again == image, f'a backup that was {fate} reads other data')
        ended = command(f'backup end {disk} --name {name}' + ' --abandon' * (fate == 'abandoned'))
        if is_lost and fate != 'abandoned':
            for answer in ended, command(f'backup end {disk} --name {name}'): judge(72, answer.code != 0, f'`backup end` exited 0 for a backup that was {fate}')
        elif fate != 'abandoned' and ended.code == 0: good[name] = image
        guest.goes_on(); time.sleep(0.1)
    take('full', 'good')
    for fate in draw.sample(('outgrown', 'abandoned', 'crashed'), 3): take('full', fate); take('daily', 'good'); take('full', 'good')
    guest.audit((1, 3)); end(disk, guest)

def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'): drive.sh(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS')
    drive.clean(); rig.clean()

play([flush_fails, standby_is_damaged, own_file_is_damaged, imported_volume_is_reverted, backups_fail], keep_logs_and_clean)
