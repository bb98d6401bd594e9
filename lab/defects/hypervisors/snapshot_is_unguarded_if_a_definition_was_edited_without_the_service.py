"""A VM on NBD boots without its flushed writes, if it was edited and given an external snapshot while the libvirt service was down.

The stored definition is changed from NBD to vhost-user for the next boot. An external snapshot then changes only the running domain.
"While the two differ, the VM is guarded as an adopted one is" (docs/libvirt.md), and an adopted one is guarded without the service too.
But only the service notices this difference. Once it is back, the running domain has no disk on NBD left to watch.

It would be right to refuse the boot, as in the control, which leaves the service up.
"""

import re
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    site.make_disk("ash", "root", "db")
    site.boot("ash", "db", [site.device("ash", "root", "vda", "nbd")])
    xml = site.sh("ash", "virsh dumpxml --inactive db", quiet=True).stdout
    xml = re.sub(r"<disk .*</disk>", lambda _: site.device("ash", "root", "vda"), xml, flags=re.DOTALL)
    if not is_control:
        site.sh("ash", "systemctl stop tidewater-libvirt")
    site.sh("ash", f"virsh define {site.put('edited.xml', xml)}; sleep 3")
    site.sh("ash", "virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=/srv/images/overlay.qcow2")
    site.sh("ash", "systemctl start tidewater-libvirt; sleep 8; virsh destroy db")
    synced = int(re.findall(r"synced vda (\d+)\s", site.console("db"))[-1])
    if site.sh("ash", "virsh start db", check=False).returncode == 0:
        expect(until(lambda: site.console("db").count("found vda") > 1, 90), "a boot")
        time.sleep(1)
        if (found := int(re.findall(r"found vda (\d+)", site.console("db"))[-1])) < synced:
            return f"the guest had synced file {synced}, and boots with {found}"


main(story)
