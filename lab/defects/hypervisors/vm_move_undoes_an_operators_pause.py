"""A guest that is paused with `virsh suspend` while Tidewater migrates it runs again on its new host.

It would be right for it to stay paused, as it does in the control, which pauses it just before the move.
"""

import time

from rigs.site_rig import expect, main, until


def story(site, is_control):
    site.sh("ash", "virsh migrate-setspeed web 10")
    if is_control:
        site.sh("ash", "virsh suspend web")
    site.tw("vm move web --to birch", quiet=True)
    if not is_control:
        is_sending = lambda: "Data processed" in site.sh("ash", "virsh domjobinfo web", check=False, quiet=True).text
        expect(until(is_sending, 60), "a migration")
        site.sh("ash", "virsh suspend web; virsh domstate web")
    expect(until(lambda: not site.json("vm show web")["moving"], 120), "the move to end")
    time.sleep(3)
    if (state := site.state("birch", "web")).startswith("running"):
        return f"the guest was paused, and is {state} on birch"


main(story)
