"""ash is evacuated, and `host wait --safe` exits 0. Its VM is shut off, and is still attached there. `disk create --vm web` without
--host then chooses ash, although a cordon keeps automatic placement away. The operator powers ash off, with that disk on it."""
from rigs.controllers import *
start('ash birch')
tw('disk create root --size 16M --host ash --vm web'); tw('disk attach root --host ash')
tw('evacuate --host ash --wait'); tw('host wait ash --safe')
result = run('disk create data --size 16M --vm web')
owner = json.loads(result.stdout).get('owner')
print('cordoned:', [h['name'] for h in tw('host list') if h['cordoned']], '; the new disk is on', owner)
verdict(owner == 'ash', 'automatic placement put a new disk on a cordoned host that had been called safe to power off', 'the cordon held')
