"""`virsh start` hangs for as long as the agent is down, if that has died in the seconds before (Q77).

The controller still counts the host as up and has its report of the socket, so the hook admits the boot. QEMU then waits for the socket
without a limit. It would be right to fail within ten seconds, as in the control, which waits until the agent has been missed.
"""

from rigs.site_rig import main


def story(site, is_control):
    site.sh("ash", "virsh autostart web --disable; virsh destroy web; sleep 2; systemctl mask --runtime tidewater-agent")
    site.sh("ash", "systemctl kill --signal KILL tidewater-agent; systemctl stop tidewater-agent" + ("; sleep 15" if is_control else ""))
    if site.sh("ash", "virsh start web", check=False, seconds=30).returncode == 124:
        site.tw("vm show web", check=False)
        return f"`virsh start` has not ended after 30 s, and the domain is {site.state('ash', 'web')}"


main(story)
