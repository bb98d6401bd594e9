"""The owner's drive hangs under a guest, and the operator moves the disk away. Both hosts are up and in contact.

The runbook says that such a move does not give up. It fails after `--give-up`, and blames a lack of contact. With `control` the move has begun before the drive hangs."""
from rigs.damage_rig import *

hosts('ash birch cedar', drives='ash'); make('db'); h = H['ash'].connect('follow/db')
def move(): return tw('move start db --to cedar --give-up 25s --limit 1MB')['id']
if IS_CONTROL: job = move(); time.sleep(2)
H['ash'].drive['hung'] = 1; h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'x' * 4096)), 0, flags=nbd.CMD_FLAG_FUA); time.sleep(1)
if not IS_CONTROL: job = move()
until(lambda: tw(f'move show {job}')['state'] == 'failed', 45, 0.5); shown = tw(f'move show {job}'); say(alerts()); H['ash'].drive['hung'] = 0
verdict(shown['state'] == 'failed', f'the move has failed: {shown["error"]}', 'the move waits')
