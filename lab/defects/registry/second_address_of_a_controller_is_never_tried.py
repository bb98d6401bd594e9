#!/usr/bin/python3 -B
"""The controller's name has two IPv4 addresses, and a firewall drops what is sent to the first. An agent's request is given up before its second address is tried.
Right: the agent reports, and commands work. With `control` nothing is dropped."""
from rigs.cluster import *

with open(f'{ROOT}/hosts', 'w') as file: file.write('127.0.0.2 leader\n127.0.0.3 leader\n')
sh('echo "hosts: files" > nsswitch && mount --bind nsswitch /etc/nsswitch.conf && mount --bind hosts /etc/hosts')
ENV.update(TIDEWATER_CONTROLLER='leader:7400', RESOLV_MULTI='on')
if not IS_CONTROL: sh('nft "add table ip f; add chain ip f i { type filter hook input priority 0; }; add rule ip f i ip daddr 127.0.0.2 drop"')
spawn(f'{BIN} controller --listen 127.0.0.3:7400 --advertise leader:7400 --store {ROOT}/store'); agent('ash', size='100M')
is_up = until(lambda: '"up":true' in run('host list --json').stdout, 30)
verdict(not is_up, 'an agent has not reached its controller in 30 s, although the second address answers', 'the agent reports')
