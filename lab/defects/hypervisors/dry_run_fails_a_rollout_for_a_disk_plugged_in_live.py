"""The dry run of a rollout says that a host cannot be patched, if a VM there has a disk that was plugged in with `--live`.

Such a disk has no label until its VM migrates, so its guest is said to be "neither libvirt's nor Nova's", and the operator
is told to move or stop it. The rollout itself migrates that VM and completes. A dry run must be true (P145).

    control   the disk is plugged in with `--persistent`
"""

import time

from rigs.site_rig import expect, main

ROLLOUT = "rollout start --host ash --no-reboot --max-out 1 --canary 0"


def story(site, is_control):
    site.tw("disk create data --size 16M --host ash", quiet=True)
    device = site.put("data.xml", site.device("ash", "data", "vdb"))
    site.sh("ash", f"virsh attach-device web {device} {'--persistent' if is_control else '--live'}")
    time.sleep(8)
    plan = site.tw(f"{ROLLOUT} --dry-run", check=False)
    site.tw(f"{ROLLOUT} --exec true", quiet=True)
    expect(site.writes("web") and site.boots("web") == 1, "the guest to carry on")
    if plan.returncode:
        return "the dry run says that ash could not be patched, and the rollout patches it"


main(story)
