"""After `registry restore`, the libvirt service destroys and undefines a sound, running VM.

web has a second disk with its label, which it does not use. ash fails, web is failed over to birch, and the registry is
backed up while ash is away. ash returns, and web is moved back. The registry is then restored as docs/registry.md says.
Its entry still has a leftover of web on ash. The roll call shows that ash holds the disk that web runs on, but that counts
only if every disk with the label is attached there. So the real VM is taken for the leftover, and removed.

It would be right to leave it running (P82, P81), as in the control, which has no unused disk.
"""

import time

from rigs.site_rig import expect, main, until

HOSTS = ["ash", "birch", "cedar"]


def story(site, is_control):
    site.protect("web", "birch")
    if not is_control:
        site.make_disk("birch", "spare", vm="web")
    time.sleep(3)
    site.link("ash", "down")
    time.sleep(12)
    site.tw("failover --host ash --wait")
    expect(until(lambda: site.boots("web") > 1, 90), "web to boot on birch")
    site.tw(f"registry backup {site.shared}/registry.json")
    site.link("ash", "up")
    expect(until(lambda: site.state("ash", "web") == "absent", 60), "the old domain to be removed")
    expect(until(lambda: not site.tw("vm move web --to ash --wait", False, True).returncode, 60), "a move back")
    expect(site.writes("web"), "web to write on ash")
    print("Before the restore, web is", site.state("ash", "web"), "on ash")
    site.restore_registry(f"{site.shared}/registry.json")
    if until(lambda: not site.state("ash", "web").startswith("running"), 45):
        time.sleep(15)
        site.tw("vm show web", check=False)
        site.tw("alerts", check=False)
        return f"the restore has ended the running VM, which is now { {it: site.state(it, 'web') for it in HOSTS} }"
    expect(site.writes("web"), "web to write")


main(story)
