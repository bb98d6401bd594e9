"""A standby's drive cannot read one block of its journal for five seconds, while its agent restarts. The standby takes that for a bad sector, and gives up
its recovery point for good. Its owner has died meanwhile, so `disk recover` finds nothing, although the drive has all the data again."""
from rigs.bad_sectors import Drive, make_unreadable, spoil
from rigs.mirrors import *
drive = Drive('birch'); start()
tw('disk create data --size 128M --host ash'); tw('standby add data --to birch --sync'); current('data')
data = fill('ash', 'data', MIB); time.sleep(2); journal = os.path.join(os.path.dirname(path_of('data', 'birch')), 'standby.0')
kill('birch'); kill('ash'); spoil(journal, 65 * 4096); make_unreadable(drive, journal, 64 * 4096)
agent('birch'); time.sleep(5); drive['unreadable'] = 0
is_saved = until(lambda: run('disk recover data --as saved')[0] == 0, 20, 1)
verdict(not is_saved or read_all('birch', 'saved')[:MIB] != data, 'a read error that passed has cost the standby its recovery point', 'the standby has kept its recovery point')
