"""A failover boots a VM from a disk that it gave up long before, and exits 0, if its definition has grown beyond 128 KiB.

The registry refuses such a definition. The service logs that at the level debug, the registry keeps the one before, `vm show` says that it has
one, and no alert fires. So: 130 KB of <metadata> are added, such as a guest's user data. The VM is shut off, its second disk is copied with
`disk create --from`, and it is booted from the copy, on which it syncs files. ash fails. The VM comes up on the old disk, without those files.

It would be right to boot it from the copy, or to leave it to the operator. The control adds only 1 KB. It needs site_rig.py.
"""

import re
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    for disk in "root", "old":
        site.make_disk("ash", disk, "db")
    site.boot("ash", "db", [site.device("ash", "root", "vda"), site.device("ash", "old", "vdb")])
    expect(until(lambda: site.json("vm show db")["machine"]["has_definition"], 30), "a stored definition")
    site.sh("ash", "virsh destroy db")
    site.tw("disk create new --from old --host ash --vm db", quiet=True)
    xml = site.sh("ash", "virsh dumpxml --inactive db", quiet=True).stdout.replace("/old.sock", "/new.sock")
    note = f"<x:data xmlns:x='urn:example'>{'a' * (1000 if is_control else 132_000)}</x:data>"
    xml = xml.replace("<metadata>", "<metadata>" + note) if "<metadata>" in xml else xml.replace("</uuid>", f"</uuid><metadata>{note}</metadata>")
    site.sh("ash", f"virsh define {site.put('large.xml', xml)}; virsh start db")
    expect(until(lambda: site.boots("db") == 2, 90) and site.writes("db", "vdb", seconds=90), "the guest to write")
    for disk in "root", "old", "new":
        site.protect(disk, "birch")
    time.sleep(15)
    site.tw("alerts", check=False)
    synced = int(re.findall(r"synced vdb (\d+)\s", site.console("db"))[-1])
    site.link("ash", "down")
    site.sh("ash", "kill -STOP $(cat /run/libvirt/qemu/db.pid)")
    time.sleep(12)
    failover = site.tw("failover --host ash --wait", check=False)
    if until(lambda: site.console("db").count("found vdb") > 2, 20 if failover.returncode else 90):
        time.sleep(1)
        found = int(re.findall(r"found vdb (\d+)", site.console("db"))[-1])
        print(f"the guest had synced file {synced}, and boots with {found}")
        if found < synced:
            return f"the failover exits {failover.returncode}. The guest had synced file {synced}, and boots with {found}, from its old disk"
    else:
        expect(failover.returncode, "the guest to boot")
    return None


main(story)
