"""A name has two addresses. The first accepts connections and says nothing, as a proxy or a paused machine does, and wins every dial.
Right: the second is used (P185). The name is the controller's, or with `peer` that of a move's destination. In the control nothing listens at the first."""
import socket
from pathlib import Path

from rigs.hosts_rig import *

Path(f'{ROOT}/names').write_text('127.0.0.2 twin\n127.0.0.3 twin\n')
sh('echo "hosts: files" > nsswitch && mount --bind nsswitch /etc/nsswitch.conf && mount --bind names /etc/hosts')
sh('nft "add table ip n; add chain ip n o { type nat hook output priority -100; }; add rule ip n o ip daddr 127.0.0.3 dnat to 127.0.0.1"')
is_peer = 'peer' in sys.argv
silent = IS_CONTROL or socket.create_server(('127.0.0.2', 7502 if is_peer else 7400), backlog=4096)
ENV['RESOLV_MULTI'] = 'on'
agent('a'); agent('b', '--advertise twin:7502' * is_peer); start(); create('db', 'a')
if not is_peer: ENV['TIDEWATER_CONTROLLER'] = 'twin:7400'
done = run('move start db --to b --wait', 25)
verdict(done.returncode, f'the move of an empty disk has not completed in 25 s: {done.said}', 'the move has completed')
