"""An evacuation takes a VM away whose memory `virsh save` has put in a file, and that memory is then refused for good.

docs/libvirt.md says that a domain with saved memory "must be started first". The service knows of this memory, and a restart
respects it. But an evacuation asks only for libvirt's managed saves. It moves the definition and the attachment, and exits 0.
Nothing has opened the disk since, yet the memory is refused on both hosts, also on an operator's word.

It would be right to leave the VM where it is, as in the control, which uses `virsh managedsave`.
With the argument `start`, `virsh start` on another host is not refused either (P122).
"""

import sys
import time

from rigs.site_rig import expect, main

FILE = "/srv/images/web.memory"
WORD = "mkdir -p /var/lib/tidewater-libvirt/trusted; touch /var/lib/tidewater-libvirt/trusted/web"


def story(site, is_control):
    time.sleep(2)
    xml = site.put("stored.xml", site.sh("ash", "virsh dumpxml --inactive web", quiet=True).stdout)
    site.sh("ash", "virsh managedsave web" if is_control else f"virsh save web {FILE}")
    time.sleep(3)
    if "start" in sys.argv:
        if site.sh("birch", f"virsh define {xml}; virsh start web", check=False).returncode == 0:
            return "web has booted on birch, although its memory is saved on ash"
        return None
    if site.tw("evacuate --host ash --wait", check=False, seconds=25).returncode == 0:
        site.tw("host uncordon ash", check=False)
        site.tw("vm move web --to ash --wait")
        time.sleep(2)
    restore = "virsh start web" if is_control else f"virsh restore {FILE}"
    if site.sh("ash", f"{restore} || {{ {WORD}; {restore}; }}", check=False).returncode:
        return "the evacuation has exited 0, and the saved memory is refused for good, although nothing has opened its disk"
    expect(site.writes("web") and site.boots("web") == 1 and not site.errors("web"), "the restored guest to write")


main(story)
