"""With `--migrate-option=--timeout=2`, a migration that takes longer leaves its guest paused for good, and `vm move` exits 0 (P125).

That option has virsh stop the guest for the rest of the migration, which is libvirt's usual way to make one end. The service
takes that for an operator's pause, and so never resumes the guest on its new host. No alert fires. 805ffc35 resumes it.

The control has a timeout that is not reached.
"""

import time

from rigs.site_rig import main


def story(site, is_control):
    option = f"--migrate-option=--timeout={300 if is_control else 2}"
    site.sh("ash", f"echo 'LIBVIRT_OPTIONS={option}' >>/etc/tidewater/agent.conf; systemctl restart tidewater-libvirt")
    site.sh("ash", "sleep 3; virsh migrate-setspeed web 10")
    site.tw("vm move web --to birch --wait", seconds=120)
    time.sleep(5)
    if not site.writes("web", seconds=15):
        site.tw("vm show web")
        site.tw("alerts", check=False)
        return f"nobody has paused the guest, the move has exited 0, and it is {site.state('birch', 'web')} on birch"


main(story)
