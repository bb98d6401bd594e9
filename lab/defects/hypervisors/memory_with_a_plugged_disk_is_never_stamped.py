"""Sound saved memory is refused if the domain's only Tidewater disk was plugged in with `--live`.

The service stamps only the domains that the registry knows, and that knows only those whose stored definition has one
of its disks. So this memory has no stamp, however long the disk has been plugged in.

It would be right to restore it, as in the control, which plugs the disk in with `--persistent`.
"""

from rigs.site_rig import main


def story(site, is_control):
    site.remove_web()
    site.boot("ash", "db", [site.file_device("ash", "db", "vda")])
    site.make_disk("ash", "data")
    device = site.put("data.xml", site.device("ash", "data", "vdb"))
    site.sh("ash", f"virsh attach-device db {device} {'--persistent' if is_control else '--live'}")
    site.sh("ash", "sleep 15; virsh managedsave db")
    if site.sh("ash", "virsh start db", check=False).returncode:
        return "nothing has used the disk since the save, and the memory is refused"


main(story)
