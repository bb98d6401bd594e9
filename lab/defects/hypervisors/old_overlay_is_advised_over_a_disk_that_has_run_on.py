"""A host that returns after a failover calls a disk outdated for ever, and advises copying an old overlay over it.

The adopted VM `db` gets an external snapshot on ash, as from a nightly job, and ash fails three seconds later. The operator gives
those up, and restarts the VM on birch as the failover says. ash returns and removes its leftover, but keeps the note `bypassed/db-vda`.
Each later start there, or migration to it, is refused: the disk "lacks the guest's latest writes ... Copy those writes to db-vda".
The story does so as docs/adoption.md says, which destroys what the guest has synced on birch.

It would be right for the note to end with the leftover, or to say that the disk has been used since. The control takes no snapshot.
With `cut-off`, ash is cut off before any controller has heard of the snapshot, and the old guest runs on.
"""

import re
import sys
import time

from rigs.site_rig import expect, main, until

OVERLAY = "/srv/images/overlay.qcow2"


def story(site, is_control):
    site.remove_web()
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.tw("vm adopt db --host ash --wait", quiet=True)
    site.protect("db-vda", "birch")
    xml = site.put("stored.xml", site.sh("ash", "virsh dumpxml --inactive db", quiet=True).stdout)
    if is_cut_off := "cut-off" in sys.argv:
        # A snapshot cannot end once the host is cut off, so the service is kept from reporting it instead.
        site.sh("ash", "systemctl kill --signal STOP tidewater-libvirt")
    if not is_control:
        site.sh("ash", f"virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file={OVERLAY}; sleep 3")
    site.link("ash", "down")
    if is_cut_off:
        site.sh("ash", "systemctl kill --signal CONT tidewater-libvirt")
    else:
        site.sh("ash", "kill -KILL $(cat /run/libvirt/qemu/db.pid)")
    time.sleep(12)
    site.tw("failover --host ash --wait", check=False)
    site.sh("birch", f"virsh define {xml}; sleep 2")
    site.tw("vm restart db --host birch")
    expect(until(lambda: site.boots("db") == 2, 60), "a boot on birch")
    site.link("ash", "up")
    expect(until(lambda: site.state("ash", "db") == "absent", 90), "the leftover to be removed")
    site.sh("birch", "sleep 8; virsh destroy db")
    synced = int(re.findall(r"synced vda (\d+)\s", site.console("db"))[-1])
    site.tw("host uncordon ash", check=False, quiet=True)
    start = site.sh("ash", f"sleep 2; virsh define {xml}; virsh start db", check=False)
    if "Copy those writes to db-vda" not in start.text:
        is_explained = not is_control and "given to another host" in start.text
        expect(is_explained or site.state("ash", "db").startswith("running"), f"a start, or its true obstacle: {start.text}")
        return None
    uri = site.json("disk attach db-vda --host ash --force")["nbd_socket_uri"]
    site.sh("ash", f"qemu-img rebase -u -F raw -b '{uri}' {OVERLAY}; qemu-img commit {OVERLAY}")
    site.sh("ash", "rm /var/lib/tidewater-libvirt/bypassed/db-vda; virsh start db")
    expect(until(lambda: site.boots("db") == 3, 60), "a boot on ash")
    time.sleep(6)
    said = site.console("db").rpartition("booted")[2]
    found, errors = re.findall(r"found vda (\d+)", said), re.findall(r".*(?:FAILED|EXT4-fs error).*", said)
    return f"the hook advises copying an old overlay over the disk. The guest had synced file {synced}, and then finds {found}, with {errors[:2]}"


main(story)
