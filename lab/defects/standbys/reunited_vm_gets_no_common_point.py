"""A VM is protected on cedar. One disk is handed to its standby, and `vm move` then brings both disks to birch. Their standbys stay on ash and cedar, so the
common point never goes on, although the disks are together again. With `control`, the disk is moved to birch at once."""
from rigs.points_rig import *
start('ash birch cedar', '--replace-standby-after', '5s'); vm = Vm(2); vm.fill(); tw('vm protect web --to cedar'); current(*vm.disks)
vm.move('root', 'birch' if 'control' in sys.argv else 'cedar'); tw('vm move web --to birch --wait'); vm.write()
has_point = until(lambda: vm.recover() == len(vm.writes), 40, 1)
verdict(not has_point, f'there is no new common point after 40 s; the copies are {vm.layout()}', 'the common point goes on')
