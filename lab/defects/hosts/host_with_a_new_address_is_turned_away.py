"""A host that comes back with another IP address is taken for a machine that was replaced, and its disks stay down (P6, P78, P79).

ash reboots, and has another address afterwards. Its data directory and its machine id are the same, and no other machine has ever had
its name. Its agent exits with 2, which systemd does not retry, and says that the name has been given to the agent at its own old address.
With `cardless`, ash has no network card of its own, as in a container. With `rebooted`, its kernel has another boot id afterwards. With `new-leader`, the controller restarts meanwhile.
With `control`, ash keeps its address."""
import os, sys
from rigs.sites import *

sh('mount -t tmpfs none /sys/class/net')
if 'cardless' not in sys.argv: sh('cd /sys/class/net; mkdir -p eth0/device; echo 52:54:00:00:00:01 > eth0/address; echo 0 > eth0/addr_assign_type')
ctl, ash, birch = Machine('ctl', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
start_all(); create(ash); time.sleep(3)
ash.kill(); assert until(lambda: not next(host for host in tw('host list') if host['name'] == 'ash')['up'])
if 'control' not in sys.argv: sh(f'ip -n ash addr del {ash.ip}/24 dev eth0; ip -n ash addr add 10.9.0.77/24 dev eth0'); ash.ip = '10.9.0.77'
if 'rebooted' in sys.argv: sh(f'cat /proc/sys/kernel/random/uuid > {ROOT}/boot; mount --bind {ROOT}/boot /proc/sys/kernel/random/boot_id')
if 'new-leader' in sys.argv: ctl.kill(); ctl.start(); hosts_up(birch)
ash.start()
until(lambda: ash.read() == OLD or ash.running['agent'].poll() is not None)
code = ash.running['agent'].poll()
verdict(ash.read() != OLD, f'the disk stays down, and the agent has exited with {code}: {ash.log("agent").splitlines()[-1]}', 'the host serves its disk again')
