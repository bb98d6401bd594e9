"""A site takes a weekly backup named `full`, and daily ones with `--since full`. This week's `full` does not succeed, so the last good one
is still last week's. The next daily backup must mark every block that was written since then, or else all blocks.

    given-up   its export is given up, and `backup end` exits 1
    retried    it is abandoned and begun again, and is still open when the daily backup begins"""
from rigs.exports import *
start(names=('ash',)); wrong = []
for story in 'given-up', 'retried':
    tw(f'disk create {story} --size 16M --host ash'); guest = conn('ash', story)
    def begin(name, options=''): return tw(f'backup begin {story} --name {name} {options}')['disks'][0]['uri']
    guest.pwrite(b'a' * (8 << 20), 0); guest.flush()
    last_good = read_all(open_backup(begin('full'))); tw(f'backup end {story} --name full')
    guest.pwrite(b'b' * 4096, 12 << 20); guest.flush()
    if story == 'given-up':
        begin('full', '--max-space 1M'); guest.pwrite(b'c' * (4 << 20), 0); guest.flush(); time.sleep(0.5)
        exits = [run(f'backup end {story} --name full').returncode for _ in range(2)]
        assert exits[0] == 1, 'the backup was not given up'
        print(f'{story}: `backup end` exits {exits[0]}, and {exits[1]} when it is run again')
        if exits[1] == 0: wrong.append('a second `backup end` calls a backup good that was given up')
    else:
        begin('full'); tw(f'backup end {story} --name full --abandon'); begin('full')
    daily = run(f'backup begin {story} --name daily --since full')
    if daily.returncode == 1: continue
    export = json.loads(daily.stdout)['disks'][0]
    missed = differing(restore(last_good, export['uri'], 'full'), read_all(open_backup(export['uri'])))
    print(f'{story}: changed_bytes is {export["changed_bytes"]}, and a restore is wrong in blocks {missed}')
    if missed: wrong.append(f'the daily backup after a {story} full one lacks a flushed write')
verdict(wrong, '; '.join(wrong), 'each daily backup restores exactly')
