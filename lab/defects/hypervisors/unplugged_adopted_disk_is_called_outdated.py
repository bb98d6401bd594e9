"""An adopted disk that has been unplugged is barred as outdated once another disk is plugged in at its target.

`db` is adopted with two disks. vdb (`db-vdb`) is unplugged for good, and later an unrelated disk, `spare`, is plugged
in as vdb. The service takes that for a block copy. It notes that the latest writes of db-vdb are in spare, and no VM
can boot with db-vdb. The refusal tells the operator to copy spare to db-vdb, which would destroy its only copy.

It would be right to let another VM boot with db-vdb, as in the control, which plugs spare in as vdc.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.boot("ash", "db", [site.file_device("ash", "root", "vda"), site.file_device("ash", "data", "vdb")])
    site.tw("vm adopt db --host ash --wait")
    site.sh("ash", "virsh detach-disk db vdb --live; virsh detach-disk db vdb --config")
    expect(until(lambda: " vdb " not in site.sh("ash", "virsh domblklist db", quiet=True).text, 20), "the unplugging")
    time.sleep(3)
    site.make_disk("ash", "spare")
    device = site.put("spare.xml", site.device("ash", "spare", "vdc" if is_control else "vdb", "nbd"))
    site.sh("ash", f"virsh attach-device db {device} --persistent")
    time.sleep(3)
    site.tw("disk detach db-vdb --host ash --force")
    site.tw("disk set db-vdb --vm other")
    site.define("ash", "other", [site.device("ash", "db-vdb", "vda")])
    start = site.sh("ash", "virsh start other", check=False)
    if start.returncode:
        note = site.sh("ash", "cat /var/lib/tidewater-libvirt/bypassed/db-vdb").text
        return f"db-vdb has all its writes, but is refused, and its note says: {note}"


main(story)
