"""A failover never starts a VM whose XML had also been defined on the new host.

docs/libvirt.md says that a domain's XML is valid on every host. `virsh define` of the same file, which has no UUID,
gives birch a domain `web` with the same disk and another UUID. The controller takes that for the VM's own domain, and so
chooses birch. But the service there can never define the registry's XML over it, and the VM stays down.

It would be right to start the VM, on birch or on cedar. The control does not define it on birch.
"""

import time

from rigs.site_rig import main, until


def story(site, is_control):
    site.protect("web", "birch")
    if not is_control:
        site.sh("birch", f"virsh define {site.shared}/web.xml")
    time.sleep(4)
    site.link("ash", "down")
    time.sleep(12)
    site.tw("failover --host ash --wait", check=False)
    if not until(lambda: site.boots("web") > 1, 60):
        site.tw("alerts", check=False)
        return f"web is down a minute after the failover: {site.json('vm show web')['machine']['error']}"


main(story)
