"""A standby's drive refuses writes to a run of sectors under its log. Each new stream makes a new log, which gets the same blocks, so the standby stops for good."""
from rigs.bad_sectors import Drive
from rigs.mirrors import *

drive = Drive('birch'); start()
tw('disk create data --size 64M --host ash'); tw('standby add data --to birch'); current('data')
guest, path = conn('ash', 'data'), os.path.join(os.path.dirname(path_of('data', 'birch')), 'standby.0')
def write(): guest.pwrite(os.urandom(4096), 0); guest.flush(); return True
assert until(lambda: write() and os.path.exists(path) and os.path.getsize(path) > 128 * 1024, 20, 0.2); first = drive.place(path, 128 * 1024)
drive['bad_start'], drive['bad_end'] = first, first + 64 * 1024
assert until(lambda: write() and drive['hits'], 20, 0.2), 'no write was refused'
is_sound = until(lambda: all(write() and run('disk verify data')[0] == 0 for _ in range(12)), 30, 0.5)
print(drive['hits'], 'writes were refused')
verdict(not is_sound, f'bad sectors under its log stop the standby for good: {standby("data").get("error")}', 'the standby goes on')
