"""A disk has a held move to its standby's host, which then dies. `--replace-standby-after` is 5 s, and cedar has room. Within 45 s the disk
must be getting a new standby, or `standby_lost` must say why not. As a control, another disk has a standby there and no move."""
from rigs.hosts import *
ctl = Host('ctl', 'controller'); ctl.controller_options = ['--replace-standby-after', '5s']
ash, birch, cedar = Host('ash'), Host('birch'), Host('cedar')
start_all()
for disk in 'db', 'control': tw(f'disk create {disk} --size 8M --host ash'); tw(f'standby add {disk} --to birch --sync'); assert until(lambda: is_current(disk))
tw('move start db --to birch --hold'); time.sleep(1); birch.kill()
def is_mended(disk): standby = show(disk)['standby']; return standby['host'] != 'birch' or standby['moving_to']
has_acted = until(lambda: is_mended('db') or 'standby_lost' in alerts(), 45)
assert has_acted or is_mended('control'), 'the control got no new standby either'
verdict(not has_acted, '45 s after its standby died, the disk has no replacement, and no alert says why', 'the standby is being replaced, or an alert says why not')
