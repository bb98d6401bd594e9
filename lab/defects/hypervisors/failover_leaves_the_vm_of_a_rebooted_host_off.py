"""A failover does not start a VM whose host has crashed and come back without its agent, and exits 0.

`web` runs on ash, is marked for autostart, and has a sync standby. ash crashes and reboots, but its agent cannot start,
as when its drive has died. libvirt's autostart is put off by the hook, which promises to start the domain "as soon as it
can be". The service meanwhile reports the domain as shut off, so the registry takes it for one that was not running.
The failover only defines it on birch. It stays off for good, and nothing raises an alert about that.

It would be right to start it, because it was running when its host failed. In the control, ash stays away.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.protect("web", "birch")
    # ash is only a hypervisor, so that its crash does not disturb the registry.
    site.sh("ash", "systemctl mask --now tidewater-controller etcd; sleep 10", quiet=True)
    site.link("ash", "down")
    if not is_control:
        site.sh("ash", "systemctl mask tidewater-agent")
        site.crash_and_reboot("ash")
        site.link("ash", "up")
    time.sleep(25)
    failover = site.tw("failover --host ash --wait", check=False)
    expect("Promoted: web" in failover.text, "a promotion")
    if not until(lambda: site.boots("web") > 1, 60):
        site.tw("vm show web")
        site.tw("alerts", check=False)
        if failover.returncode == 0:
            return f"the failover exits 0, but web is {site.state('birch', 'web')} on birch a minute later"


main(story)
