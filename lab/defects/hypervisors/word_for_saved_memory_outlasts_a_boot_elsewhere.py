"""An operator's word for saved memory still counts after the VM has run on another host.

web is saved on ash, and the operator vouches for that memory, which is true then. But the VM is moved to birch and booted
there, and is later stopped and moved back. `virsh restore` on ash accepts the old memory, although its stamp shows
that it is outdated. The guest writes from its old cache, over files that were synced on birch.

It would be right to refuse it: "Your word holds until the VM next starts" (docs/libvirt.md, P132).
The control does not vouch.
"""

import re

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.sh("ash", "sleep 2; virsh save web /srv/images/web.memory")
    if not is_control:
        site.sh("ash", "mkdir -p /var/lib/tidewater-libvirt/trusted && touch /var/lib/tidewater-libvirt/trusted/web")
    site.sh("ash", "virsh migrate --offline --persistent --undefinesource web qemu+ssh://birch/system")
    expect(until(lambda: site.json("vm show web")["host"] == "birch", 60), "web to be on birch")
    site.sh("birch", "virsh start web")
    expect(site.writes("web", seconds=90), "web to write on birch")
    site.sh("birch", "sleep 25; virsh destroy web")
    synced = int(re.findall(r"synced vda (\d+)\s", site.console("web"))[-1])
    site.tw("vm move web --to ash --wait", quiet=True)
    if site.sh("ash", "virsh restore /srv/images/web.memory", check=False).returncode == 0 and site.writes("web"):
        site.sh("ash", "sleep 7; virsh destroy web; virsh start web")
        until(lambda: site.console("web").count("found vda") > 2, 60)
        found = re.findall(r"found vda (\d+)", site.console("web"))[-1]
        return f"outdated memory was restored, and wrote. File {synced} had been synced, and a boot now finds {found}"


main(story)
