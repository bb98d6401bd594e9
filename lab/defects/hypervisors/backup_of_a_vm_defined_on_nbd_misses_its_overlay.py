"""Backups still exit 0 without a guest's flushed writes, if it is on an overlay and was defined on NBD instead of being adopted (P70).

An external snapshot of such a VM changes both of its definitions, so no disk is marked as bypassed. The registry does know that the
machine has left its disks, and refuses to fail it over for that. But `backup begin --vm` asks only for the mark.

It would be right to refuse the backup, as the changelog says. The control takes no snapshot.
"""

import json
import time

from rigs.site_rig import expect, main


def story(site, is_control):
    site.remove_web()
    site.make_disk("ash", "root", "db")
    site.boot("ash", "db", [site.device("ash", "root", "vda", "nbd")])
    if not is_control:
        site.sh("ash", "virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=/srv/images/overlay.qcow2")
    time.sleep(8)
    site.tw("vm show db")
    site.tw("alerts", check=False)
    for names in "one", "two --since one":
        begun = site.tw(f"backup begin --vm db --name {names} --json", check=is_control)
        if begun.returncode or site.tw(f"backup end --vm db --name {names.split()[0]}", check=is_control).returncode:
            return None
        expect(site.writes("db"), "the guest to write")
    if json.loads(begun.stdout)["disks"][0]["changed_bytes"] == 0:
        return "the guest has synced files between two backups, which exit 0 and say that no byte has changed"


main(story)
