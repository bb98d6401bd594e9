#!/usr/bin/python3 -B
"""Three things that `top` must get right. With `full`, an evacuation's only destination fills up, so its queued moves do not wait for their turn.
With `frozen`, a guest hangs on a frozen owner, and `top --host` of that owner lists its disk. With `moved`, a guest makes its last request just before its disk
leaves its host, so it has waited for no path. With `control` the destination has room, the owner runs, and the disk stays."""
import threading

from rigs.cluster import *

agent('ash', '--uplink 1MB' * ('full' in sys.argv), '900M'); birch = agent('birch', size='500M'); start()
if 'full' in sys.argv:
    for disk in 'abcd': create(disk, 'ash', 48)
    tw('evacuate --host ash')
    def queued(why): return [job for job in tw('top')['moves'] if job['state'] == 'queued' and any(word in (job['waiting'] or '') for word in why)]
    await_('a queue', lambda: queued(['link']))
    if not IS_CONTROL: sh('dd if=/dev/zero of=birch/filler bs=1M', False)
    job = await_('its reason', lambda: queued(['link'] if IS_CONTROL else ['room', 'space']))[0]
    verdict(bool(job.get('limited_by')) != IS_CONTROL, f'{job["waiting"]}, but it is limited by {job.get("limited_by")}', job['waiting'])

create('db', 'birch' if 'frozen' in sys.argv else 'ash', 1)
guest = nbd.NBD(); guest.connect_uri('nbd://127.0.0.1:7601/follow/db'); enough = threading.Event()
def write():
    while not enough.wait(0.02): guest.pwrite(os.urandom(4096), 0)
writer = threading.Thread(target=write, daemon=True); writer.start()
await_('figures', lambda: (top := tw('top'))['disks'] and not top['unheard_hosts'])
if 'frozen' in sys.argv:
    if not IS_CONTROL: birch.send_signal(signal.SIGSTOP); await_('the hang', lambda: any('owner' in it['causes'] for it in tw('top')['disks']))
    is_listed = until(lambda: tw('top --host birch')['disks'], 3); threading.excepthook = lambda _: None
    verdict(not is_listed, "the owner's top lists no disk, although a guest hangs on it", 'the disk is listed')

enough.set(); writer.join()
if not IS_CONTROL: tw('move start db --to birch --wait')
blamed = until(lambda: [it['causes'] for it in tw('top')['disks'] if 'path' in it['causes']], 4)
verdict(blamed, f'requests that never left their host have waited for {blamed}', 'no path is blamed')
