"""After `registry restore`, an old failover's restart is carried out again. It deletes saved memory and later edits.

web is failed over to birch, where it cannot start at first, because its CD's image is missing. The registry is backed up
meanwhile. The operator supplies the image, and web starts. Later it is given a second disk, and is saved with
`virsh managedsave`. The registry is then restored. birch is told to restart web again: it overwrites the domain with the old
definition, removes the saved memory, and boots the VM without its second disk.

It would be right to leave the domain alone, as in the control, whose backup is taken just after web has started.
"""

import time

from rigs.site_rig import expect, main, until

CD = "/srv/images/seed.iso"


def story(site, is_control):
    site.sh("ash", f"truncate -s 1M {CD}; virsh attach-disk web {CD} hda --type cdrom --mode readonly --config")
    site.protect("web", "birch")
    time.sleep(4)
    site.link("ash", "down")
    time.sleep(12)
    site.tw("failover --host ash --wait", check=False)
    backup = f"{site.shared}/registry.json"
    if not is_control:
        site.tw(f"registry backup {backup}")
    site.sh("birch", f"truncate -s 1M {CD}")
    expect(until(lambda: site.boots("web") > 1, 90), "web to boot on birch")
    if is_control:
        site.tw(f"registry backup {backup}")
    site.link("ash", "up")
    expect(until(lambda: site.state("ash", "web") == "absent", 60), "the old domain to be removed")
    site.make_disk("birch", "data")
    site.sh("birch", f"virsh attach-device web {site.put('data.xml', site.device('birch', 'data', 'vdb'))} --persistent")
    site.sh("birch", "sleep 3; virsh managedsave web")
    site.restore_registry(backup)
    is_saved = lambda: "web" in site.sh("birch", "virsh list --all --with-managed-save --name", quiet=True).text
    if until(lambda: not is_saved(), 45):
        time.sleep(5)
        has_disk = "vdb" in site.sh("birch", "virsh domblklist web --inactive").text
        return f"the saved memory is deleted, and web is {site.state('birch', 'web')}. It has its second disk: {has_disk}"


main(story)
