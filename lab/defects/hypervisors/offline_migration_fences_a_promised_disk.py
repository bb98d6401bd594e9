"""The story of review 580, in other cases. `silent` and `unseen` showed the defect. The second disk of `giver` is to go to `taker` at their next boots. `taker` is shut off and moved
with `virsh migrate --offline`, while `giver` still runs on that disk. `giver` must go on writing both disks.

    silent    the libvirt service on their host is down during the move
    unseen    that service is already down when `taker` is shut off
    new       nothing fails, but `taker` has never been started, and the disk gets its label from `disk set`, as the hook advises
    control   neither"""
from rigs.machines_rig import *
GIVER, TAKER, DATA = (f'{it}{os.getpid()}' for it in ('giver', 'taker', 'data'))
def vhost(disk, target): return re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{disk}.sock').replace("'vda'", f"'{target}'")
for disk, label in (GIVER, GIVER), (DATA, GIVER), (TAKER, TAKER): formatted_disk(disk, 'ash', label)
giver = boot(GIVER, 'ash', vhost(GIVER, 'vda') + vhost(DATA, 'vdb'))
if 'new' in sys.argv:
    text = re.sub(r'<disk .*</disk>', vhost(TAKER, 'vda'), TEMPLATE, flags=re.S).replace('>web<', f'>{TAKER}<').replace('vm-web', f'vm-{TAKER}')
    shell('ash', f'virsh define {put(TAKER + ".xml", text)}')
else: boot(TAKER, 'ash', vhost(TAKER, 'vda'))
shell('ash', f'virsh detach-disk {GIVER} vdb --config; virsh attach-device {TAKER} {put("data.xml", vhost(DATA, "vdb"))} --config')
if 'new' in sys.argv: must(f'disk set {DATA} --vm {TAKER}'); time.sleep(3)
else: await_('the label', lambda: must(f'disk show {DATA}')['vm'] == TAKER)
say('the label is', must(f'disk show {DATA}')['vm'])
stop = '' if 'new' in sys.argv else f'virsh destroy {TAKER}; sleep 3; '
if 'silent' in sys.argv: stop += 'systemctl stop tidewater-libvirt; sleep 15; '
if 'unseen' in sys.argv: stop = 'systemctl stop tidewater-libvirt; sleep 15; ' + stop
has_moved = attempt('ash', f'{stop}virsh migrate --offline --persistent --undefinesource {TAKER} qemu+ssh://birch/system')
shell('ash', 'systemctl start tidewater-libvirt'); time.sleep(8); synced = last_synced(giver, 'vdb'); time.sleep(5)
errors = re.findall(r'^.*(?:FAILED|I/O error).*', giver.console(), re.M)
state = (f'the move succeeds: {has_moved}. The other VM has synced {last_synced(giver, "vdb") - synced} files to its disk in 5 s, and says {errors[:2]}. '
         f'That disk is attached to {must(f"disk show {DATA}")["attached"]}')
attempt('ash', f'virsh destroy {GIVER}')
verdict(errors, state, state)
