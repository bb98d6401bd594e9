"""A failover exits 0 and leaves an adopted VM off with no alert, if its host has crashed and come back without its agent.

The hook notes a running guest only as it starts with Tidewater's disks. So a guest that was adopted since, or that booted before
the upgrade, has no such note. After the reboot the registry takes it for one that was shut down.

It would be right to start it, or to exit 1 with the next step. In the control the VM has booted once since its adoption.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.tw("vm adopt db --host ash --wait", quiet=True)
    if is_control:
        site.sh("ash", "virsh destroy db; virsh start db")
        expect(until(lambda: site.boots("db") == 2, 60), "a boot")
    site.protect("db-vda", "birch")
    # ash is only a hypervisor, so that its crash does not disturb the registry.
    site.sh("ash", "systemctl mask --now tidewater-controller etcd; sleep 8; systemctl mask tidewater-agent", quiet=True)
    boots = site.boots("db")
    site.link("ash", "down")
    site.crash_and_reboot("ash")
    site.link("ash", "up")
    time.sleep(15)
    failover = site.tw("failover --host ash --wait", check=False)
    expect("Promoted: db-vda" in failover.text, "a promotion")
    if failover.returncode == 0 and not until(lambda: site.boots("db") > boots or "running" in site.state("birch", "db"), 10):
        site.tw("alerts", check=False)
        return f"db ran when ash crashed. The failover exits 0, and it is {site.state('birch', 'db')} on birch"


main(story)
