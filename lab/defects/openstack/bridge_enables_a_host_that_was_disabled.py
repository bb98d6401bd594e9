"""Two hosts are uncordoned, and the first one's nova-compute is slow to answer. Meanwhile an operator disables the second in Nova.

That host must stay disabled (P200). Instead the bridge enables it, from a list that it has read before.
In the control the operator comes first.
"""

from rigs.cloud_rig import play

play("""
first, second = [it["host"] for it in nova("GET", "os-services?binary=nova-compute")["services"]][:2]
path = f"os-services/{service(second)['id']}"
atexit.register(nova, "PUT", path, {"status": "enabled"})
for host in first, second:
    tidewater("host", "cordon", host)
    until("the bridge", lambda: service(host)["status"] == "disabled")
time.sleep(3)
def disable():
    nova("PUT", path, {"status": "disabled", "disabled_reason": "a fan is broken"})
if CONTROL:
    disable()
on(first, "systemctl kill --signal STOP nova-compute")
try:
    # Both orders must reach the bridge together.
    on("control", "systemctl kill --signal STOP tidewater-bridge")
    for host in first, second:
        tidewater("host", "uncordon", host)
    on("control", "systemctl kill --signal CONT tidewater-bridge")
    until("the bridge", lambda: service(first)["status"] == "enabled")
    disable()
finally:
    on(first, "systemctl kill --signal CONT nova-compute")
if within(20, lambda: service(second)["status"] == "enabled"):
    defect(f"{second}, which an operator has disabled for a broken fan, is enabled")
""", "the host stays disabled")
