"""A VM that is moved while it is paused loses its UEFI variables, and the registry's good copy is overwritten.

QEMU writes the variables to the destination's file only when the guest next runs. Until then that file is the empty template.
The service there copies it to the registry. A failover then exits 0, and boots the VM without its boot entries and keys.
With the argument `destroy`, there is no failover, and the VM is stopped and started on its new host.

It would be right for the VM to keep its variables (docs/libvirt.md). In the control the guest runs as it is moved.
"""

import sys
import time

from rigs.site_rig import expect, main, until

FILE = "/var/lib/libvirt/qemu/nvram/web_VARS.fd"
NAMED = (
    "<os><loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
    f"<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{FILE}</nvram>"
)


def story(site, is_control):
    with open(f"{site.shared}/web.xml") as file:
        xml = file.read().replace("<os>", NAMED).replace(">192<", ">256<")
    site.sh("ash", f"virsh destroy web; virsh undefine web; virsh define {site.put('efi.xml', xml)}; virsh start web")
    expect(site.writes("web", seconds=90), "web to write")
    # This renames a variable that the firmware has made, so that it stands for one of the guest's own.
    old, new = (r"\x00".join(name) for name in ["PlatformLang", "TidewaterWas"])
    has_it = lambda host: site.sh(host, f"LC_ALL=C grep -qaP '{new}' {FILE}", check=False, quiet=True).returncode == 0
    site.sh("ash", f"virsh destroy web; LC_ALL=C sed -i 's/{old}/{new}/' {FILE}; virsh start web", quiet=True)
    expect(site.writes("web", seconds=90) and has_it("ash"), "the variable to outlast a boot")
    if not is_control:
        site.sh("ash", "virsh suspend web")
    site.tw("vm move web --to birch --wait")
    boots, host = site.boots("web"), "birch" if "destroy" in sys.argv else "cedar"
    if "destroy" in sys.argv:
        order = site.sh("birch", "sleep 3; virsh destroy web; virsh start web", check=False)
    else:
        site.protect("web", "cedar")
        time.sleep(8)
        site.link("birch", "down")
        time.sleep(12)
        order = site.tw("failover --host birch --wait", check=False)
    if order.returncode == 0 and until(lambda: site.boots("web") > boots, 90) and not has_it(host):
        return f"every order has exited 0, and web runs on {host} without its UEFI variables"


main(story)
