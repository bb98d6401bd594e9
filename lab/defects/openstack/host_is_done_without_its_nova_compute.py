"""A rollout's patch needs no reboot, and leaves nova-compute stopped, as an upgrade does whose driver no longer fits.

The host is back only once its nova-compute reports (P201). Instead it is done at once, on the strength of a heartbeat from
before the patch. The control's patch also reboots the host.
"""

from rigs.cloud_rig import play

play("""
started = tidewater("rollout", "start", "--host", "cedar", "--max-out", "1", "--soak", "0", "--expect-reboot" if CONTROL else "--no-reboot")
def show():
    return tidewater("rollout", "show", started["id"])
def state():
    return show()["hosts"][0]["state"]
def mend():
    subprocess.run(["tidewater", "rollout", "cancel", started["id"], *ACCESS], capture_output=True)
    on("cedar", "mv /root/broken /etc/nova/nova.conf; systemctl reset-failed; systemctl restart nova-compute")
    tidewater("host", "uncordon", "cedar")
    until("nova-compute", lambda: service("cedar")["state"] == "up" and service("cedar")["status"] == "enabled")
atexit.register(mend)
until("the host", lambda: state() == "ready")
time.sleep(25)
tidewater("rollout", "take", started["id"], "--host", "cedar")
on("cedar", "systemctl stop nova-compute; mv /etc/nova/nova.conf /root/broken")
time.sleep(15)
if CONTROL:
    on("cedar", "systemd-run -q --on-active=1s --timer-property=AccuracySec=1ms systemctl reboot")
tidewater("rollout", "done", started["id"], "--host", "cedar")
if within(45, lambda: state() == "done"):
    defect("cedar is done, although its nova-compute is " + on("cedar", "systemctl is-active nova-compute || true").strip())
""", "the host is not done")
