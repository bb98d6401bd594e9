"""A scrub that meets a bad sector on the owner raises no alert, and never gets past it. Each try ends the stream instead, which takes a
sync standby out of sync. `disk verify` blames the standby's host, which is sound and has the only readable copy of that block.

The standby's last block is damaged as well, to show that no scrub reaches it. The scrub interval is one second."""
from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
drive = Drive('ash')
spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl', '--scrub-interval', '1s'], 'ctl'); agent('ash'); agent('birch')
assert until(lambda: json.dumps(tw('host list')).count('"up": true') == 2, 20)
tw('disk create db --size 16M --host ash'); fill('ash', 'db', 16 * MIB); tw('standby add db --to birch --sync'); current('db')
epoch = tw('disk show db')['epoch']
make_unreadable(drive, path_of('db', 'ash'), 2 * MIB); time.sleep(2); damage_unnoticed(path_of('db', 'birch'), 16 * MIB - 4096)
seen, end = set(), time.time() + 40
while time.time() < end: seen.update(alerts()); time.sleep(0.3)
print('alerts in 40 s:', sorted(seen), '; alerts now:', alerts(), '; epochs lost to a dropped standby:', tw('disk show db')['epoch'] - epoch, '; scrubs postponed:', log('ctl').count('a scrub is postponed'))
current('db'); print('disk verify:', run('disk verify db')[::2])
verdict(not seen - {'standby_error', 'standby_lag'}, "scrubs have met a bad sector on the owner again and again, and no alert names it or the standby's damage", 'an alert names the damage')
