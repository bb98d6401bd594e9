"""On a host with many domains, backups of a VM that was defined on NBD still exit 0 long after an external snapshot (P70).

The survey reads only one stored definition again in each round, so `under_overlays` lags by one round for each domain.
It would be right to read the definition whenever the running domain has changed. The control has no other domains.
"""

import time

from rigs.site_rig import expect, main


def story(site, is_control):
    site.remove_web()
    site.make_disk("ash", "root", "db")
    if not is_control:
        other = "<domain type='qemu'><name>other$n</name><memory>65536</memory><os><type>hvm</type></os></domain>"
        site.sh("ash", f'for n in $(seq 40); do echo "{other}" | virsh define /dev/stdin; done; sleep 5', quiet=True)
    site.boot("ash", "db", [site.device("ash", "root", "vda", "nbd")])
    site.sh("ash", "virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=/srv/images/overlay.qcow2")
    time.sleep(15)
    expect(site.writes("db"), "the guest to write")
    if site.tw("backup begin --vm db --name one", check=False, quiet=True).returncode == 0:
        return "the guest has synced files to an overlay for 15 s, and a backup without them exits 0"


main(story)
