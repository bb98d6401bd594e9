"""A VM whose saved memory has been discarded with `virsh managedsave-remove` can neither be evacuated nor started elsewhere.

The service notes every save in saved/VM, also a managed one, and keeps that until the VM next starts there. The survey takes
the note for memory in a file. It would be right for the VM to be free to leave. In the control it is stopped without a save.
"""

import time

from rigs.site_rig import main


def story(site, is_control):
    time.sleep(2)
    xml = site.put("stored.xml", site.sh("ash", "virsh dumpxml --inactive web", quiet=True).stdout)
    site.sh("ash", "virsh destroy web" if is_control else "virsh managedsave web; sleep 3; virsh managedsave-remove web")
    time.sleep(5)
    if site.tw("evacuate --host ash --wait", check=False, seconds=40).returncode:
        site.tw("alerts", check=False)
        start = site.sh("birch", f"virsh define {xml}; virsh start web", check=False)
        return f"web has no saved memory, yet its host cannot be evacuated, and a start on birch exits {start.returncode}"


main(story)
