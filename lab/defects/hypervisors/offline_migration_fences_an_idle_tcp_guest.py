"""The story of review 775, with the second disk of `giver` on NBD over TCP. That disk is to go to `taker` at their next boots. `giver` is paused, and its
host's agent is restarted. `taker` is then shut off and moved with `virsh migrate --offline`. `giver` must go on writing both disks once it is resumed.

    control   the agent is not restarted"""
import os
import time

from rigs.machines_rig import (
    IS_CONTROL,
    SHARED,
    attempt,
    await_,
    boot,
    eventually,
    formatted_disk,
    last_synced,
    must,
    nbd_disk,
    put,
    shell,
    verdict,
)

GIVER, TAKER, DATA = (f'{it}{os.getpid()}' for it in ('giver', 'taker', 'data'))
for disk, label in (GIVER, GIVER), (DATA, GIVER), (TAKER, TAKER):
    formatted_disk(disk, 'ash', label)
shell('ash', f'tidewater tls issue {SHARED}/ca --role guest --name {DATA} --out /etc/pki/qemu; chown -R libvirt-qemu /etc/pki/qemu')
attachment = must(f'disk attach {DATA} --host ash')
address, port = attachment['nbd_address'].split(':')
ON_TCP = f"""<disk type='network' device='disk'><driver name='qemu' type='raw'/><target dev='vdb' bus='virtio'/>
    <source protocol='nbd' tls='yes' name='{attachment['nbd_export']}'><host name='{address}' port='{port}'/><reconnect delay='600'/></source></disk>"""
giver = boot(GIVER, 'ash', nbd_disk(GIVER, 'ash') + ON_TCP)
boot(TAKER, 'ash', nbd_disk(TAKER, 'ash'))
shell('ash', f'virsh detach-disk {GIVER} vdb --config; virsh attach-device {TAKER} {put("data.xml", ON_TCP)} --config')
await_('the label', lambda: must(f'disk show {DATA}')['vm'] == TAKER)
shell('ash', f'virsh destroy {TAKER}; virsh suspend {GIVER}' + '; systemctl restart tidewater-agent' * (not IS_CONTROL))
time.sleep(25)
has_moved = attempt('ash', f'virsh migrate --offline --persistent --undefinesource {TAKER} qemu+ssh://birch/system')
time.sleep(8)
synced = last_synced(giver, 'vdb')
shell('ash', f'virsh resume {GIVER}')
eventually(lambda: last_synced(giver, 'vdb') > synced + 2, 20)
attached, files = must(f'disk show {DATA}')['attached'], last_synced(giver, 'vdb') - synced
state = f'the move succeeds: {has_moved}. The other VM has since synced {files} files to its disk, which is attached to {attached}'
verdict('ash' not in attached and files <= 2, state, state)
