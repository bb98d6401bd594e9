"""A VM without autostart gains it when it is failed over to a host that still has its marked definition from an earlier stay.

A migration now clears such a mark, and a restart only ever sets one. In the control the old definition has no mark.
"""

import time

from rigs.site_rig import expect, main


def story(site, is_control):
    xml = site.put("stored.xml", site.sh("ash", "virsh dumpxml --inactive web", quiet=True).stdout)
    site.sh("birch", f"virsh define {xml}" + ("" if is_control else "; virsh autostart web"))
    site.sh("ash", "virsh autostart web --disable; sleep 3")
    site.protect("web", "birch")
    site.link("ash", "down")
    time.sleep(12)
    site.tw("failover --host ash --wait")
    expect(site.state("birch", "web").startswith("running"), "web to run on birch")
    if "web" in site.sh("birch", "sleep 3; virsh list --autostart --name").text:
        return "web was not marked for autostart, and is so after its failover"


main(story)
