"""Under Debian 12's own libvirt, a VM with <os firmware='efi'> silently loses its UEFI variables.

libvirt 9.0 names that VM's file of variables only in the running domain, and Tidewater looks only at the stored
definition. So `vm move` takes the VM away while it is shut off, and leaves its boot entries and keys behind.
With the argument `failover`, a failover starts it with new variables, and exits 0.

It would be right to carry the variables over, or to refuse (docs/libvirt.md). In the control the XML names the file.
"""

import os
import sys
import time

from rigs.site_rig import expect, main

FILE = "/var/lib/libvirt/qemu/nvram/web_VARS.fd"
NAMED = (
    "<os><loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
    f"<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{FILE}</nvram>"
)


def story(site, is_control):
    with open(f"{site.shared}/web.xml") as file:
        xml = file.read().replace("<os>", NAMED if is_control else "<os firmware='efi'>").replace(">192<", ">256<")
    site.sh("ash", f"virsh destroy web; virsh undefine web; virsh define {site.put('efi.xml', xml)}; virsh start web")
    expect(site.writes("web", seconds=90), "web to write")
    # This renames a variable that the firmware has made, so that it stands for one of the guest's own.
    old, new = (r"\x00".join(name) for name in ["PlatformLang", "TidewaterWas"])
    has_it = lambda host: site.sh(host, f"LC_ALL=C grep -qaP '{new}' {FILE}", check=False, quiet=True).returncode == 0
    site.sh("ash", f"virsh destroy web; LC_ALL=C sed -i 's/{old}/{new}/' {FILE}; virsh start web", quiet=True)
    expect(site.writes("web", seconds=90) and has_it("ash"), "the variable to outlast a boot")
    if "failover" in sys.argv:
        site.protect("web", "birch")
        time.sleep(10)
        site.link("ash", "down")
        time.sleep(12)
        order = site.tw("failover --host ash --wait", check=False)
    else:
        site.sh("ash", "virsh destroy web; sleep 3")
        order = site.tw("vm move web --to birch --wait", check=False)
        site.sh("birch", "virsh start web", check=False)
    if order.returncode == 0 and site.writes("web", seconds=90) and not has_it("birch"):
        return "the order exits 0, and web runs on birch without its UEFI variables"


os.environ["TIDEWATER_LIBVIRT_ROOT"] = "libvirt-stock"
main(story)
