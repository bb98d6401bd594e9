"""A source that fails just after a successful migration costs the VM its guest, or leaves that paused for good.

`vm move` migrates web from ash to birch, where it arrives paused. ash hands the disk over, and drops off the network
before it has resumed the guest. The guest on birch is sound, and holds its disk. A failover of ash in the next ten
seconds fences and destroys it, because it is paused, and boots the VM anew on cedar.

With the argument `restart`, the operator runs `vm restart web --host birch` instead. That exits 0, and forgets that the
guest is to be resumed. It stays paused for good.

It would be right to resume the guest on birch (P125, and the table in docs/libvirt.md). The control waits for 30 s
before the failover.
"""

import sys
import time

from rigs.site_rig import expect, main

# libvirt runs this after Tidewater's hook. It only shows the moment for the fault, and makes that last a second.
HOOK = """#!/bin/sh
cat >/dev/null
[ "$2" != release ] || {{ touch {}; sleep 1; }}
"""


def story(site, is_control):
    hook = site.put("hook", HOOK.format(f"{site.shared}/released"))
    site.sh("ash", f"install {hook} /etc/libvirt/hooks/qemu.d/zz; systemctl restart libvirtd", quiet=True)
    # The leader and the disk are elsewhere, so ash has nothing but the machine.
    site.sh("ash", "systemctl stop tidewater-controller etcd; sleep 12", quiet=True)
    site.tw("move start web --to birch --wait", quiet=True)
    site.after[1] = ",".join(site.after[1].split(",")[1:])
    site.tw("vm move web --to birch", quiet=True)
    site.sh("birch", f"until test -e {site.shared}/released; do sleep 0.02; done", quiet=True)
    site.link("ash", "down")
    holder = site.json("disk show web")["holder"]["host"]
    print("web is", site.state("birch", "web"), "on birch, and its disk's holder is", holder)
    expect(holder == "birch", "a handover")
    time.sleep(30 if is_control else 5.2)
    site.tw("vm restart web --host birch" if "restart" in sys.argv else "failover --host ash --wait", check=False)
    time.sleep(45)
    site.tw("vm show web")
    site.tw("alerts", check=False)
    if site.boots("web") > 1 or not site.writes("web"):
        states = {it: site.state(it, "web") for it in ["birch", "cedar"]}
        return f"the migration had succeeded, but web has booted {site.boots('web') - 1} more times, and is {states}"


main(story)
