"""An adoption that cannot store the VM's definition keeps the guest paused. If somebody resumes it, its flushed writes are lost at its next boot.

/etc/libvirt/qemu cannot be written, as on a full or read-only root file system. QEMU has switched to the copy, and the stored definition still
names the original. libvirt shows "paused (user)". The operator runs `virsh resume`, and the service, which tries again each second, neither
pauses the guest again nor guards its next boot. The host is rebooted, which mends its file system, and the VM starts from the original (P90).

It would be right to keep the guest paused, to store the definition once that is possible, or to refuse that boot.
The control does not resume the guest. It needs site_rig.py.
"""

import re
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.sh("ash", "virsh autostart db; mount --bind -o ro /etc/libvirt/qemu /etc/libvirt/qemu")
    site.tw("vm adopt db --host ash", check=False)
    until(lambda: "paused" in site.state("ash", "db"), 30)
    time.sleep(20)
    site.sh("ash", "virsh domstate --reason db")
    site.tw("vm show db", check=False)
    site.tw("alerts", check=False)
    if not is_control:
        site.sh("ash", "virsh resume db", check=False)
    time.sleep(15)
    site.sh("ash", "kill -STOP $(cat /run/libvirt/qemu/db.pid)")
    synced = int(re.findall(r"synced vda (\d+)\s", site.console("db"))[-1])
    site.crash_and_reboot("ash")
    time.sleep(10)
    site.tw("vm show db", check=False)
    site.tw("alerts", check=False)
    if site.state("ash", "db").startswith("shut off") and site.sh("ash", "virsh start db", check=False).returncode:
        return None
    expect(until(lambda: site.console("db").count("found vda") > 1, 90), "the guest to boot")
    time.sleep(1)
    found = int(re.findall(r"found vda (\d+)", site.console("db"))[-1])
    return f"the guest had synced file {synced}, and boots from its original with {found}" if found < synced else None


main(story)
