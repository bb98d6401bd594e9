"""A host is dead, and the controller has restarted since. No host that is evacuated then becomes safe to power off, although its disks are attached elsewhere, so that the dead
host can have no guest of them. With `control`, the controller does not restart."""
import json

from rigs.cluster import (
    BIN,
    ENV,
    IS_CONTROL,
    ROOT,
    agent,
    await_,
    create,
    run,
    spawn,
    start,
    started,
    tw,
    verdict,
)

agent('ash'); agent('birch'); dead = agent('cedar'); start(); controller = started[-1]
create('db', 'ash', 4); tw('disk attach db --host birch')
dead.kill()
if not IS_CONTROL: controller.terminate(); controller.wait(); spawn(f'{BIN} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store')
await_('two hosts', lambda: (it := run('host list --json')).returncode == 0 and [host['up'] for host in json.loads(it.stdout)] == [True, True, False])
tw('evacuate --host ash --wait')
wait = run('host wait ash --safe', 20)
verdict(wait.returncode, f'ash is not safe after 20 s: {wait.said[:200]}', 'ash is safe')
