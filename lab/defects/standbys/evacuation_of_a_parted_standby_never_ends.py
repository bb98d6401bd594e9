"""One disk of a protected VM is promoted, which parts the VM's standbys, and the VM is moved together again. The host of the other disk's
standby is evacuated while the first one's host is cordoned. The new standby is alone on a third host, so it never gets the common point
that it needs to take over. The evacuation never ends, lists nothing as blocked, and raises no `move_stuck`. Mending does not help.
It passes if the evacuation succeeds, by itself or once the command has been run that it names as it raises that alert.

    control   no host is cordoned, so the new standby joins the other"""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'dane', 'elm', flags=['--replace-standby-after', '30s'])
for disk in 'ab': tw(f'disk create {disk} --size 8M --host dane --vm web'); put(disk, b'1' * 65536)
tw('vm protect web --to birch'); current('a'); current('b'); tw('standby promote a'); tw('vm move web --to cedar --wait'); time.sleep(2)
if not CONTROL: tw('host cordon dane')
evacuation = background('evacuate', '--host', 'birch', '--wait'); procs.append(evacuation); until(lambda: evacuation.poll() is not None, 80, 0.5)
is_explained = any("vm protect" in it["reason"] for it in tw("evacuation list")[-1]["blocked"]) and "move_stuck" in str(alerts())
if is_explained:
    tw(tw("evacuation list")[-1]["blocked"][0]["reason"].split("`")[1].removeprefix("tidewater ")); is_explained = until(lambda: evacuation.poll() == 0, 60, 0.5)
state = f"the evacuation has the exit status {evacuation.poll()}. Blocked: {tw('evacuation list')[-1]['blocked']}. Alerts: {alerts()}"
verdict(evacuation.poll() != 0, state, state)
