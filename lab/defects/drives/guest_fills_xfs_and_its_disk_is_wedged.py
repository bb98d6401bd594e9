"""A guest fills its host's XFS with small scattered writes. Its disk then can't be overwritten, flushed or trimmed. In the second story it
can't be moved either, nor opened after a restart of the agent. docs/runbook.md promises all of these for a full host. Nothing else uses the file
system, and there is no fault.

A tracked write of 4 KiB is acknowledged with 4 KiB of the reserve set aside for it. But XFS may allocate far more for it, so the writes that have
been acknowledged need more than the whole reserve.

clone:   the disk was made from a template, and XFS takes 128 KiB for each write to a shared block.
import:  the file was made by `qemu-img create -f raw`, which sets an extent size hint, and XFS takes 1 MiB for each write to a hole.
control: the file has no hint. The guest gets ENOSPC for new blocks, and all else works. This is run only if it is named.

Without an argument the first two stories are run. Works with the release binary."""
from rigs import drive; import nbd, os, random; from rigs import rig; import sys, time
from rigs.drive import connect, finish, flush, read, sh, write
stories = sys.argv[1:] or ['clone', 'import']
drives = {name: drive.Drive(name, '600M', 'xfs') for name in stories}  # Each story has a host of its own name.
for each in drives.values(): os.mkdir(f'{each.dir}/images')
OPTIONS = [word for each in drives.values() for word in ('--allow-import', f'{each.dir}/images')]
rig.start(*OPTIONS, names=('birch', *stories))

def story(name):
    host, size, path = drives[name], 380 << 20 if name == 'clone' else 4 << 30, f'{drives[name].dir}/images/db.raw'
    if name == 'clone':
        rig.tw(f'disk create template --size {size} --host clone'); h = rig.conn('clone', 'template')
        for at in range(0, size, 1 << 20): h.pwrite(b'\1' * (1 << 20), at)
        h.flush(); h.shutdown(); rig.tw('disk create clone --from template --host clone')
    else:
        sh(f'truncate -s {size} {path}' if name == 'control' else f'qemu-img create -f raw {path} {size}')
        rig.tw(f'disk import {name} --path {path} --host {name} --move')
    rig.tw(f'standby add {name} --to birch'); rig.current(name)
    h = connect('birch', f'follow/{name}'); assert write(h, 1, 0) and flush(h); time.sleep(2)

    reserve = lambda: os.path.getsize(f'{host.dir}/reserve') >> 10
    before, count, blocks, data = reserve(), 0, random.Random(1), nbd.Buffer.from_bytearray(bytearray(b'\2' * 4096))
    while all([finish(h, cookie, 20) for cookie in [h.aio_pwrite(data, blocks.randrange(1, size >> 12) * 4096) for _ in range(32)]]):
        count += 32; assert count < 500_000, 'the file system does not fill up'
    time.sleep(3)
    print(f'{name}: the first write failed after {count}; the reserve went from {before} KiB to {reserve()} KiB')

    works = dict(overwrite=write(h, 1, 0), flush=flush(h), trim=finish(h, h.aio_trim(4 << 20, size // 2), 10))
    rig.agents[name]['p'].kill(); rig.agents[name]['p'].wait(); rig.agent(name, *OPTIONS)
    works['read after a restart'] = rig.until(lambda: (h := connect('birch', f'follow/{name}', 3)) and read(h, 0, 3) == 1, 12, 0.5)
    rig.tw(f'standby remove {name}', check=False); time.sleep(2)
    move = rig.tw(f'move start {name} --to birch', check=False).get('id')
    works['move'] = bool(move) and rig.until(lambda: rig.tw(f'move show {move}')['state'] == 'completed', 25, 0.5)
    print(f'{name}: {works}; {[a["message"][:90] for a in rig.tw("alerts") if a["disk"] == name]}')
    return not all(works.values())

wedged = [name for name in stories if story(name)]
drive.verdict(wedged, f'a guest that filled its host left its disk wedged ({", ".join(wedged)})', 'the full hosts kept their promises')
