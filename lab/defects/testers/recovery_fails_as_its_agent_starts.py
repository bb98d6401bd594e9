"""`disk recover` is asked for just as the agent with the old copy restarts. That agent hears of the new disk before it has opened the old copy, so the
command fails and says that the copy is gone. With `control`, the agent does not restart."""
from operator_rig import *
begin('ash', 'birch'); names = [f'db{number}' for number in range(60)]
for name in names: tw(f'disk create {name} --size 1M --host ash')
tw('evacuate --host ash --wait'); tw('host uncordon ash'); errors = []
for attempt in range(3):
    if not CONTROL: kill('ash')
    recoveries = [background('disk', 'recover', name, '--as', f'{name}-{attempt}', '--from', 'ash') for name in names[-8:]]
    assert until(lambda: show(f'{names[-1]}-{attempt}'), 10)
    if not CONTROL: start_agent('ash')
    errors += [error for error in (recovery.communicate()[1] for recovery in recoveries) if 'is gone' in error]
verdict(errors, f'{len(errors)} recoveries say that a copy is gone which is there', 'no copy is said to be gone')
