"""A Linux guest on vhost-user-blk, under Debian 12's QEMU 7.2, is paused while its disk grows, is migrated, and is resumed.
It should have the new size. It keeps the old one.

    control   it is not migrated"""
from rigs.qemu_rig import *

site = Site('ash', 'birch'); vm = Machine(site)
tw('disk create db --size 64M --host ash --vm web'); vm.start('ash', 'db')
assert vm.run('dd if=/dev/vda of=/dev/null count=1 status=none') == 0
vm.qmp('stop'); tw('disk resize db --size 80M')
if not IS_CONTROL: sh(f'TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM=ash TIDEWATER_TO=birch {EXAMPLE} migrate'); vm.host = 'birch'
vm.qmp('cont'); assert vm.run('dd if=/dev/vda of=/dev/null count=1 iflag=direct status=none') == 0
is_told = until(lambda: vm.run(f'test $(cat /sys/block/vda/size) = {80 * 2048}') == 0, 20)
verdict(not is_told, 'the guest still has the old size after 20 s', 'the guest has the new size')
