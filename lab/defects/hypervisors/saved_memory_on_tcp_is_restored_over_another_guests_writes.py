"""Saved memory is restored although another VM has written its disk since, if that disk is on NBD over TCP.

`db` is saved with `virsh managedsave`. Its disk is plugged into the running VM `web`, which writes to it, and is
then stopped. The two never use it at the same time. `virsh start db` then restores the old memory without a word.
That guest writes from its outdated cache, over the files that web had synced.

It would be right to refuse the memory ("only if nothing has used its disks", docs/libvirt.md), as in the control, which
uses the Unix socket.
"""

import re
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    kind = "nbd" if is_control else "tcp"
    site.make_disk("ash", "db")
    site.certify("ash", "db")
    site.boot("ash", "db", [site.device("ash", "db", "vda", kind)])
    time.sleep(3)
    site.sh("ash", "virsh managedsave db")
    time.sleep(3)
    device = site.put("plug.xml", site.device("ash", "db", "vdb", kind))
    # The guest looks for disks only as it boots.
    site.sh("ash", f"virsh attach-device web {device} --live; virsh reset web")
    expect(site.writes("web", "vdb", 90), "web to write to the disk")
    time.sleep(25)
    site.sh("ash", "virsh destroy web")
    synced = int(re.findall(r"synced vdb (\d+)\s", site.console("web"))[-1])
    time.sleep(3)
    if site.sh("ash", "virsh start db", check=False).returncode:
        return None
    has_written = site.writes("db")
    time.sleep(7)
    if site.boots("db") == 1:
        errors = site.errors("db")
        site.sh("ash", "virsh destroy db; virsh start db")
        until(lambda: site.console("db").count("found vda") > 1, 60)
        found = re.findall(r"found vda (\d+)", site.console("db"))[-1]
        return (
            f"the old memory was restored (it wrote: {has_written}, its errors: {errors[:2]}). "
            f"web had synced file {synced}, and a boot now finds {found}"
        )


main(story)
