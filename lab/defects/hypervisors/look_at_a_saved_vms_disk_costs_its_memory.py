"""While `web` is saved, `qemu-img info` looks at its disk through the attachment's socket, and writes nothing.

That is a new run, so the memory is refused. Version 10 restores it on an operator's word, and now nothing does.

The control gives the same word, and nothing has looked at the disk.
"""

from rigs.site_rig import main


def story(site, is_control):
    site.sh("ash", "sleep 2; virsh managedsave web; sleep 2")
    if not is_control:
        uri = site.json("disk attach web --host ash")["nbd_socket_uri"]
        site.sh("ash", f"qemu-img info '{uri}' >/dev/null; sleep 2")
    site.sh("ash", "cd /var/lib/tidewater-libvirt; mkdir -p trusted; touch trusted/web")
    if site.sh("ash", "virsh start web", check=False).returncode or not site.writes("web"):
        return "nothing has written since the save, and an operator's word does not restore the memory"


main(story)
