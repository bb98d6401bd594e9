"""A disk's owner dies, and `disk recover` fails because the standby's drive cannot read a block for a moment. Half a minute later the drive fails one more read.
The standby counts the time in between, in which it has read nothing, and gives up its only recovery point. With `control`, the first fault is left out."""
from rigs.bad_sectors import Drive, make_unreadable, spoil
from rigs.mirrors import *
drive = Drive('birch'); start()
for name in 'data', 'root': tw(f'disk create {name} --size 4M --host ash --vm web')
fill('ash', 'data', MIB); tw('vm protect web --to birch'); current('root'); current('data'); time.sleep(2)
image = path_of('data', 'birch'); journal = os.path.join(os.path.dirname(image), 'standby.0')
# The owner dies while the standby has these writes only in its log. They are too many to stay in its memory.
def places(): return [(at // 4096, path) for path in (journal, journal[:-1] + '1') if (at := open(path, 'rb').read().find(data[-65536:][:4096])) >= 0]
for _ in range(20):
    agents['ash']['p'].send_signal(signal.SIGCONT); data = bytes(fill('ash', 'data', MIB)); assert until(places, 5, 0.005)
    agents['ash']['p'].send_signal(signal.SIGSTOP); time.sleep(0.3)
    if is_unfolded := open(image, 'rb').read(MIB)[-65536:] != data[-65536:]: break
kill('ash'); assert is_unfolded, 'the log has been folded'
block, journal = places()[0]; spoil(journal, (block + 1) * 4096)
def recover_during_a_fault():
    make_unreadable(drive, journal, block * 4096)
    for _ in range(2): assert run('disk recover data --as failed')[0] == 1
    drive['unreadable'] = 0
if 'control' not in sys.argv: recover_during_a_fault()
time.sleep(27); recover_during_a_fault()
is_saved = until(lambda: run('disk recover data --as saved')[0] == 0, 10, 1)
verdict(not is_saved or read_all('birch', 'saved')[:MIB] != data, 'two read errors that passed have cost the standby its recovery point', 'the standby has kept its recovery point')
