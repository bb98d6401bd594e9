#!/usr/bin/python3 -B
"""Three hosts use an MTU of 9000, and the switch's port to birch has 1500. Connections open, and data hangs.
Right: `doctor` on ash fails, and names birch alone. With `control` every port has 9000, and the check passes."""
from rigs.cluster import *

ENV['TIDEWATER_CONTROLLER'], enter = '10.9.0.100:7400', {}
sh('ip link add switch type bridge && ip address add 10.9.0.100/24 dev switch && ip link set switch address 02:00:00:00:00:01 up')
for number, name in enumerate(['ash', 'birch', 'cedar'], 1):
    pid = spawn('unshare -n sleep 600').pid; enter[name] = f'nsenter -n -t {pid}'
    await_('a namespace', lambda pid=pid: os.readlink(f'/proc/{pid}/ns/net') != os.readlink('/proc/self/ns/net'))
    sh(f'ip link add {name} type veth peer name eth0 netns {pid} && ip link set {name} mtu 9000 master switch up && ip link set switch mtu 1500')
    sh(f'{enter[name]} sh -c "ip link set lo up && ip address add 10.9.0.{number}/24 dev eth0 && ip link set eth0 mtu 9000 gso_max_segs 1 up"')
    agent(name, size='100M', ip=f'10.9.0.{number}', prefix=enter[name])
start()
if not IS_CONTROL: sh('ip link set birch mtu 1500')
with open(f'{ROOT}/agent.conf', 'w') as file: file.write(f'NAME=ash\nDATA={ROOT}/ash/data\nCONTROLLERS=10.9.0.100:7400\nSECURITY=--insecure\n')
findings = json.loads(sh(f'{enter["ash"]} {BIN} doctor --settings agent.conf --json', False).stdout)
found = next((it for it in findings if it['check'] == 'packets'), {})
is_right = found.get('verdict') == 'ok' if IS_CONTROL else found.get('verdict') == 'failed' and 'birch' in found['detail'] and 'cedar' not in found['detail']
verdict(not is_right, f'doctor says {findings[-2:]}', found.get('detail'))
