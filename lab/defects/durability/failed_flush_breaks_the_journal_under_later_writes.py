"""Two guests write and flush. The drive fails one of their flushes and drops its cache, which also holds a part of ext4's next commit.

Only the agent hears of that failure, so ext4 carries on with a gap in its journal. An agent that opened its copies anew would go on
using that file system, with no alert. A disk is then moved there, and its guest writes and flushes. At the next power cut ext4 would replay nothing behind
the gap, and that disk would be gone (B1, P1, P79). The story repeats this until a failure has come during a commit.

    control   no flush fails"""
import contextlib
import threading

from rigs.core_rig import *

ash, birch = Host('ash', drive=True, size='340M', replays=True), Host('birch')
start()
tw('disk create steady --size 1M --host ash'); fill(ash.connect('follow/steady'), 1); tw('disk create growing --size 200M --host ash')
def work(disk, offsets):
    with contextlib.suppress(nbd.Error):
        h = ash.connect(f'follow/{disk}')
        while is_working: h.pwrite(os.urandom(4096), next(offsets)); h.flush()
same, fresh, end, lost = iter(int, 1), iter(range(0, 200 * MIB, 8192)), time.time() + (15 if IS_CONTROL else 50), None
for attempt in range(99):
    if lost or time.time() > end: break
    assert read_disk(ash, 'follow/steady'); is_working, ash.drive['keep_percent'], ash.drive['delay_micros'] = True, 0, 500
    guests = [threading.Thread(target=work, args=it) for it in [('steady', same), ('growing', fresh)]]
    for guest in guests: guest.start()
    time.sleep(0.3); ash.drive['failing_flushes'] = int(not IS_CONTROL); time.sleep(0.2); is_working, ash.drive['delay_micros'] = False, 0
    for guest in guests: guest.join()
    ash.units.settle()
    if sp.run(['touch', f'{ash.dir}/copies/probe'], capture_output=True, check=False).returncode:
        say('the file system has heard of the failure, so the host reboots'); ash.power_off(100); ash.boot(); continue
    disk = f'new{attempt}'; time.sleep(1)
    tw(f'disk create {disk} --size 1M --host birch'); tw(f'move start {disk} --to ash --wait'); wanted = fill(ash.connect(f'follow/{disk}'), 1)
    warned = alerts(); ash.power_off(); ash.boot()
    lost = read_disk(ash, f'follow/{disk}', 10) != wanted and disk; say(disk, 'is lost' if lost else 'is whole')
verdict(lost, f'{lost} came after the failed flush, and has lost its flushed writes. The alerts were {lost and warned}, and are {alerts()}', 'every flushed write is there')
