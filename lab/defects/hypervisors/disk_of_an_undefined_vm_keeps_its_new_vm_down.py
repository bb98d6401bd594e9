"""A disk that comes from an undefined VM never gets its new VM's label, so a failover cannot start that VM.

The VM `old` is shut off and undefined. Its disk `data` is plugged into the running VM `web`, as docs/libvirt.md says:
`disk attach`, then `virsh attach-device --persistent`. Only web's stored definition has the disk now, but it keeps the
label `old`, and no alert says so. When ash fails, the failover promotes both disks, and the hook then refuses to start
web on its new host.

It would be right to give the disk the label `web` ("The disk gets its new VM's label once only that VM's stored
definition has it"), so that the failover starts web. In the control, `old` gives the disk up and stays defined.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.make_disk("ash", "old")
    site.make_disk("ash", "data")
    site.boot("ash", "old", [site.device("ash", "old", "vda"), site.device("ash", "data", "vdb")])
    site.sh("ash", "virsh destroy old")
    site.sh("ash", "virsh detach-disk old vdb --config" if is_control else "virsh undefine old")
    time.sleep(4)
    device = site.put("data.xml", site.device("ash", "data", "vdb"))
    site.sh("ash", f"virsh attach-device web {device} --persistent")
    for disk in ["web", "data", "old"]:
        site.protect(disk, "birch")
    until(lambda: site.json("disk show data")["vm"] == "web", 20)
    time.sleep(4)
    site.tw("disk list")
    site.tw("alerts", check=False)
    site.link("ash", "down")
    time.sleep(12)
    site.tw("failover --host ash --wait", check=False)
    if not until(lambda: site.state("birch", "web").startswith("running"), 20):
        return f"data still has the label {site.json('disk show data')['vm']}, and the failover leaves web down"
    expect(site.writes("web", "vdb", 90), "web to write to data")


main(story)
