"""ext4 finds an error on the only drive of an empty host, and goes read-only. The agent checks only drives that have a label, and a lone
--data has none. So no alert fires, `host list` shows all its room, and as the emptiest host it is chosen for every new disk, which then fails.
Right: `drive_unavailable` fires, as it does on a host with two drives, and new disks go to the other hosts."""
from rigs.hosts_rig import *

for name in 'abc': drive(name, options='errors=remount-ro'); agent(name)
start()
for name in 'bc':
    create(name, name, 256); link = connect(follow(name, name))
    for at in range(200): link.pwrite(os.urandom(MIB), at * MIB)
    link.flush(); link.shutdown()
if not IS_CONTROL:
    sh(f'echo test > /sys/fs/ext4/{os.path.basename(sh("findmnt -no SOURCE a").said)}/trigger_fs_error')
    await_('a read-only file system', lambda: sh('touch a/probe', False).returncode, 10)
time.sleep(30)
kinds = [it['kind'] for it in alerts() if it['host'] == 'a']
failed = [done.said for done in [run(f'disk create new{number} --size 10M') for number in range(10)] if done.returncode]
verdict(failed or not (kinds or IS_CONTROL), f'after 30 s the alerts about a are {kinds}, and {len(failed)} of 10 new disks fail: {failed[:1]}', f'alerts {kinds}, and 10 new disks were made')
