"""A VM whose autostart was turned off has it again after `vm move`, if the destination still has its definition from an earlier stay (P125).

web is migrated by hand with --persistent, which leaves its definition and its mark on ash. Its autostart is turned off on birch, and it is
moved back. It is now marked, in libvirt and in the registry, so it boots with its host even if it was shut down on purpose.

The control migrates with --undefinesource. It needs site_rig.py.
"""

import time

from rigs.site_rig import expect, main


def story(site, is_control):
    birch = site.address("birch")
    site.sh("ash", f"virsh migrate --live --persistent {'--undefinesource' * is_control} web qemu+ssh://{birch}/system tcp://{birch}")
    expect(site.writes("web"), "the guest to carry on")
    time.sleep(10)
    site.sh("birch", "virsh autostart --disable web")
    time.sleep(5)
    expect("web" not in site.sh("birch", "virsh list --all --name --autostart").text, "the mark to stay off")
    site.tw("vm move web --to ash --wait")
    time.sleep(8)
    if "web" in site.sh("ash", "virsh list --all --name --autostart").text:
        return "web had no mark for autostart before `vm move`, and has one afterwards"
    return None


main(story)
