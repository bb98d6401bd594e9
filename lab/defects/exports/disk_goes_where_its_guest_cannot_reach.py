#!/usr/bin/python3 -B
"""A guest on ash uses a disk on birch, which is evacuated to cedar. Large packets between ash and cedar are dropped, or with `firewall` all are.
Right: the disk stays until dogwood can take it, and the guest goes on. With `named` an operator insists on cedar, and `move_stuck` must say why that does not end.
With `source` the guest is on birch itself, and it is birch that gets no large packets from cedar. With `control` none are dropped, and cedar must take the disk."""
from rigs.cluster import *

home = 'birch' if 'source' in sys.argv else 'ash'
enter = network(['ash', 'birch', 'cedar', 'dogwood'])
for number, name in enumerate(enter, 1): agent(name, f'--nbd-socket {ROOT}/{name}.sock', '200M', ip=f'10.9.0.{number}', prefix=enter[name])
start(); tw('disk create db --host birch --size 16M'); tw('host cordon ash'); tw('host cordon dogwood')
guest, data = nbd.NBD(), os.urandom(65536); guest.connect_uri(f'nbd+unix:///follow/db?socket={ROOT}/{home}.sock'); guest.pwrite(data, 0)
if IS_CONTROL: tw('evacuate --host birch --wait'); verdict(guest.pread(65536, 0) != data, 'the guest reads other data')
sizes = '' if 'firewall' in sys.argv else 'meta length gt 1500'
sh(f'nft "add table bridge f; add chain bridge f f {{ type filter hook forward priority 0; }}; add rule bridge f f iifname cedar oifname {home} {sizes} drop"')
order = spawn(f'{BIN} move start db --to cedar --wait' if 'named' in sys.argv else f'{BIN} evacuate --host birch --wait')
if until(lambda: show('db')['owner'] == 'cedar', 10): verdict(True, 'the disk was handed to a host that its guest cannot reach')
said = ''
if 'named' in sys.argv:
    said = until(lambda: ''.join(it['message'] for it in tw('alerts') if it['kind'] == 'move_stuck'), 120)
    if f'guest on {home}' not in said: verdict(True, f'no alert says why the move does not end: {said}')
    sh('nft delete table bridge f')
else: tw('host uncordon dogwood')
has_ended = until(lambda: order.poll() == 0, 60)
verdict(not has_ended or guest.pread(65536, 0) != data, f'the order did not end well: {tw("move list")}', f'the disk is on {show("db")["owner"]}. {said}')
