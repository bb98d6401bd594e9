"""A VM that is marked for autostart stays off if its new host crashes just after `vm move` has brought it there.

libvirt does not migrate the mark, and the service sets it a moment later. If birch crashes before that, it boots
without starting the VM. The service then sets the mark, the move completes, and no alert fires.

It would be right to start the VM (P125, P79), as in the control, in which birch crashes ten seconds later.
"""

import time

from rigs.site_rig import main, until


def story(site, is_control):
    time.sleep(3)
    site.tw("vm move web --to birch", quiet=True)
    site.sh("birch", "until test -e /etc/libvirt/qemu/web.xml; do sleep 0.01; done", quiet=True)
    site.sh("ash", "until grep -q reason=migrated /var/log/libvirt/qemu/web.log; do sleep 0.01; done", quiet=True)
    time.sleep(10 if is_control else 0)
    site.crash_and_reboot("birch")
    if not until(lambda: site.boots("web") > 1, 75):
        site.tw("vm show web")
        site.tw("alerts", check=False)
        site.sh("birch", "virsh dominfo web | grep Autostart")
        return f"web is {site.state('birch', 'web')} on birch, over a minute after that has booted"


main(story)
