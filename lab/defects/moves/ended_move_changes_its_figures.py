"""A sync standby is promoted under a busy guest, and the registry is backed up at once. The finished move is shown, and the registry is then
restored from that backup. A restored registry may forget a move, but the figures of a finished move never change. Up to ten moves are tried.
With the argument `snapshot`, the files of the store are copied instead, while its controller is paused."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); create(ash); protect(birch)
def write():
    guest = ash.connect('follow/db')
    while not has_ended and put(guest, os.urandom(4096), 4096, 30): time.sleep(0.002)
has_ended = False; writer = background(write)
def figures(move): return {key: move[key] for key in ('state', 'passes', 'bytes_sent', 'pause_ms')}
def back_up():
    if 'snapshot' not in sys.argv: return tw(f'registry backup {ROOT}/registry.json')
    pid = ctl.running['controller'].pid
    sh(f'kill -STOP {pid}; cp -a {ctl.dir}/store {ROOT}/snapshot; kill -CONT {pid}')
put_back = f'mv {ROOT}/snapshot {ctl.dir}/store' if 'snapshot' in sys.argv else f'{BIN} registry restore {ROOT}/registry.json --store {ctl.dir}/store'
for attempt in range(10):
    assert until(is_current); time.sleep(0.5)
    tw('standby promote db'); back_up(); time.sleep(1)
    move = tw('move list')[-1]; before = figures(move)
    ctl.kill(); sh(f'rm -r {ctl.dir}/store; {put_back}'); ctl.start()
    assert until(lambda: show()['serving'] and not tw('status')['unsettled_disks'])
    result = run(f'move show {move["id"]}'); after = before if result.returncode else figures(json.loads(result.stdout))
    if after != before: break
has_ended = True; writer.join()
verdict(after != before, f'a finished move was shown as {before}, and after a restore as {after}', 'no finished move changed')
