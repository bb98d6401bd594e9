"""An evacuation still takes a VM away from the memory that `virsh save` has put in a file, if a tool has looked at its disk since.

A run that writes nothing leaves the memory good. But the service counts it as good only while its run is the disk's latest.
It would be right to leave the VM where it is. The control makes no evacuation, and shows that the memory is good after the look.
"""

import time

from rigs.site_rig import expect, main

FILE = "/srv/images/web.memory"


def story(site, is_control):
    site.certify("ash", "web")
    site.sh("ash", f"sleep 3; virsh save web {FILE}; sleep 2")
    export = site.json("disk attach web --host ash")["nbd_export"]
    image = f"driver=nbd,host={site.address('ash')},port=10809,export={export},tls-creds=tls"
    site.sh("ash", f"qemu-img info --object tls-creds-x509,id=tls,dir=/etc/pki/qemu,endpoint=client --image-opts {image} >/dev/null")
    time.sleep(4)
    if not is_control and site.tw("evacuate --host ash --wait", check=False, quiet=True, seconds=25).returncode == 0:
        site.tw("host uncordon ash", check=False, quiet=True)
        site.tw("vm move web --to ash --wait", quiet=True)
        time.sleep(2)
    if site.sh("ash", f"virsh restore {FILE}", check=is_control).returncode:
        return "the evacuation has exited 0, and the saved memory is refused for good, although nothing has written its disk"
    expect(site.writes("web") and site.boots("web") == 1 and not site.errors("web"), "the restored guest to write")


main(story)
