"""A tenant deletes a server while its nova-compute is silent, so its QEMU lives on until Nova's next sweep (up to 30 min).

The tenant transfers the server's volume to a second tenant, who uses it in a server on the same host and stops that.
The deleted guest then reboots. It was fenced, so it must neither read nor write the volume (P58).
`virsh reset` stands for a guest that reboots by itself, as after a panic. The control leaves that out.
`forced_down` only saves the wait until Nova misses the service.
"""

from rigs.cloud_rig import play

play("""
first, second = new_tenant(), new_tenant()
def start(tenant):
    with acting_as(tenant):
        request = {"name": "guest", "flavorRef": "small", "networks": "none", "imageRef": image()}
        server = Server.__new__(Server)
        server.id, server.volumes, server.reports = nova("POST", "servers", {"server": request})["server"]["id"], {}, {}
    atexit.register(discard, server)
    server.wait()
    until("the boot", lambda: server.report("vda"))
    if server.host() != "cedar":
        server.migrate("cedar")
    return server
old, new = start(first), start(second)
def said(server):
    return last_report(on("cedar", f"cat /srv/instances/{server.id}/console.log 2>/dev/null || true"), "vdb")
with acting_as(first):
    volume = Volume()
    old.plug(volume)
before = until("a write", lambda: old.report("vdb"))
# nova-compute also sweeps within a minute of its start.
started = on("cedar", "systemctl show --value --timestamp=unix -p ExecMainStartTimestamp nova-compute")
time.sleep(max(0, int(started[1:]) + 80 - time.time()))
path = f"os-services/{service('cedar')['id']}"
atexit.register(on, "cedar", f"virsh destroy {old.id} 2>/dev/null || true")
on("cedar", "systemctl kill --signal STOP nova-compute")
try:
    nova("PUT", path, {"forced_down": True})
    with acting_as(first):
        old.delete()
    volume.wait("available")
finally:
    on("cedar", "systemctl kill --signal CONT nova-compute")
    nova("PUT", path, {"forced_down": False})
heartbeat = service("cedar")["updated_at"]
until("nova-compute", lambda: service("cedar")["updated_at"] != heartbeat)
assert old.id in on("cedar", "virsh list --uuid"), "Nova has swept the old guest away"
with acting_as(first):
    transfer = cinder("POST", "volume-transfers", {"transfer": {"volume_id": volume.id}})["transfer"]
with acting_as(second):
    cinder("POST", f"volume-transfers/{transfer['id']}/accept", {"accept": {"auth_key": transfer["auth_key"]}})
    new.plug(volume)
    until("writes", lambda: (it := new.report("vdb")) and it.synced > it.found + 20)
    new.act("os-stop", status="SHUTOFF")
last = said(new)
print("the deleted guest still runs:", old.id in on("cedar", "virsh list --uuid"))
if not CONTROL:
    on("cedar", f"virsh reset {old.id} 2>/dev/null || true")
theft = within(25, lambda: (it := said(old)) and it.boot != before.boot and it.synced > it.found + 20 and it)
with acting_as(second):
    new.order("os-start")
again = within(30, lambda: (it := said(new)) and it.boot != last.boot and it)
if theft:
    defect(f"the second tenant's last flushed write was {last.synced}. The first tenant's deleted guest has read "
           f"{theft.found}, and overwritten it up to {theft.synced}. The rightful server is then {new.show()['status']}, "
           f"and {'has' if again else 'does not get'} its volume")
else:
    assert again and last.synced <= again.found <= last.synced + 1, (last, again)
""", "the second tenant finds its own last write")
