"""A VM is protected on cedar. `data` moves to birch, and each disk is then handed to its standby. The new standbys are on two hosts, and cedar's two
owners still have the last common point. `vm recover` refuses, because it looks only at hosts with a standby.

With `shadow`, `root` is promoted and moves away twice, with a new common point in between. `vm recover` then takes the older of its two stale copies
on cedar, and finds no point in common. With `control`, the last move is left out."""
from rigs.points_rig import *
start('ash birch cedar elm'); vm = Vm(2); vm.fill(); tw('vm protect web --to cedar'); current(*vm.disks)
moves = [('data', 'birch'), ('root', 'cedar'), ('data', 'cedar')]
if 'shadow' in sys.argv:
    for host in 'cedar', 'birch', 'ash': vm.move('root', host)
    tw('vm protect web --to cedar'); assert until(lambda: disk('root')['standby']['host'] == 'cedar', 30); current(*vm.disks)
    moves = [('root', 'cedar'), ('root', 'elm')]
for d, host in moves[:-1] if 'control' in sys.argv else moves: vm.move(d, host)
time.sleep(3); recovered = vm.recover()
verdict(isinstance(recovered, str), f'{recovered}; the copies are {vm.layout()}', 'the last common point was recovered')
