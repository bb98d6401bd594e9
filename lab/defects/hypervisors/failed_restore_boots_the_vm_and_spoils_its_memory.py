"""A `virsh restore` that cannot be served yet makes the service boot the VM anew, so its saved memory is lost.

A VM that is marked for autostart is saved with `virsh save`. `virsh restore` is run while the host's agent is
stopped, and fails with "Try again soon". Once the agent is back, the libvirt service runs `virsh start` by itself.
That is a cold boot, after which the saved memory is refused for good.

It would be right to leave the VM shut off, so that the restore can be tried again (P133, Q77).
The control stops and starts the agent too, but tries no restore meanwhile.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    time.sleep(2)
    site.sh("ash", "virsh save web /srv/images/web.memory")
    site.sh("ash", "systemctl stop tidewater-agent")
    time.sleep(1)
    if not is_control:
        first = site.sh("ash", "virsh restore /srv/images/web.memory", check=False)
        expect(first.returncode != 0, "the restore to fail without an agent")
    site.sh("ash", "systemctl start tidewater-agent")
    if until(lambda: site.state("ash", "web").startswith("running"), 25):
        expect(site.writes("web", seconds=60), "the guest to write")
        print("Nobody has started web, and it is", site.state("ash", "web"))
        if site.boots("web") == 1:
            return None
        site.sh("ash", "virsh destroy web")
    again = site.sh("ash", "virsh restore /srv/images/web.memory", check=False)
    if again.returncode:
        return f"after a failed restore the VM has booted {site.boots('web') - 1} more time, and its memory is refused"
    expect(site.writes("web") and not site.errors("web"), "the restored guest to write")


main(story)
