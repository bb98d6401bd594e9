"""After a save and a restore, a failover boots an adopted VM without its flushed writes, and exits 0.

docs/adoption.md says that a failover does not start an adopted VM that has not booted since, if the libvirt service
was down before the host failed: a snapshot may have put the guest on an overlay. But the controller takes a restore
for a boot, and forgets the adoption, although the guest is still on NBD.

So: adopt, `virsh managedsave`, `virsh start`, stop the service, take an external snapshot, and let the guest write for
half a minute. ash then fails. The failover boots the VM from the disk below the overlay.

It would be right to leave the VM to the operator, as in the control, which does not save and restore.
With the argument `nbd`, the VM is not adopted or saved, but defined on NBD. Nothing guards that one at all.
"""

import re
import sys
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.sh("ash", "virsh destroy web; virsh undefine web", quiet=True)
    site.tw("disk delete web --force", quiet=True)
    if "nbd" in sys.argv:
        site.make_disk("ash", "db-vda")
        site.boot("ash", "db", [site.device("ash", "db-vda", "vda", "nbd")])
    else:
        site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
        site.tw("vm adopt db --host ash --wait")
    site.protect("db-vda", "birch")
    time.sleep(3)
    if not is_control and "nbd" not in sys.argv:
        site.sh("ash", "virsh managedsave db; virsh start db")
        expect(site.writes("db") and site.boots("db") == 1, "the guest to carry on")
        time.sleep(3)
    site.sh("ash", "systemctl stop tidewater-libvirt")
    time.sleep(15)
    site.sh("ash", "virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=/srv/images/overlay.qcow2")
    time.sleep(30)
    expect(site.writes("db"), "the guest to write to its overlay")
    site.link("ash", "down")
    site.sh("ash", "kill -STOP $(cat /run/libvirt/qemu/db.pid)")
    time.sleep(12)
    synced = int(re.findall(r"synced vda (\d+)\s", site.console("db"))[-1])
    failover = site.tw("failover --host ash --wait", check=False)
    if until(lambda: site.console("db").count("found vda") > 1, 20 if failover.returncode else 90):
        time.sleep(1)
        found = int(re.findall(r"found vda (\d+)", site.console("db"))[-1])
        if found < synced:
            return f"the failover exits {failover.returncode}. The guest had synced file {synced}, and boots with {found}"


main(story)
