#!/usr/bin/python3 -B
"""A host advertises a name with an IPv6 and an IPv4 address, and a firewall drops IPv6. One time-out covers all of a name's addresses, so the first uses it up every time.
Right: the move completes over IPv4. With `control` the name has only its IPv4 address."""
from rigs.cluster import *

with open(f'{ROOT}/hosts', 'w') as file: file.write('::1 birch-peer\n' * (not IS_CONTROL) + '127.0.0.1 birch-peer\n')
sh('echo "hosts: files" > nsswitch && mount --bind nsswitch /etc/nsswitch.conf && mount --bind hosts /etc/hosts')
sh('nft "add table ip6 f; add chain ip6 f i { type filter hook input priority 0; policy drop; }"')
if not IS_CONTROL and [it[4][0] for it in socket.getaddrinfo('birch-peer', 1, type=socket.SOCK_STREAM)] != ['::1', '127.0.0.1']: cannot('IPv6 does not come first')
agent('ash', size='100M'); agent('birch', '--advertise birch-peer:7502', '100M'); start()
tw('disk create db --host ash --size 16M'); tw('move start db --to birch')
has_moved = until(lambda: show('db')['owner'] == 'birch', 45)
print(run('move list').stdout.strip())
verdict(not has_moved, 'the move of an empty disk has not connected in 45 s, although the IPv4 address of its destination answers', 'the move completes')
