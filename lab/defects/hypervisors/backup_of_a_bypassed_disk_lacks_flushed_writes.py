"""Backups of an adopted VM succeed without its flushed writes, although the controller knows that they are elsewhere (P70).

An external snapshot puts the adopted guest on an overlay, and `vm show` says that its disk lacks the latest writes. A migration, a failover
and a boot are refused for that. But `backup begin --vm` and `backup end` exit 0 with no warning, and say that nothing has changed, while the
guest goes on syncing files. No alert fires.

It would be right to refuse the backup. The control takes no snapshot. It needs site_rig.py.
"""

import json
import time

from rigs.site_rig import expect, main


def story(site, is_control):
    site.remove_web()
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.tw("vm adopt db --host ash --wait", quiet=True)
    if not is_control:
        site.sh("ash", "virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=/srv/images/overlay.qcow2")
    time.sleep(15)
    site.tw("vm show db")
    site.tw("alerts", check=False)
    for names in "one", "two --since one":
        begun = site.tw(f"backup begin --vm db --name {names} --json", check=is_control)
        if begun.returncode or site.tw(f"backup end --vm db --name {names.split()[0]}", check=is_control).returncode:
            return None
        expect(site.writes("db"), "the guest to write")
    if json.loads(begun.stdout)["disks"][0]["changed_bytes"] == 0:
        return "the guest has synced files between two backups, which exit 0 and say that no byte has changed"
    return None


main(story)
