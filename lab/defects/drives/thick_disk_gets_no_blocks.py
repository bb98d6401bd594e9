"""A disk is made from a smaller template, is made thick, and grows. Both commands must end and succeed (P86). The argument names the file system.

    btrfs   it cannot unshare blocks, and the disk's holes must get theirs all the same (P168)
    ext2    it has no `fallocate` at all
    xfs     it has both"""
import os
import sys

from rigs.hosts_rig import *

kind = sys.argv[1]
drive('a', '512M', kind)
agent('a')
start()
create('template', 'a', 8)
link = connect(follow('template', 'a'))
link.pwrite(os.urandom(8 * MIB), 0)
link.flush()
link.shutdown()
tw('disk create db --from template --host a --size 16M')
thick, grown = run('disk provision db --thick', 40), run('disk resize db --size 24M', 45)
disk = show('db')
story = f'the provisioning exits {thick.returncode}, the growth exits {grown.returncode}, and {disk["allocated_bytes"] // MIB} of {disk["size_bytes"] // MIB} MiB are allocated'
verdict(thick.returncode or grown.returncode or (kind != 'ext2' and disk['allocated_bytes'] < 24 * MIB), story, story)
