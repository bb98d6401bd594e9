"""Stopped drives, damaged blocks, bad sectors and older images under busy guests, and what a second writer or a stranger is refused."""
import glob
import shutil
import urllib.error
import urllib.request
from pathlib import Path

from _hosts import *


def has_shut_itself_down(device, kernel_log):
    "An XFS does that if it hears of the failed flush, and the replayer then only mounts it again. This closes the log."
    # A shutdown that a program asks for is logged as a "Log I/O Error" too, but after a line that says so.
    time.sleep(1)
    lines = []
    with contextlib.suppress(BlockingIOError):
        while True:
            lines.append(os.read(kernel_log, 8192).decode())
    os.close(kernel_log)
    own = [it.lower() for it in lines if f'XFS ({os.path.basename(device.loop)})' in it]
    say('the kernel has logged', own)
    return 'log i/o error' in next((it for it in own if 'log i/o error' in it or 'user initiated shutdown' in it), '')


def drive_stays_stopped(disk, kind='ext4'):
    "The replayer runs, but an operator keeps a file on the drive."
    with frail_host(disk, has_replayer=True, kind=kind) as (host, device, systemd):
        guest, notes = busy(disk, host), Path(device.dir, 'notes.txt')
        guest.may_lose, guest.flush_share = True, 0.5
        drive.sh(f'echo mine > {notes}; sync -f {notes}')
        kernel_log = os.open('/dev/kmsg', os.O_RDONLY | os.O_NONBLOCK)
        os.lseek(kernel_log, 0, os.SEEK_END)
        fail_a_flush(device)
        if has_shut_itself_down(device, kernel_log):
            judge(208, eventually(systemd.replays) and notes.read_text() == 'mine\n', 'an XFS that had shut itself down has not been replayed')
            guest.stop(at_once=True)
            guest.ledger.check((1, 208), eventually(lambda: read_whole(follow(disk))), f'{disk} after a replay', only_flushed=True)
            return end(disk, guest)
        if not judge(208, eventually(lambda: fires('drive_unavailable', host=host)), 'a failed flush has raised no alert'):
            return end(disk, guest)
        is_journal_broken = 'Input/output' in sp.run(['cat', notes], capture_output=True, text=True, check=False).stderr
        flushes = guest.flushes
        for signal in draw.sample((9, 15), 2):
            stop(host, signal)
            start(host)
            judge(208, not eventually(lambda: can_write(follow(disk, 2), 2), 3) and guest.flushes == flushes, 'a stopped drive has confirmed something')
        judge_if(not is_journal_broken, 209, not systemd.replays() and eventually(lambda: notes.read_text() == 'mine\n', 1), 'a file system with another file was shut down')
        guest.stop(at_once=True)
        device.cut_power(agents[host]['p'])
        device.mount()
        start(host)
        image = eventually(lambda: read_whole(follow(disk)))
        if judge(208, image, 'the drive stays stopped after a reset'):
            guest.ledger.check(1, image, f'{disk} after a reset', only_flushed=True)
        end(disk, guest)


def xfs_stays_stopped(disk):
    drive_stays_stopped(disk, 'xfs')


def sector_goes_bad(disk):
    with frail_host(disk) as (host, device, _):
        guest = busy(disk, host)
        sector = keep_to_one_block(guest) * 8 + draw.randrange(1, 7)
        device['unreadable'] = device.place(image_of(disk, host), sector * SECTOR)
        assert not can_read(disk, sector), 'the sector is not bad'
        with guest.idle():
            try:
                guest.ledger.write(guest.link, range(sector - 1, sector))
            except Failed as error:
                judge(215, False, f'a write beside a bad sector fails: {error}')
        for other in sector - 1, sector + 1:
            if judge(215, data := can_read(disk, other), 'the neighbour of a bad sector cannot be read'):
                guest.ledger.check((5, 215), data, disk, other)
        judge(208, guest.goes_on() and not fires('drive_unavailable', host=host), 'a bad sector has stopped its drive')
        device['unreadable'] = 0
        device.fill()
        judge(208, guest.goes_on() and not fires('drive_unavailable', host=host), 'a full drive has stopped')
        end(disk, guest)


def own_file_meets_bad_sectors(disk):
    "The first block of one of the copy's files refuses all writes, and a sector of its image cannot be read. The file system's own blocks are sound."
    with frail_host(disk) as (host, device, _):
        guest, image = busy(disk, host, 'ash --sync'), Path(image_of(disk, host))
        guest.may_lose, guest.reopen = True, lambda: follow(disk, 2)
        for name in draw.sample(('state', 'log', 'sums.log'), 2):
            first = device.place(image.with_name(name), 0)
            device['unreadable'], device['bad_start'], device['bad_end'] = device.place(image, 4096), first, first + 4096
            command(f'disk resize {disk} --size {show(disk)["size_bytes"] + 4096}')
            time.sleep(3)
            device['bad_end'] = device['unreadable'] = 0
            if not judge(208, not fires('drive_unavailable', host=host), f'a bad sector under `{name}` has stopped its drive'):
                break
            if judge(78, guest.goes_on(60), lambda: f'the guest does not go on once the sectors are sound: {tw("alerts")}'):
                guest.audit(1)
        end(disk, guest)


