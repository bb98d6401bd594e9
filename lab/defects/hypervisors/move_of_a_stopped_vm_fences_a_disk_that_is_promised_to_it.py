"""Two VMs run on ash. The second disk of `giver` is to go to `taker` at their next boots, so both stored definitions are changed, with `--config`.
`taker` is shut off and then moved, while `giver` still runs on that disk. Nothing fails. `giver` must go on writing both disks.

    control   the disk is not added to the stored definition of `taker`"""
from rigs.machines_rig import *
GIVER, TAKER, DATA = (f'{it}{os.getpid()}' for it in ('giver', 'taker', 'data'))
def vhost(disk, target): return re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{disk}.sock').replace("'vda'", f"'{target}'")
for disk, label in (GIVER, GIVER), (DATA, GIVER), (TAKER, TAKER): formatted_disk(disk, 'ash', label)
giver, taker = boot(GIVER, 'ash', vhost(GIVER, 'vda') + vhost(DATA, 'vdb')), boot(TAKER, 'ash', vhost(TAKER, 'vda'))
shell('ash', f'virsh detach-disk {GIVER} vdb --config')
if not IS_CONTROL:
    shell('ash', f'virsh attach-device {TAKER} {put("data.xml", vhost(DATA, "vdb"))} --config')
    eventually(lambda: must(f'disk show {DATA}')['vm'] == TAKER)
shell('ash', f'virsh destroy {TAKER}'); time.sleep(5); say('the label is', must(f'disk show {DATA}')['vm'])
answer = command(f'vm move {TAKER} --to birch --wait', seconds=120); time.sleep(2); synced = last_synced(giver, 'vdb'); time.sleep(8)
errors = re.findall(r'^.*(?:FAILED|I/O error).*', giver.console(), re.M)
state = (f'`vm move` exits {answer.code}. The other VM has synced {last_synced(giver, "vdb") - synced} files to its disk in 8 s, and says {errors[:2]}. '
         f'That disk is attached to {must(f"disk show {DATA}")["attached"]}')
attempt('ash', f'virsh destroy {GIVER}')
verdict(errors, state, state)
