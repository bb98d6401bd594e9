#!/usr/bin/python3 -B
"""A drive of birch is judged slow. The argument says what must still hold:
`room`: birch has another drive, and the slow one is nearly empty. A thick disk on it can grow, and its stale copy stays while another disk arrives. With `control` it is well.
`four`: twelve standbys wait on birch until cedar is uncordoned, and then leave four at a time. With `control` cedar is open from the start.
`last`: birch is the only other host, and `standby add` takes it. With `control` it is well."""
from rigs.slow_drives import *


def limp():
    drive['delay_micros'] = 15000
    spawn(f'sh -c "while dd if=/dev/zero of={drive.dir}/other bs=4k count=20 oflag=direct,dsync conv=notrunc status=none; do :; done"')
    await_('the verdict', lambda: any(it['kind'] == 'drive_slow' for it in tw('alerts')), 90); time.sleep(3)
if 'room' in sys.argv:
    drive = Drive('second', '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); sh(f'mkdir {drive.dir}/tidewater')
    agent('birch', f'--drive {drive.dir}/tidewater', '200M'); agent('ash', size='300M'); start()
    create('old', 'birch', 20); create('new', 'ash', 60); tw('disk create thick --host birch --size 8M --thick'); stale = image('old')
    tw('move start old --to ash --wait'); time.sleep(8); tw('move start new --to birch --limit 500kB')
    if not all(it.startswith(drive.dir) for it in (stale, image('thick'), image('new', 'incoming'))): cannot('a copy is on the other drive')
    if not IS_CONTROL: limp()
    grown = run('disk resize thick --size 16M'); tw('disk create later --host birch --size 4M')
    problems = ['the stale copy was deleted for lack of space'] * until(lambda: not os.path.exists(stale), 15) + [grown.said] * bool(grown.returncode)
    if not IS_CONTROL and image('later').startswith(drive.dir): problems.append('a new disk is on the slow drive')
    verdict(problems, '; '.join(problems))
drive = agent_on_drive('birch')
if 'last' in sys.argv:
    agent('ash', size='100M'); start(); create('db', 'ash', 2)
    if not IS_CONTROL: limp()
    added = run('standby add db'); verdict(added.returncode, added.said)
owners = ['ash', 'alder', 'aspen', 'acacia']
for name in owners: agent(name, '--uplink 20Mbit', '100M')
agent('cedar', size='500M'); start()
for number, owner in enumerate(owners * 3): create(f'db{number}', owner, 4); tw(f'standby add db{number} --to birch')
await_('the standbys', lambda: all(it['standby']['state'] == 'current' for it in tw('disk list')), 120)
for name in owners + ['cedar'] * (not IS_CONTROL): tw(f'host cordon {name}')
limp(); counts = []
if not IS_CONTROL: time.sleep(35); tw('host uncordon cedar')
def have_left():
    staying = [it for it in tw('disk list') if it['standby']['host'] == 'birch']
    counts.append(sum(any(copy['host'] == 'cedar' for copy in it['copies']) for it in staying))
    return not staying
if not until(have_left, 120): verdict(True, 'some standbys stay on birch')
verdict(max(counts) > 4, f'{max(counts)} standbys were replaced at once', f'at most {max(counts)} at once')
