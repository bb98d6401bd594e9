"""A VM is protected on cedar. One disk is handed to its standby, and `vm move` brings both disks to birch, so cedar keeps the last common point. The controller
then begins to bring the standbys together, and birch dies while the replacement is being seeded. `vm recover` refuses, although cedar still has that point.
It shows in about half of the runs. With `control`, the standbys are never brought together."""
from rigs.points_rig import *
start('ash birch cedar', '--replace-standby-after', 'never' if 'control' in sys.argv else '10s'); vm = Vm(8); vm.fill(); tw('vm protect web --to cedar'); current(*vm.disks)
vm.move('root', 'cedar'); tw('vm move web --to birch --wait'); vm.write(); tw('rack set rbirch --uplink 200KB')
before = vm.recover(); assert isinstance(before, int), before
assert until(lambda: any(disk(d)['standby']['moving_to'] for d in vm.disks), 20) or 'control' in sys.argv
time.sleep(2); kill_host('birch'); await_down('birch'); time.sleep(3); after = vm.recover(); print(before, after, vm.layout())
if isinstance(after, str): time.sleep(10); after = vm.recover()
verdict(isinstance(after, str) or after < before, f'the last common point was recoverable before the reunion began, and now: {after}', 'the last common point was recovered')
