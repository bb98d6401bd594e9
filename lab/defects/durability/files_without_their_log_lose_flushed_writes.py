"""The guest of a disk with no replica commits, and its host loses power. The host's files are then copied by a tool that leaves out every file
called `log`, and the agent is started on the copy. It must not serve the disk without its flushed writes. In `control` the log is copied too."""

import sys

from rigs import buffers, drive, rig

ash = drive.Drive("ash")
rig.start()
directory = buffers.create_disk()
guest = rig.conn("birch", "follow/db")
buffers.commit_until_logged(guest, directory, 2)
assert all(drive.write(guest, 3, block) and drive.flush(guest) for block in range(20))
ash.cut_power(rig.agents["ash"]["p"])
ash.mount()
drive.sh(f"tar -C {ash.dir} {'' if sys.argv[1:] == ['control'] else '--exclude log'} -cSf {rig.ROOT}/files.tar copies")
drive.sh(f"rm -r {ash.dir}/copies && tar -C {ash.dir} -xf {rig.ROOT}/files.tar")
rig.agent("ash")
if sys.argv[1:] == ["control"]:
    # Files that were copied after a crash wait for an operator, if a controller had heard of their writes.
    assert rig.until(lambda: rig.tw("disk force-start db", check=False) and buffers.read_afresh(19) is not None, 30)
found = []
assert rig.until(lambda: found.append(buffers.read_afresh(19)) or found[-1] is not None or "copy_kept" in drive.alerts(), 30)
print(f"flushed 3, read {found[-1]}; alerts: {drive.alerts()}")
drive.verdict(found[-1] == 0, "a flushed write is lost, and nothing says so", "no loss was hidden")
