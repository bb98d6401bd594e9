"""Migrating one VM takes a disk away from another VM's guest, if that has been idle since its agent restarted.

The disk `data` has the label of the VM `web`, which does not use it. It is plugged into the running VM `db`, on NBD.
The agent restarts while `db` is paused, and `web` is then migrated. That detaches `data` from ash, although the
registry knows that a live process holds it there. `db` is fenced, and never gets its disk back.

It would be right to leave the disk with `db` (P128, Q2), as happens in the control, which does not restart the agent.
"""

import time

from rigs.site_rig import expect, main


def story(site, is_control):
    site.make_disk("ash", "db")
    site.make_disk("ash", "data", vm="web")
    site.boot("ash", "db", [site.device("ash", "db", "vda", "nbd")])
    device = site.put("data.xml", site.device("ash", "data", "vdb", "nbd"))
    # The guest looks for disks only as it boots.
    site.sh("ash", f"virsh attach-device db {device} --live; virsh reset db")
    expect(site.writes("db", "vdb", 90), "db to write to data")
    site.sh("ash", "virsh suspend db")
    if not is_control:
        site.sh("ash", "systemctl restart tidewater-agent")
    time.sleep(5)
    expect(site.writes("web"), "web to write")
    print("The holder of data:", site.json("disk show data").get("holder"))
    site.tw("vm move web --to birch --wait", check=False)
    print("The holder of data:", site.json("disk show data").get("holder"))
    site.sh("ash", "virsh resume db")
    expect(site.writes("db", "vda", 60), "db to write to its own disk")
    if not site.writes("db", "vdb", 40):
        site.tw("alerts", check=False)
        return "moving web has fenced the guest of db, which gets no more answers from its disk data"


main(story)
