"""A data disk is unplugged from `web`, plugged into `db`, unplugged there, and plugged into `web` again.

Each time it is unplugged before it is detached, as the guide says. The controller moves its label only after it has been
plugged in, so it still has the label `db` when it returns. The agent takes `web` for a fenced guest, and gives it only errors.

It would be right to serve it, as in the control, in which `db` never has the disk.
"""

import time

from rigs.site_rig import main


def story(site, is_control):
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.tw("disk create spare --size 16M --host ash", quiet=True)
    for vm in ["web", "web"] if is_control else ["web", "db", "web"]:
        device = site.put("spare.xml", site.device("ash", "spare", "vdb"))
        site.sh("ash", f"virsh attach-device {vm} {device} --persistent")
        time.sleep(8)
        site.sh("ash", f"virsh detach-disk {vm} vdb --persistent; sleep 4")
        site.tw("disk detach spare --host ash --force")
    if errors := site.errors("web"):
        return f"web gets errors from the disk that has returned: {errors[0]}"


main(story)
