"""A managed save is refused if a disk was plugged in since the domain booted, however long ago (P132).

The hook notes a boot's runs, for a save that comes before the service has stamped the domain. That note is never
renewed, and replaces any stamp that differs from it. So the sound stamp of the saved memory loses the later disk.

    (nothing)   the second disk is plugged in with `--persistent`, and the domain is stamped with it before the save
    control     the domain boots with both disks
"""

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    for disk in "root", "data":
        site.make_disk("ash", disk, "db")
    root, data = site.device("ash", "root", "vda"), site.device("ash", "data", "vdb")
    site.boot("ash", "db", [root, data] if is_control else [root])
    if not is_control:
        site.sh("ash", f"virsh attach-device db {site.put('data.xml', data)} --persistent")
    stamp = "virsh metadata db urn:tidewater:runs"
    expect(until(lambda: "data=" in site.sh("ash", stamp, check=False, quiet=True).text, 20), "a stamp")
    site.sh("ash", f"{stamp}; virsh managedsave db; sleep 3; virsh managedsave-dumpxml db | grep root=")
    if site.sh("ash", "virsh start db", check=False).returncode:
        return "nothing has used the disks since the save, and the memory is refused"
    expect(site.writes("db") and site.boots("db") == 1, "the guest to carry on")


main(story)
