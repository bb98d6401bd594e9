"""The machine of the archive's service boots with a clock that is a year ahead. The service prunes as it starts, and takes every point for older than
`--keep 30d`. So it deletes all but the newest, although the cluster and the store have the right time (P10, P262). With `control`, the clock is right."""
from rigs.oncall_rig import *

ARCHIVE = f'file://{ROOT}/archive --key {ROOT}/key'
def points(): return [it['at'] for it in tw(f'archive list {ARCHIVE}')]
cluster('ash'); tw('disk create db --size 4M --host ash'); tw(f'archive init {ARCHIVE}')
for letter in b'ABCDE': put('db', bytes([letter]) * MIB); tw(f'archive push {ARCHIVE} db')
kept = points()
clock = [f'LD_PRELOAD={glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]}', 'FAKETIME_DONT_FAKE_MONOTONIC=1', f'FAKETIME=+{0 if CONTROL else 365}d']
spawn(['env', *clock, BIN, 'archive', 'serve', *f'{ARCHIVE} --all --every 6h --keep 30d'.split()], 'service')
assert until(lambda: 'keeping the schedule' in log('service'), 20); time.sleep(5)
gone = [at for at in kept if at not in points()]
verdict(gone, f'{len(gone)} of 5 points that are seconds old are deleted under --keep 30d', 'the points are kept')
