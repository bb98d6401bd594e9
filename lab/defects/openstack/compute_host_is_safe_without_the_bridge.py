"""A server with only a local disk runs on ash, and no server has a volume. The bridge is down, and the controllers restart.

`host wait --safe` must call no compute host safe (P202). Instead the new leader knows nothing of Nova, and calls ash safe.
The control leaves the controllers running.
"""

from rigs.cloud_rig import play

play("""
server = Server(None)
atexit.register(discard, server)
time.sleep(10)
on("control", "systemctl stop tidewater-bridge")
atexit.register(on, "control", "systemctl start tidewater-bridge")
if not CONTROL:
    on("control", f"systemctl restart {CONTROLLERS}")
    until("the hosts", are_hosts_up)
tidewater("host", "cordon", "ash")
atexit.register(tidewater, "host", "uncordon", "ash")
waited = subprocess.run(["timeout", "40", "tidewater", "host", "wait", "ash", "--safe", *ACCESS], capture_output=True, text=True)
print(waited.returncode, waited.stdout, waited.stderr)
if waited.returncode == 0:
    defect(f"ash is called safe, although it is {service('ash')['status']} in Nova, and its server is {server.show()['status']}")
""", "ash is not called safe")
