"""A backup of a VM that is being adopted exits 0, and has an image that the guest's disk never was (P70).

`vm adopt` makes an empty disk with the VM's label, which QEMU then fills. `backup begin --vm`, as a nightly job runs it for each VM,
takes that half-filled disk for the guest's. So it does for good after the adoption has been cancelled. The copy is slowed here,
to stand for a large disk.

It would be right to refuse the backup, as for a guest on an overlay. The control lets the adoption end first.
"""

import json

from rigs.site_rig import expect, main, until

MIB = 1 << 20


def story(site, is_control):
    site.remove_web()
    device = site.file_device("ash", "db", "vda")
    site.sh("ash", f"head -c {192 * MIB} /dev/urandom >>/srv/images/db.img")
    site.boot("ash", "db", [device])
    site.tw("vm adopt db --host ash" + (" --wait" if is_control else ""), quiet=True)
    if not is_control:
        site.tw("disk limit db-vda --bandwidth 4MB", quiet=True)
        expect(until(lambda: "Block Copy" in site.sh("ash", "virsh blockjob db vda", quiet=True).text, 30), "a copy")
        site.tw("vm adopt db --cancel", check=False)
        expect(until(lambda: "Block Copy" not in site.sh("ash", "virsh blockjob db vda", quiet=True).text, 60), "its end")
        expect("db.img" in site.sh("ash", "sleep 3; virsh domblklist db").text, "the guest to be on its original")
        site.tw("disk limit db-vda --bandwidth none", quiet=True)
    begun = site.tw("backup begin --vm db --name nightly --json", check=is_control)
    if begun.returncode:
        return None
    site.sh("ash", f"tidewater tls issue {site.shared}/ca --role operator --name backups --out /root/tls", quiet=True)
    _, _, server, export = json.loads(begun.stdout)["disks"][0]["uri"].split("/", 3)
    host, port = server.split(":")
    tls = "--object tls-creds-x509,id=tls,endpoint=client,dir=/root/tls"
    source = f"driver=nbd,server.type=inet,server.host={host},server.port={port},export={export},tls-creds=tls"
    site.sh("ash", f"qemu-img convert {tls} --image-opts '{source}' -O raw /srv/images/backup.img")
    site.tw("backup end --vm db --name nightly")
    # The guest writes only to the first 64 MiB.
    if site.sh("ash", f"cmp -i {64 * MIB} /srv/images/backup.img /srv/images/db.img", check=False).returncode:
        return "`backup begin --vm` and `backup end` exit 0, and the backup lacks data that the guest's disk has always had"


main(story)
