"""A disk with no other copy has one sector that its drive cannot read. The operator evacuates its host, or with `drive` empties that drive.
With `standby`, the disk is given a standby, which is then promoted.

The disk must leave. Wherever it goes, and after a power cut, that sector must be an error for its guest and for a clone, until the guest overwrites it.
All other data must be intact. With `stale`, an older copy has the sector, and must outlast a move to its host. With `control`, no sector is bad."""
from rigs.damage_rig import *

AT, IS_DRIVE = 5 * MIB, 'drive' in sys.argv
ash, birch, cedar = Host('ash', '--reserve 8M', drive=True, size='300M', more=['ext4'] * IS_DRIVE), Host('birch'), Host('cedar')
start(); first = cedar if 'stale' in sys.argv else ash
creation = f'disk create db --size 8M --host {first.name}'
on_first_drive(first, creation) if first.more else tw(creation)
guest = first.connect('follow/db'); data = fill(guest, 8); guest.shutdown()
if first is cedar: tw('move start db --to ash --wait')
time.sleep(3)
if not IS_CONTROL: ash.drive['unreadable'] = ash.drive.place(image('db', 'ash'), AT)


def expect(is_right, otherwise):
    if not is_right: verdict(True, f'{otherwise}. Copies: {copies("db")}. {run("alerts").said}', '')
def connect():
    "A host that has just booted drops the guests that came before it served."
    guest = H[show('db')['owner']].connect('follow/db', 40)
    try: return guest.pread(512, 0) and guest
    except nbd.Error: return None
def check(when):
    guest = await_('the disk', connect)
    expect(guest.pread(AT, 0) + guest.pread(3 * MIB - 4096, AT + 4096) == data[:AT] + data[AT + 4096:], f'other data is wrong {when}'); guest.shutdown()
    expect(block('db', AT) == (data[AT:AT + 4096] if IS_CONTROL else None), f'the lost block reads as data {when}')
    expect(IS_CONTROL or until(lambda: 'copy_error' in alerts(), 20), f'no alert fires {when}')


if 'standby' in sys.argv:
    do('standby add db --to birch --sync'); expect(until(lambda: in_sync('db'), 70), 'the standby is never seeded')
    expect(do('standby promote db').returncode == 0, 'the standby cannot take the disk')
    await_('the promotion', lambda: show('db')['owner'] == 'birch')
else:
    where = f'--drive {ash.dir}' if IS_DRIVE else '--to birch'
    expect(do(f'evacuate --host ash {where} --wait', 80).returncode == 0, 'the evacuation does not end')
    expect(show('db')['owner'] == ('ash' if IS_DRIVE else 'birch'), 'the disk is on the wrong host')
check('after the disk has left')
host = H[show('db')['owner']]; host.power_off(); host.boot(); check('after a power cut')
expect(do('move start db --to cedar --wait').returncode == 0, 'the disk cannot move on'); check('after another move')
if first is cedar: time.sleep(5); expect('cedar:image.raw' in holders(data[AT:AT + 4096]), 'the only sound copy of the block is gone')
cloned = do('disk create twin --from db --host cedar', 20)
expect((cloned.returncode == 0) == IS_CONTROL, f'a clone exits {cloned.returncode}')
guest = cedar.connect('follow/db'); guest.pwrite(b'n' * 4096, AT); guest.flush(); guest.shutdown()
expect(block('db', AT) == b'n' * 4096, 'an overwrite does not mend the block')
is_over = until(lambda: not [it for it in tw('alerts') if it['kind'] == 'copy_error' and it['host'] == 'cedar'], 20)
verdict(not is_over, 'the alert outlasts the overwrite', 'the disk has left, and the block was an error until it was overwritten')
