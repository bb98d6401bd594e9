"""Clearing up after a migration takes a disk away from another VM's guest, which is writing to it.

The running VM `db` uses the disk `data`, which is promised to `web` for its next boot, with `detach-disk --config` and
`attach-device --config`. web is moved to birch, and ash's libvirt service is stopped for 20 s during that migration.
The migration itself rightly leaves `data` with db. But it notes a leftover of web on ash, and the end of that
leftover detaches every disk of web's definition from ash. db gets I/O errors.

It would be right to leave the disk with db (P128), as in the control, which does not stop the service.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.make_disk("ash", "db")
    site.make_disk("ash", "data")
    device = site.device("ash", "data", "vdb")
    site.boot("ash", "db", [site.device("ash", "db", "vda"), device])
    site.sh("ash", f"virsh detach-disk db vdb --config; virsh attach-device web {site.put('data.xml', device)} --config")
    expect(until(lambda: site.json("disk show data")["vm"] == "web", 20), "data to get its new label")
    site.sh("ash", "virsh migrate-setspeed web 20")
    site.tw("vm move web --to birch", quiet=True)
    site.sh("birch", "until test -e /run/libvirt/qemu/web.pid; do sleep 0.02; done", quiet=True)
    if not is_control:
        site.sh("ash", "systemctl stop tidewater-libvirt")
    time.sleep(20)
    expect(site.writes("db", "vdb"), "db to write to data after the migration")
    site.sh("ash", "systemctl start tidewater-libvirt")
    expect(until(lambda: site.json("vm show web")["host"] == "birch", 60), "web to arrive")
    time.sleep(10)
    if not site.writes("db", "vdb") or site.errors("db"):
        holder = site.json("disk show data").get("holder")
        return f"db has been fenced from data, whose holder is {holder}. Its guest says {site.errors('db')[:1]}"


main(story)
