"""A move to the disk's standby waits for a comparison of the two.

    abort         The standby fails its audit, and the move is aborted over a slow link. The owner must stop comparing.
    replacement   The standby's replacement is on a host that is down. The move must complete all the same."""
import sys
import time

from rigs.cluster import *

enter = network(['ash', 'birch', 'cedar'])
agents = {name: agent(name, size='400M', ip=f'10.9.0.{number}', prefix=enter[name]) for number, name in enumerate(enter, 1)}
start(); create('db', 'ash', 128); protect('db', 'birch')
if 'abort' in sys.argv:
    with open(image('db', 'standby'), 'r+b', 0) as file: os.pwrite(file.fileno(), os.urandom(512), 127 * MIB); os.fsync(file)
    def sent(): return int(sh('nft list chain bridge f f').stdout.split('bytes')[1].split()[0])
    sh('nft "add table bridge f; add chain bridge f f { type filter hook forward priority 0; }; add rule bridge f f iifname ash oifname birch counter"')
    sh('tc qdisc add dev birch root tbf rate 400kbit burst 16k latency 2s')
    move = tw('move start db --to birch')['id']; await_('the comparison', lambda: sent() > 32 << 10)
    tw(f'move abort {move}'); at_abort = sent()
    def is_quiet(): before = sent(); time.sleep(2); return sent() - before < 16 << 10
    await_('the end of the comparison', is_quiet); more = (sent() - at_abort) >> 10
    verdict(more > 300, f'{more} KiB of hashes were sent after the abort', f'{more} KiB were sent after the abort')
tw('disk set db --vm web'); agents['cedar'].kill(); tw('vm protect web --to cedar --sync')
move = tw('move start db --to birch --give-up 10s')['id']
until(lambda: tw(f'move show {move}')['state'] in ('completed', 'failed'), 40); shown = tw(f'move show {move}')
verdict(shown['state'] != 'completed', f'the move is {shown["state"]}: {shown["waiting"]}', 'the move has completed')
