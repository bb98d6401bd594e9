"""A failover boots a VM with a disk that it gave up at its last boot, and exits 0, so the guest lacks its later writes.

While ash's libvirt service is down, `db` is stopped, its second disk is copied to a file as in docs/adoption.md's "The way out",
and it is started with that file. The hook tells the controller that it has booted without the disk. But the registry drops its
definition only if a boot has a disk more. ash fails, and the failover starts the old definition.

It would be right to leave the VM to the operator, since the registry "has no definition that names its current storage"
(docs/libvirt.md). The control leaves the service up.
"""

import re
import time

from rigs.site_rig import expect, main, until

FILE = "<disk type='file' device='disk'><driver name='qemu' type='raw'/><source file='/srv/images/out.img'/><target dev='vdb' bus='virtio'/></disk>"


def story(site, is_control):
    site.remove_web()
    for disk in "root", "data":
        site.make_disk("ash", disk, "db")
    root = site.device("ash", "root", "vda")
    site.boot("ash", "db", [root, site.device("ash", "data", "vdb")])
    for disk in "root", "data":
        site.protect(disk, "birch")
    expect(until(lambda: site.json("vm show db")["machine"]["has_definition"], 30), "a stored definition")
    if not is_control:
        site.sh("ash", "systemctl stop tidewater-libvirt")
    site.sh("ash", "virsh destroy db")
    uri = site.json("disk attach data --host ash")["nbd_socket_uri"]
    site.sh("ash", f"qemu-img convert -f raw -O raw '{uri}' /srv/images/out.img")
    site.sh("ash", f"virsh detach-disk db vdb --config; virsh attach-device db {site.put('file.xml', FILE)} --config; virsh start db")
    expect(until(lambda: site.boots("db") == 2, 90) and site.writes("db", "vdb", seconds=90), "the guest to write")
    time.sleep(5)
    synced = int(re.findall(r"synced vdb (\d+)\s", site.console("db"))[-1])
    site.link("ash", "down")
    site.sh("ash", "kill -STOP $(cat /run/libvirt/qemu/db.pid)")
    time.sleep(12)
    failover = site.tw("failover --host ash --wait", check=False)
    expect("Promoted" in failover.text, "a promotion")
    if until(lambda: site.console("db").count("found vdb") > 2, 10 if failover.returncode else 90):
        time.sleep(1)
        found = int(re.findall(r"found vdb (\d+)", site.console("db"))[-1])
        if found < synced:
            return f"the failover exits {failover.returncode}. The guest had synced file {synced}, and boots with {found}, from its old disk"


main(story)
