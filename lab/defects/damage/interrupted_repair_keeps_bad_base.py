"""A standby has a damaged block, and a backup is read from it. The operator runs `disk verify --repair`, but the controller dies before the
repair has ended. The block is repaired all the same. The next incremental backup must then restore exactly, or be a full one.
In the control the repair is left to finish."""
from rigs.exports import *
from rigs.hidden_damage import damage_unnoticed
start(); wrong = []
for story in 'control', 'interrupted':
    tw(f'disk create {story} --size 512M --host ash'); guest = conn('ash', story)
    for at in range(0, 512 << 20, 32 << 20): guest.pwrite(b'a' * (32 << 20), at)
    guest.flush(); tw(f'standby add {story} --to birch'); current(story); time.sleep(1)
    path = next(copy['path'] for copy in tw(f'disk show {story}')['copies'] if copy['role'] == 'standby')
    damage_unnoticed(path, 0)
    export = tw(f'backup begin {story} --name monday')['disks'][0]
    first = open_backup(export['uri']).pread(4096, 0); tw(f'backup end {story} --name monday')
    if first[:1] == b'a': verdict(False, '', 'the backup did not get the damaged block')
    repair = sp.Popen([BIN, 'disk', 'verify', story, '--repair'], env=ENV, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    if story == 'interrupted':
        assert until(lambda: glob.glob(os.path.dirname(path) + '/replaced-[0-9]*'), 20, 0.001)
        controller = procs[0]; controller.kill(); controller.wait(); assert repair.poll() is None, 'the repair ended too soon'
        time.sleep(3); spawn(controller.args, 'ctl')
    repair.wait(); assert until(lambda: open(path, 'rb').read(1) == b'a' and is_up('ash') and is_up('birch'), 20), 'the block was not repaired'
    current(story); again = run(f'disk verify {story}').returncode
    export = tw(f'backup begin {story} --name tuesday --since monday')['disks'][0]
    is_marked = extents(open_backup(export['uri'], 'monday'), 'qemu:dirty-bitmap:monday')[0][2]
    print(f'{story}: the repair exits {repair.returncode}, the next verification {again}, changed_bytes is {export["changed_bytes"]}, and the block is {"marked" if is_marked else "not marked"}')
    if not is_marked: wrong.append(story)
    tw(f'disk delete {story} --force')
verdict(wrong, 'every later backup of the chain restores the damaged block, and nothing says so', 'the chain is right again')
