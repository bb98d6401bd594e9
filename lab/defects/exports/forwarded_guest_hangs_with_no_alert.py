#!/usr/bin/python3 -B
"""A disk has moved, and its guest's requests are forwarded. The hosts use an MTU of 9000, and the switch between them comes back with 1500.
Both hosts stay up, the guest's write hangs, and no alert fires.
Right: within 90 s the write ends, or an alert fires. With `firewall` all packets from the owner are dropped instead, and with `control` none are."""
from rigs.cluster import *

ENV['TIDEWATER_CONTROLLER'], enter = '10.9.0.100:7400', {}
sh('ip link add switch type bridge && ip address add 10.9.0.100/24 dev switch && ip link set switch address 02:00:00:00:00:01 up')
for number, name in enumerate(['ash', 'birch'], 1):
    pid = spawn('unshare -n sleep 600').pid; enter[name] = f'nsenter -n -t {pid}'
    await_('a namespace', lambda pid=pid: os.readlink(f'/proc/{pid}/ns/net') != os.readlink('/proc/self/ns/net'))
    sh(f'ip link add {name} type veth peer name eth0 netns {pid} && ip link set {name} mtu 9000 master switch up && ip link set switch mtu 1500')
    sh(f'{enter[name]} sh -c "ip link set lo up && ip address add 10.9.0.{number}/24 dev eth0 && ip link set eth0 mtu 9000 gso_max_segs 1 up"')
    agent(name, f'--nbd-socket {ROOT}/{name}.sock', '200M', ip=f'10.9.0.{number}', prefix=enter[name])
start(); tw('disk create db --host ash --size 16M')
guest = nbd.NBD(); guest.connect_uri(f'nbd+unix:///follow/db?socket={ROOT}/ash.sock')
tw('move start db --to birch --wait'); guest.pwrite(os.urandom(65536), 0)
def alerts(): return {it['kind'] for it in json.loads(run('alerts --json').stdout)}
before = alerts()
if 'firewall' in sys.argv: sh(f'{enter["ash"]} nft "add table ip f; add chain ip f i {{ type filter hook input priority 0; }}; add rule ip f i ip saddr 10.9.0.2 drop"')
elif not IS_CONTROL: sh('ip link set ash mtu 1500 && ip link set birch mtu 1500')
write = guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(65536))), 0)
def outcome():
    try: guest.poll(500); return 'the write ends' if guest.aio_command_completed(write) else ', '.join(alerts() - before)
    except nbd.Error: return 'the write fails'
noticed = until(outcome, 90)
verdict(not noticed, "a guest's write has hung for 90 s between two hosts that are up, and no alert has fired", noticed)
