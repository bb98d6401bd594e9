#!/usr/bin/python3 -B
"""The VM web on ash has an ISO that no other host has, as cloud-init leaves one. `evacuate --host ash` is refused, so an unrelated disk cannot leave either.
Right: that disk leaves, and web is listed as blocked. With `control` there is no ISO."""
from rigs.machines_rig import IS_CONTROL, await_, command, must, shell, verdict

must('disk create lone --size 64M --host ash')
if not IS_CONTROL: shell('ash', 'cd /var/lib/libvirt/images; truncate -s 1M seed.iso; virsh attach-disk web $PWD/seed.iso vdy --mode readonly')
await_('the dry run to know of it', lambda: command('evacuate --host ash --dry-run', is_quiet=True).code == int(not IS_CONTROL))
order = command('evacuate --host ash')
if not order.code: await_('the other disk to leave', lambda: must('disk show lone')['owner'] != 'ash')
verdict(order.code, f'nothing may leave ash: {order.errors.strip()}', 'the other disk has left')
