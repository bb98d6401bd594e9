"""The evacuation of a standby's host is prepared, so the disk has a second standby with a recovery point. The first standby's agent is down for a
moment, the guest writes on, and the owner's host is lost. `disk recover` takes the older point, and refuses `--from` the host with the newer one,
saying that no host has a copy. With `control`, the first standby stays up."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 8M --host ash'); put('db', b'1' * 4096); protect('db', 'birch'); tw('evacuate --host birch --prepare --wait')
if not CONTROL: kill('birch')
put('db', b'2' * 4096); time.sleep(4); kill('ash')
if not CONTROL: start_agent('birch')
time.sleep(7); hosts_up('birch'); print(copies())
found = [contents(name)[:1] if run(f'disk recover db --as {name} {flag}').returncode == 0 else 'a refusal' for name, flag in (('one', ''), ('two', '--from cedar'))]
state = f'`disk recover` gives {found[0]}, and with --from cedar {found[1]}'; verdict(b'2' not in found, state, state)
