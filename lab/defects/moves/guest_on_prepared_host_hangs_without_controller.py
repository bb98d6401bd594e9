"""A guest on a host whose evacuation is only being prepared hangs while the controllers are down.

The rack of ash and alder has a cap of 10 MB/s, which a move off alder fills. An evacuation of ash is being prepared, so all that
ash wants of the cap is a background move, and its grant is 1 byte a second. A guest on ash has a disk on birch, in another rack,
and has not used that disk since it connected. The controller is killed, and the guest then writes 256 KiB.

docs/concepts.md says that VMs keep running while all controllers are down. Give the argument `control` to leave the preparation
out, after which the same writes take about 3 s. Either binary will do.
"""
import os, re, sys, traceback
sys.dont_write_bytecode = True
from rigs.rig import *
def failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED', flush=True); clean(); os._exit(2)
sys.excepthook = failed
MIB, PATIENCE = 1 << 20, 45

controller = spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl')
for n, (name, rack) in enumerate([('ash', 'near'), ('alder', 'near'), ('birch', 'far')]):
    agents[name] = dict(n=n, p=spawn([BIN, 'agent', '--name', name, '--rack', rack, '--data', f'{ROOT}/{name}', '--reserve', '16M',
                                      '--listen', f'{IP}:{7500 + n}', '--nbd', f'{IP}:{7600 + n}'], name))
assert until(lambda: sum(host['up'] for host in tw('host list')) == 3, 30)
for disk, host, size in ('leaving', 'alder', 192), ('prepared', 'ash', 32), ('data', 'birch', 8):
    tw(f'disk create {disk} --size {size}M --host {host}')
    h = conn(host, disk)
    for at in range(size): h.pwrite(os.urandom(MIB), at * MIB)
    h.flush(); h.shutdown()
tw('rack set near --uplink 80Mbit')
tw('host cordon alder')
export = re.search(r'nbd://[^"]*follow/data@[^"]*', json.dumps(tw('disk attach data --host ash'))).group(0)
guest = nbd.NBD(); guest.connect_uri(export)
if 'control' not in sys.argv:
    evacuation = tw('evacuate --host ash --prepare')['id']
    assert until(lambda: [move for move in tw(f'evacuation show {evacuation}')['moves'] if move['to'] == 'birch' and move['state'] != 'queued'], 20)
move = tw('move start leaving --to birch')['id']
time.sleep(4)
assert tw(f'move show {move}')['ended_at'] is None, 'the move that fills the cap has ended too soon'
controller.kill(); controller.wait()

began, written = time.time(), 0
while written < 64 and time.time() < began + PATIENCE:
    data = nbd.Buffer.from_bytearray(bytearray(os.urandom(4096)))
    cookie = guest.aio_pwrite(data, written * 4096)
    while time.time() < began + PATIENCE:
        guest.poll(100)
        if guest.aio_command_completed(cookie): written += 1; break
if written < 64:
    print(f'DEFECT: with the controller down, the guest got {written} of 64 writes of 4 KiB answered in {PATIENCE} s'); sys.exit(1)
print(f'ok: the guest made its writes in {time.time() - began:.1f} s')
