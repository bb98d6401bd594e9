"""One disk of a VM has a sync standby, and the other an asynchronous one. `vm protect` without --sync is refused, and says to leave out --sync.

In the control both standbys are asynchronous."""
from rigs.damage_rig import *

hosts('ash birch')
for disk, flag in ('root', '' if IS_CONTROL else '--sync'), ('data', ''):
    tw(f'disk create {disk} --size 4M --host ash --vm web'); tw(f'standby add {disk} {flag}')
said = do('vm protect web').said
verdict('Leave out --sync' in said, f'the advice cannot be followed: {said}', 'no such advice')