def lone_disk_is_damaged(disk):
    guest = busy(disk, 'ash')
    block, image = keep_to_one_block(guest), image_of(disk, 'ash')
    judge(211, command(f'disk verify {disk}').code == 0, 'a sound disk fails its check')
    with open(image, 'r+b') as file:
        file.seek(block * 4096 + draw.randrange(4096 - 8))
        file.write(draw.randbytes(8))
    judge(211, command(f'disk verify {disk}').code == 1, 'a damaged block was not found')
    guest.end()
    data = f'{ROOT}/ash'
    for change in draw.sample((':', f'chmod g+r {image}', f'chown -R 0:1 {data}/copies', f'cp -a {data} {data}.new; rm -r {data}; mv {data}.new {data}'), 3):
        stop('ash', 15 if change.startswith('cp') else draw.choice((9, 15)))
        drive.sh(change)
        start('ash')
        assert eventually(lambda: can_read(disk, FIRST)), f'the disk is not served after `{change}`'
        judge(210, not can_read(disk, block * 8, 8), f'known damage is served after a restart and `{change}`')
    end(disk)


def older_image_is_put_back(disk):
    guest = busy(disk, 'birch')
    image = image_of(disk, 'birch')
    shutil.copy(image, f'{ROOT}/older')
    time.sleep(draw.uniform(0.3, 4))
    assert guest.goes_on()
    stop('birch')
    guest.stop(at_once=True)
    drive.sh(copying := draw.choice((f'cp {ROOT}/older {image}', f'dd if={ROOT}/older of={image} bs=1M', f'dd if={ROOT}/older of={image} bs=1M conv=notrunc')))
    start('birch')
    if link := eventually(lambda: (it := follow(disk, 2)) and it.request('read', 0, count=8, seconds=2) and it, 5):
        for first in range(FIRST, SECTORS, 8):
            with contextlib.suppress(Failed):
                if not guest.ledger.check((1, 212), link.request('read', first, count=8), f'{disk} after `{copying}`', first, only_flushed=True):
                    break
    judge(212, eventually(lambda: any(alert['disk'] == disk for alert in tw('alerts'))), f'no alert follows `{copying}`')
    end(disk, guest)


def backups_file_is_damaged(disk):
    guest, folder = busy(disk, 'ash'), f'{ROOT}/{disk}.backups'
    environment = rig.ENV | {'PATH': f'{ROOT}/bin:{os.environ["PATH"]}'}
    drive.sh(f'mkdir -p {ROOT}/bin; ln -sf {rig.BIN} {ROOT}/bin/tidewater')

    def example(line):
        return sp.run(['examples/qcow2-backup', *line.split()], env=environment, capture_output=True, timeout=90, check=False).returncode

    def restore():
        Path(f'{folder}.raw').unlink(missing_ok=True)
        return example(f'restore {folder} latest {disk} {folder}.raw')

    for _ in range(3):
        assert guest.goes_on() and example(f'take {folder} {disk}') == 0
    assert restore() == 0
    path = draw.choice([it for it in glob.glob(f'{folder}/*/*.qcow2') if '/latest/' not in it])
    with open(path, 'r+b') as file:
        file.seek(at := draw.randrange(os.path.getsize(path)))
        flipped = bytes([file.read(1)[0] ^ 1])
        file.seek(at)
        file.write(flipped)
    judge(217, restore() != 0, 'a chain with a damaged file was restored')
    guest.end()
    if judge(217, example(f'take {folder} {disk}') == 0 and restore() == 0, 'the next backup builds on the damaged chain'):
        guest.ledger.check((70, 217), Path(f'{folder}.raw').read_bytes(), 'the next backup')
    end(disk)


def second_writer_comes(disk):
    tw(f'disk create {disk} --size {SIZE} --host ash')
    addresses, hosts = ('10.9.0.1', '10.9.0.2'), [draw.choice(('ash', 'birch', 'elm')) for _ in range(2)]
    first, second = (Nbd(f'follow/{disk}', connection=socket.create_connection((rig.IP, 7600 + agents[host]['n']), source_address=(address, 0)))
                     for address, host in zip(addresses, hosts, strict=True))
    guest = Guest(disk, first)
    assert guest.goes_on()
    judge(56, not can_write(second), 'a second writer was let in')
    alerts = eventually(lambda: fires('second_writer', disk=disk), 10)
    judge(219, alerts and all(it in json.dumps(alerts) for it in addresses), lambda: f'the alerts are {tw("alerts")}')
    guest.audit((1, 3))
    end(disk, guest)


def stranger_opens_the_dashboard(disk):
    tw(f'disk create {disk}-secret --size {SIZE} --host ash')
    with socket.create_server(('127.0.0.1', 0)) as spare:
        port = spare.getsockname()[1]
    server = rig.spawn([rig.BIN, 'dashboard', '--port', str(port)], disk)
    url = eventually(lambda: next((word for word in (Path(f'{ROOT}/{disk}.out').read_text() + rig.log(disk)).split() if word.startswith('http://')), None))
    assert url, 'the dashboard has printed no URL'
    paths = [it for it in json.loads(Path('docs/openapi.json').read_text())['paths'] if '{' not in it]
    for path in ['/', '/metrics', '/v1/../v1/disks', '/?key=', '/v1/disks?key=0', *paths]:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://127.0.0.1:{port}{path}', timeout=10) as answer:
                body = answer.read()
        except urllib.error.HTTPError as refusal:
            body = refusal.read()
        judge(223, b'secret"' not in body and b'birch' not in body, f'{path} shows the cluster without the key')
    server.kill()
    end(f'{disk}-secret')


play([drive_stays_stopped, xfs_stays_stopped, sector_goes_bad, own_file_meets_bad_sectors, lone_disk_is_damaged, older_image_is_put_back, backups_file_is_damaged, second_writer_comes,
      stranger_opens_the_dashboard], keep_logs_and_clean)
