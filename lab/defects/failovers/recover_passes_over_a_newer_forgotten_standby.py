"""A standby is replaced after the registry's backup. The disk's host is then lost with the registry, and the old standby's host returns. The alert says that
`disk recover` makes a disk from the forgotten standby, but it uses the old one, which lacks later writes. With `control`, the backup knows of the new standby."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 4M --host ash'); put('db', b'1' * 4096); protect('db', 'cedar'); backup = back_up()
kill('cedar'); tw('evacuate --host cedar --wait'); put('db', b'2' * 4096); time.sleep(3)
if CONTROL: backup = back_up()
kill('ash'); restore(backup); start_controller(); start_agent('cedar')
assert until(lambda: (show()['waiting'] or {}).get('command') == 'tidewater host waive ash', 30)
tw('host waive ash'); assert until(lambda: not show()['waiting'], 30); time.sleep(3)
print(tw('disk recover db --as db-2')['recovered_from'], [alert['message'] for alert in tw('alerts')])
verdict(contents('db-2')[:1] != b'2', '`disk recover` passes over the newest standby, which nothing names', 'the newest standby is used')
