"""`disk verify` reports a difference between copies that have none, and the move can then not complete. Nobody touches an image.

A held move has a rate limit, and its guest writes at random, a little below that limit. The destination's agent is restarted, and
the guest rewrites its disk meanwhile, so that the move has blocks to copy while it mirrors writes. An operator verifies the disk during
that time, and all this is repeated. It is a race of a few microseconds, so preempt.c deschedules the sender's thread now and then, as a
busy host would. That needs a C compiler and x86-64. Use the release binary. A run that exits 0 proves little.
With widen_verify_race.patch, which only adds a sleep at the place of the race, it fails within a few verifications."""
from rigs.mirrors import *
import urllib.request
SIZE = 4 * MIB
sp.run(['cc', '-O2', '-shared', '-fPIC', '-o', f'{ROOT}/preempt.so', os.path.join(os.path.dirname(os.path.abspath(__file__)), 'preempt.c')], check=True)
start('--compression', 'off'); kill('ash')
ENV['LD_PRELOAD'] = f'{ROOT}/preempt.so'; agent('ash', '--compression', 'off'); del ENV['LD_PRELOAD']; time.sleep(2)
tw('disk create db --size 4M --host ash'); fill('ash', 'db', SIZE)
move = tw('move start db --to birch --limit 2MB --hold')['id']
is_ready = lambda: tw(f'move show {move}')['state'] == 'ready'
assert until(is_ready)
def verify():
    "The call that `disk verify` makes."
    try: return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{IP}:7400/v1/disks/db/verify', b'', 20))
    except OSError: time.sleep(0.05)
writer = guest('ash', 'db', '--rw=randwrite --bs=4k --rate_iops=400 --fsync=1 --size=4M', 115)
verifications, end = 0, time.time() + 100
while time.time() < end:
    stop('birch'); fill('ash', 'db', SIZE); agent('birch')
    while time.time() < end:
        result = verify(); verifications += bool(result)
        if result and not result['equal']:
            writer.kill(); print(f'verification {verifications}:', result['compared'])
            assert until(is_ready); time.sleep(1); print('alerts:', alerts(), '; move complete:', run(f'move complete {move}')[::2])
            images = [open(path_of('db', host), 'rb').read() for host in ('ash', 'birch')]
            print('blocks that differ once the guest has stopped:', len(wrong_blocks(*images)))
            verdict(True, 'disk verify found a difference although nothing has damaged either copy', '')
        if result and result['compared'][0]['bytes_compared'] > SIZE * 0.7: break
assert writer.poll() is None and verifications > 20, f'the guest has ended, or there were only {verifications} verifications'
verdict(False, '', f'{verifications} verifications found no difference')
