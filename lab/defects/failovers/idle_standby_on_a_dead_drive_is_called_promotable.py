"""The drive of an idle disk's sync standby goes read-only. The host has two drives, so the agent notices, and `drive_unavailable` fires.
`disk show` still says `current` and `can_promote`, for as long as the guest writes nothing. When the owner dies, the promotion fails.
Right: `can_promote` is false while the standby's drive is known not to work, or the promotion succeeds."""
from rigs.hosts_rig import *

for name in ('one', 'two'): drive(name, options='errors=remount-ro'); sh(f'mkdir {name}/tw')
agent('a'); agent('b', f'--drive {ROOT}/two/tw', data='one/tw'); start()
await_('the labels', lambda: sh('ls one/tw/drive two/tw/drive', False).returncode == 0)
create('db', 'a'); protect('db', 'b')
guest = Guest(follow('db', 'a')); time.sleep(2); guest.end(); time.sleep(10)
name = next(it['path'] for it in show('db')['copies'] if it['role'] == 'standby').removeprefix(ROOT).split('/')[1]
if not IS_CONTROL:
    sh(f'echo test > /sys/fs/ext4/{os.path.basename(sh(f"findmnt -no SOURCE {name}").said)}/trigger_fs_error')
    await_('a read-only file system', lambda: sh(f'touch {name}/probe', False).returncode, 10)
time.sleep(30)
standby = show('db')['standby']
say('alerts:', [it['kind'] for it in alerts()], 'standby:', standby['state'], 'can_promote:', standby['can_promote'])
if not standby['can_promote']: verdict(IS_CONTROL, 'a sound standby cannot be promoted', 'can_promote is false')
stop('a', signal.SIGKILL)
done = run('standby promote db')
verdict(done.returncode, f'can_promote was true 30 s after the fault, and the promotion exits {done.returncode}: {done.said}', 'it was promoted')
