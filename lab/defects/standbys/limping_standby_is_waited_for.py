#!/usr/bin/python3 -B
"""A guest flushes after each write, and the drive of its sync standby slows to 6 writes a second. With `lossy`, 5% of the packets to and from the standby are lost instead.
Right: within 30 s guests stop waiting for the standby, which says why, stays out for as long as it limps, and is back within 60 s of its repair.
With `both` the owner's drive is as slow, and with `capped` the guest writes flat out through a link of 2 Mb/s. Right: the standby stays in sync."""
from rigs.slow_drives import *

drives = [agent_on_drive('birch')]
if 'both' in sys.argv: drives.append(agent_on_drive('ash'))
else: agent('ash', '--uplink 2Mbit' if 'capped' in sys.argv else '', size='500M')
start(); create('db', 'ash', 16, 0); protect('db', 'birch'); writer = Writer('db', 200, 1); time.sleep(2); epoch = show('db')['epoch']
def limp(is_limping):
    if 'lossy' in sys.argv:
        rules = ''.join(f'tcp {end} 7501 numgen random mod 100 lt 5 drop; ' for end in ('sport', 'dport') if is_limping)
        sh(f"nft 'flush ruleset; table ip loss {{ chain input {{ type filter hook input priority 0; {rules}}}; }}'")
    elif 'capped' not in sys.argv:
        for drive in drives: drive['delay_micros'] = is_limping * 1000000 // 6
def standby(): time.sleep(0.4); return show('db')['standby']
began = time.monotonic(); limp(True)
is_out = until(lambda: not (it := standby())['can_promote'] and it['state'] == 'behind' and 'slow' in (it['error'] or ''), 30)
(rate, stall), seconds = writer.since(began), time.monotonic() - began
state = f'the guest made {rate:.1f} commits a second for {seconds:.0f} s, and stalled for {stall:.2f} s'
if 'both' in sys.argv or 'capped' in sys.argv: verdict(show('db')['epoch'] != epoch, f'the standby was dropped; {state}', f'the standby was kept; {state}')
if not is_out: verdict(True, f'the standby is still waited for; {state}')
began = time.monotonic()
if until(lambda: standby()['can_promote'], 45): verdict(True, 'the standby was taken back while it still limped')
state += f', and then {writer.since(began)[0]:.0f}'; began = time.monotonic(); limp(False)
is_back = until(lambda: standby()['can_promote'], 60); writer.check()
verdict(not is_back, 'the standby was not taken back', f'{state}; the standby was back {time.monotonic() - began:.0f} s after its repair')
