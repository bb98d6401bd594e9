"""The disk has moved from ash to birch, and ash keeps its stale copy for `disk recover`. Birch is then lost for good. A move back to ash that
is ordered in the next 5 s gives the stale copy up as its seed, although no stream ever starts. The image is untouched and is all that is left
of the disk, but no command recovers it. With `standby`, the order is `standby add`. With `control`, the order comes
after birch is known to be down."""
from rigs.loopback import *
begin('ash', 'birch')
tw('disk create db --size 16M --host ash'); assert writes(connect('ash', 'db'), OLD)
tw('move start db --to birch --wait'); time.sleep(2)
kill('birch'); time.sleep(7 if 'control' in sys.argv else 1)
order = run('standby add db --to ash' if 'standby' in sys.argv else 'move start db --to ash --give-up 5s'); print('the order exits', order.returncode)
time.sleep(12)
images = [open(path, 'rb').read(1)[0] for path in glob.glob(f'{ROOT}/ash/copies/*/image.raw')]
print('copies', copies(), '| the images on ash hold', images)
tries = [run(f'disk recover db --as {name} {source}') for name, source in (('one', ''), ('two', '--from ash'))]
found = [reads(connect('ash', f'follow/{name}')) for name in ('one', 'two')]
verdict(OLD not in found, f'ash had a whole copy, and no command recovers it: {[it.stderr.strip() for it in tries]}', 'it can be recovered')
