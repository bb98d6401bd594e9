"""`disk limit` exits 0 and shows the limit, although the owner is cut off from the controllers and its guest goes on unlimited.

Right: exit 3 until the owner has confirmed it, as `disk resize` and `disk provision` do. The control cuts nothing off."""
from rigs.watch_rig import *

host('ash', '--controller 127.0.0.2:7400,127.0.0.2:7410'); host('birch')
sh('nft add table ip n && nft add chain ip n o "{ type nat hook output priority -100; }" && nft add rule ip n o ip daddr 127.0.0.2 dnat to 127.0.0.1')
control_plane('')
tw('disk create db --size 16M --host ash'); guest = Writer('db', 'ash', 0.01); time.sleep(3)
if not IS_CONTROL:
    sh('nft add table ip t && nft add chain ip t o "{ type filter hook output priority -200; }" && nft add rule ip t o ip daddr 127.0.0.2 drop')
    sh('nft add chain ip t i "{ type filter hook input priority 200; }" && nft add rule ip t i ip saddr 127.0.0.2 drop')
time.sleep(1); answer = run('disk limit db --iops 5'); time.sleep(2)
count = guest.count; time.sleep(10); rate = (guest.count - count) / 10
verdict(answer.returncode == 0 and rate > 10, f'`disk limit db --iops 5` exited 0, and the guest then made {rate} writes a second', f'exit {answer.returncode}, and {rate} writes a second')
