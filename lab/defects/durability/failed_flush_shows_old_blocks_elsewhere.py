"""As in failed_flush_shows_a_deleted_disks_data.py, a drive that held a deleted disk fails one flush and drops its cache. The disk has no replica.
Each sector must then read as the guest's old or new data.

    kill     the agent is killed while the flush is under way
    reboot   after that kill, the host reboots before its agent has started again
    clone    the disk shares its blocks with a template, so a write moves flushed data
    thick    the disk is thick
    backup   a backup is open, for which the overwritten blocks are saved. It must fail, or read as the old data.
    xfs, btrfs   the drive's file system, in place of ext4
    control  no flush fails"""
import re

from rigs.core_rig import *

kind = next((word for word in sys.argv if word in ('xfs', 'btrfs')), 'ext4')
ash = Host('ash', drive=True, size='400M', kind=kind, replays=True)
start()
SECRET, NEW = b'SECRET'.ljust(512, b'.'), b'n' * 512
OLD = b'o' * 512 if {'clone', 'backup'} & set(sys.argv) else bytes(512)


def cover(disk, sector, mib):
    guest = ash.connect(disk)
    for at in range(mib):
        guest.pwrite(sector * 2048, at * MIB)
    guest.flush()
    guest.shutdown()


def count_others(data, allowed):
    return sum(bytes(data[at:at + 512]) not in allowed for at in range(0, len(data), 512))


tw('disk create neighbour --size 1M --host ash')
cover('neighbour', NEW, 1)
tw('disk create a --size 200M --host ash')
cover('a', SECRET, 200)
path = image('a', 'ash')
tw('disk delete a --force')
await_('the deletion', lambda: not os.path.exists(path))
time.sleep(2)
sh(f'sync -f {ash.dir}')
first = 'template' if 'clone' in sys.argv else 'b'
tw(f'disk create {first} --size 16M --host ash' + ' --thick' * ('thick' in sys.argv))
if any(OLD):
    cover(first, OLD, 16)
if 'clone' in sys.argv:
    tw('disk create b --from template --host ash')
wrong = 0
for attempt in range(4):
    assert read_disk(ash, 'follow/neighbour')
    guest, neighbour = ash.connect('follow/b', 30), ash.connect('follow/neighbour', 30)
    if 'backup' in sys.argv:
        backup = nbd.NBD()
        backup.connect_uri(re.search(r'nbd://[^"]+', json.dumps(tw(f'backup begin b --name n{attempt}'))).group(0))
    time.sleep(1.5)
    # The first write to a region syncs other files, which would empty the cache.
    flushed = (attempt * 4 + 3) * MIB
    guest.pwrite(NEW * 8, flushed)
    guest.flush()
    assert drive.write(neighbour, 2, 0)
    sh(f'sync -f {ash.dir}')
    ash.drive['keep_percent'] = 0
    guest.pwrite(NEW * 4096, attempt * 4 * MIB)
    assert drive.write(neighbour, 2, 0)
    time.sleep(0.05)
    ash.drive['hung'], ash.drive['failing_flushes'] = int('kill' in sys.argv), int(not IS_CONTROL)
    is_flushed = drive.flush(neighbour, 0.3 if 'kill' in sys.argv else 5)
    if 'kill' in sys.argv:
        ash.p.kill()
        time.sleep(0.2)
        ash.drive['hung'] = 0
        ash.p.wait()
    elif 'backup' in sys.argv:
        try:
            wrong += count_others(read_all(backup)[attempt * 4 * MIB:], [OLD])
        except nbd.Error as error:
            say('the backup fails:', error)
    time.sleep(1)
    ash.units.settle()
    if 'reboot' in sys.argv:
        sh(f'sync -f {ash.dir} || true')  # The flush that failed may have been the journal's own.
    if 'reboot' in sys.argv or sp.run(['touch', f'{ash.dir}/copies/probe'], capture_output=True, check=False).returncode:
        say('the host reboots')
        ash.power_off(100)
        sh('rm -f /dev/shm/tidewater-witness-*')
    if ash.p.poll() is not None:
        ash.boot()
    data = read_disk(ash, 'follow/b')
    assert data, f'the disk is not served: {alerts()}'
    run(f'backup end b --name n{attempt} --abandon')
    wrong += count_others(data, [OLD, NEW]) + count_others(data[flushed:flushed + 4096], [NEW])
    say(f'a flush {"succeeded" if is_flushed else "failed"}, and {wrong} sectors are wrong')
verdict(wrong, f'{wrong} sectors hold what the guest never wrote there', 'each sector holds what the guest wrote there')
