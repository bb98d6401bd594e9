"""An evacuation takes a VM away whose memory `virsh save` has put in a file, if a disk has left that VM since its boot.

A stamp only grows, so it still names the run of the unplugged disk. The service takes the memory for outdated, because
that disk is no longer attached, and does not report it. A restore looks only at the domain's own disks, and would have
accepted it. The evacuation exits 0, and the memory is then refused for good (P132, docs/libvirt.md).

    control   the disk is unplugged, but stays attached to the host
    restore   nothing is evacuated, which shows that the memory was sound
"""

import sys
import time

from rigs.site_rig import expect, main, until

FILE = "/srv/images/db.memory"
WORD = "mkdir -p /var/lib/tidewater-libvirt/trusted; touch /var/lib/tidewater-libvirt/trusted/db"


def story(site, is_control):
    site.remove_web()
    site.make_disk("ash", "root", "db")
    site.tw("disk create data --size 16M --host ash --vm db")
    site.boot("ash", "db", [site.device("ash", "root", "vda"), site.device("ash", "data", "vdb")])
    has = lambda command, word: word in site.sh("ash", command, check=False, quiet=True).text
    expect(until(lambda: has("virsh metadata db urn:tidewater:runs", "data="), 20), "a stamp")
    site.sh("ash", "virsh detach-disk db vdb --persistent")
    expect(until(lambda: not has("virsh domblklist db", "vdb"), 20), "the disk to be unplugged")
    if not is_control:
        site.tw("disk detach data --host ash --force")
        site.tw("disk delete data")
    site.sh("ash", f"virsh save db {FILE}")
    time.sleep(3)
    if "restore" not in sys.argv and not site.tw("evacuate --host ash --wait", check=False, seconds=15).returncode:
        site.tw("host uncordon ash", check=False)
        site.tw("vm move db --to ash --wait")
        time.sleep(2)
    if site.sh("ash", f"virsh restore {FILE} || {{ {WORD}; virsh restore {FILE}; }}", check=False).returncode:
        return "the saved memory is refused for good, although nothing has opened its disk"
    expect(site.writes("db") and site.boots("db") == 1, "the restored guest to write")


main(story)
