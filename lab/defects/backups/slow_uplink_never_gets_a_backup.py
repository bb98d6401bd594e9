"""The link to the store carries 4 Mbit/s, with no loss. A disk has 32 MiB, which takes about 70 s. The push sends up to 16 chunks of 4 MiB at once
and gives each 30 s, so they all time out together, again and again, and the push fails.

P6: slowness may cost time, and docs/archives.md names no least rate. With `control`, the disk has 8 MiB, so that only two chunks share the link."""
from rigs.archive_rig import *

mib = 8 if IS_CONTROL else 32
ash = Host('ash'); start(); S3(may_be_weed=True); place = new_archive(url='s3://vault/prod')
tw('disk create db --size 64M'); put(ash, 'db', os.urandom(mib * MIB))
sh('ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 4mbit && tc qdisc add dev lo parent 1:1 bfifo limit 2m'
   ' && tc filter add dev lo parent 1: protocol ip u32 match ip dport 8333 0xffff flowid 1:1')
began, seconds = time.time(), int(os.environ.get('PATIENCE', 170)); done = run(f'archive push {place} db', seconds)
sent = int(sh('tc -s class show dev lo').split('Sent ')[1].split()[0]) >> 20
say(f'exit {done.returncode} after {time.time() - began:.0f} s:', done.said[-500:])
verdict(done.returncode, f'the link has carried {sent} MiB for a disk of {mib} MiB, and there is no point', f'the push has sent {sent} MiB')
