"""A disk's host is lost with the registry, whose backup is older than the disk's standby. The alert says to waive that host. From then on `disk recover`
says that no copy is left, `force-start` is refused, and neither `disk show` nor an alert names the standby, which is the only copy. It comes back only after
`host remove`, which the runbook has after the recovery. With `control`, the backup knows of the standby."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create db --size 4M --host ash')
if not CONTROL: backup = back_up()
protect('db', 'birch'); put('db', b'2' * 4096); time.sleep(3)
if CONTROL: backup = back_up()
kill('ash'); restore(backup); start_controller(); assert until(lambda: show()['waiting']['command'] == 'tidewater host waive ash' if show()['waiting'] else False, 30)
tw('host waive ash'); time.sleep(10)
recovered = run('disk recover db --as db-2 --from birch'); print(recovered.stderr.strip(), copies(), alerts())
verdict(recovered.returncode, '`disk recover` denies that the only copy exists', 'the disk is recovered')
