"""A guest that is paused with `virsh suspend` just before its migration's last pass runs again on its new host.

It would be right for it to stay paused, as it does in the control, whose migration goes on for some seconds after the pause.
"""

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.sh("ash", "virsh migrate-setspeed web 1")
    site.tw("vm move web --to birch", quiet=True)
    is_sending = lambda: "Data processed" in site.sh("ash", "virsh domjobinfo web", check=False, quiet=True).text
    expect(until(is_sending, 60), "a migration")
    # All that is left then fits into the allowed pause, so the last pass begins at once.
    hurry = "migrate-setspeed web 10" if is_control else "migrate-setmaxdowntime web 2000000; migrate-setspeed web 10000"
    site.sh("ash", f"virsh 'suspend web; {hurry}'")
    expect(until(lambda: not site.json("vm show web")["moving"], 120), "the move to end")
    if until(lambda: site.state("birch", "web").startswith("running"), 3):
        return "the guest was paused, and runs on birch"
    expect(site.state("birch", "web").startswith("paused"), "the guest on birch")


main(story)
