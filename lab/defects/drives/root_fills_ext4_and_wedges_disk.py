"""The agent runs as an ordinary user, as the package has it, on an ext4 that was made with the default options. A program of root's,
such as a log, fills the file system. What the agent frees from its reserve then goes to root's 5%, so the reserve is of no use.
docs/runbook.md promises that guests of a full host can flush and overwrite, that its agent can be restarted, and that moves from
it complete. journal/space.md admits to this, and says that it was not run. With `control`, the file system keeps nothing for root.
An agent that refuses to start on such a file system passes."""
import os, sys
from rigs.sites import *
store, ash, birch, cedar = Machine('store', 'controller'), *(Machine(name, 'agent') for name in ('ash', 'birch', 'cedar'))
sh(f'set -e; umount {ash.dir}; truncate -s 0 {ash.device}; truncate -s 600M {ash.device}; mkfs.ext4 -q -b 4096 -m {0 if "control" in sys.argv else 5} {ash.device}')
sh(f'set -e; mount -o loop {ash.device} {ash.dir}; chown 65534 {ash.dir}; chmod 755 {ROOT}; install -m 755 {BIN} {ROOT}/tidewater; mkdir {ROOT}/bin; mount -t tmpfs -o size=1G none {ROOT}/bin; mv {ROOT}/tidewater {ROOT}/bin')
usual = ash.command; ash.command = lambda role: ['setpriv', '--reuid=65534', '--regid=65534', '--clear-groups', '--inh-caps=-all', f'{ROOT}/bin/tidewater', *usual(role)[1:]]
for m in machines.values(): m.start()
if until(lambda: ash.running['agent'].poll() is not None, 2) and 'root' in ash.log('agent'): verdict(False, '', 'the agent refuses this file system')
hosts_up(ash, birch, cedar); create(ash, '64M'); protect(birch, '')
guest = birch.connect('follow/db')
def works(request):
    try: return finish(guest, request(), 10)
    except nbd.Error: return False
def write(block): return works(lambda: guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([NEW]) * 4096), block * 4096))
filler = sp.Popen(['dd', 'if=/dev/zero', f'of={ash.dir}/log', 'bs=1M', 'count=600', 'conv=fsync'], stderr=sp.DEVNULL)
block, end = 1, time.time() + 30
while block < 16000 and time.time() < end and (filler.poll() is None or block % 500) and write(block): block += 1
filler.wait(); time.sleep(3)
results = dict(overwrite=write(1), flush=works(guest.aio_flush))
ash.kill(); ash.start(); results['read after a restart'] = until(lambda: birch.read(0, 'follow/db', 1) == OLD, 15)
move = tw('move start db --to cedar')['id']; results['move'] = until(lambda: tw(f'move show {move}')['state'] == 'completed', 25)
state = f'{results}; the reserve has {os.path.getsize(ash.dir + "/agent/reserve") >> 10} KiB; alerts {alerts()}; the move\'s error is {tw(f"move show {move}")["error"]}'
sh(f'umount -l {ROOT}/bin')
verdict(not all(results.values()), state, state)
