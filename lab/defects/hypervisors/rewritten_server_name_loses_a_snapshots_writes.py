"""A VM boots without its flushed writes after an external snapshot, because the service had edited its definition.

A disk is plugged in for good on NBD over TCP, with the agent's host name. The service replaces that name with the
agent's address, in the stored definition only. libvirt then takes the two for different storage, so an external snapshot
changes only the running domain. Nothing guards this case. The next boot silently uses the disk below the overlay.
No fault is needed.

It would be right to boot from the overlay, as in the control, which gives the address, or to refuse the boot.
"""

import re
import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    names = f"--role host --name ash --address {site.address('ash')} --address ash"
    site.sh("ash", f"tidewater tls issue {site.shared}/ca {names} --out /etc/tidewater/host", quiet=True)
    site.sh("ash", "chown -R tidewater /etc/tidewater/host; systemctl restart tidewater-agent; sleep 3", quiet=True)
    site.make_disk("ash", "data")
    site.certify("ash", "data")
    device = site.put("data.xml", site.device("ash", "data", "vdb", "tcp", None if is_control else "ash"))
    # The guest looks for disks only as it boots.
    site.sh("ash", f"virsh attach-device web {device} --persistent; virsh reset web")
    expect(site.writes("web", "vdb", 90), "web to write to data")
    time.sleep(5)
    disks = "--diskspec vda,snapshot=no --diskspec vdb,file=/srv/images/overlay.qcow2"
    site.sh("ash", f"virsh snapshot-create-as web --disk-only --no-metadata {disks}")
    time.sleep(20)
    site.tw("vm show web")
    site.sh("ash", "virsh destroy web")
    synced = int(re.findall(r"synced vdb (\d+)\s", site.console("web"))[-1])
    if site.sh("ash", "virsh start web", check=False).returncode == 0:
        expect(until(lambda: site.console("web").count("found vdb") > 1, 90), "a boot")
        time.sleep(1)
        found = int(re.findall(r"found vdb (\d+)", site.console("web"))[-1])
        if found < synced:
            return f"the guest had synced file {synced}, and boots with {found}"


main(story)
