"""A failover starts a VM whose old guest still writes to the same shared file, if that drive is in <qemu:commandline>.

docs/libvirt.md says that a VM with "writable storage which Tidewater cannot fence" is only defined. But only <devices> is looked at, and
<qemu:commandline> is the usual way to give a guest what libvirt lacks, such as an emulated NVMe drive. The file here has no locks, like
a LUN. ash is cut off and failed over, and both guests then have the file open for writing.

It would be right to define the VM and not to start it, as in the control, which has the same file as a <disk>. It needs site_rig.py.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    path = f"{site.shared}/lun.img"
    site.sh("ash", f"virsh destroy web; mkfs.ext4 -q -b 4096 {path} 64M; chmod 666 {path}")
    xml = site.sh("ash", "virsh dumpxml --inactive web", quiet=True).stdout
    if is_control:
        disk = f"<disk type='file'><driver name='qemu' type='raw'/><source file='{path}'/><target dev='vdb' bus='virtio'/><shareable/></disk>"
        xml = xml.replace("</devices>", disk + "</devices>")
    else:
        words = ["-drive", f"file={path},file.locking=off,format=raw,if=none,id=lun", "-device", "virtio-blk-pci,drive=lun,addr=0x10"]
        words = "".join(f"<qemu:arg value='{word}'/>" for word in words)
        xml = xml.replace("</domain>", f"<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>{words}</qemu:commandline></domain>")
    site.sh("ash", f"virsh define {site.put('lun.xml', xml)}; virsh start web")
    expect(site.writes("web", "vdb", 90), "the guest to write to the file")
    site.protect("web", "birch")
    time.sleep(4)
    site.link("ash", "down")
    time.sleep(12)
    failover = site.tw("failover --host ash --wait", check=False)
    until(lambda: site.console("web").count("found vdb") > 1, 10 if failover.returncode else 90)
    running = [host for host in site.shells if site.state(host, "web").startswith("running")]
    if len(running) > 1:
        return f"the failover exits {failover.returncode}, and the guests on {' and '.join(running)} have both mounted the shared file"
    return None


main(story)
