"""A host is called safe to power off while a VM on another machine has a run there over TCP.

The disk `db` is attached to cedar. A plain QEMU on ash uses it through cedar's printed `nbd_uri`, and is idle when
cedar's agent restarts. Because cedar has a libvirt service, the controller assumes that libvirt knows all of its guests,
and `host wait cedar --safe` exits 0. Once cedar is off, the client's next write hangs.

It would be right for cedar to stay unsafe until it is detached (P135, P30). The control does not restart the agent.
"""

import subprocess
import time
from pathlib import Path

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.remove_web()
    site.make_disk("birch", "db")
    site.certify("ash", "db")
    export = site.json("disk attach db --host cedar")["nbd_export"]
    image = f"driver=nbd,server.type=inet,server.host={site.address('cedar')},server.port=10809,export={export}"
    command = ["qemu-io", "--object", "tls-creds-x509,id=tls,endpoint=client,dir=/etc/pki/qemu", "--image-opts"]
    log = open(f"{site.logs}/client.log", "w")  # noqa: SIM115
    client = subprocess.Popen(
        site.shells["ash"][:-1] + command + [f"{image},tls-creds=tls,reconnect-delay=600"],
        stdin=subprocess.PIPE,
        stdout=log,
        stderr=log,
        bufsize=0,
    )

    def writes():
        count = lambda: Path(log.name).read_text().count("wrote ")
        before = count()
        client.stdin.write(b"write -f 1M 4k\n")
        return until(lambda: count() > before, 15)

    expect(writes(), "the client to write")
    if not is_control:
        site.sh("cedar", "systemctl restart tidewater-agent")
    time.sleep(3)
    print("The holder:", site.json("disk show db")["holder"])
    if site.tw("host wait cedar --safe", check=False, seconds=30).returncode == 0:
        site.link("cedar", "down")
        while_off = writes()
        site.link("cedar", "up")
        return f"cedar is called safe. The client can write while it is off: {while_off}, and afterwards: {writes() or writes()}"


main(story)
