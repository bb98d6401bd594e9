"""`evacuate --exec` exits 1 if its command fails, although it has cordoned the host. The promise said that exit 1 means that nothing has changed.
Right: a refusal changes nothing, and a failure says what it has left behind."""
from rigs.fleet_rig import *

add_host('ash'); add_host('birch'); start_controller(); fill('db', 'ash', 1)
refused = say('evacuate --host ash --host oak')
if refused.returncode != 1 or host('ash')['cordoned']: verdict(True, f'a refused evacuation exited {refused.returncode}, or has cordoned a host', '')
done = say(f'evacuate --host ash --exec {"true" if IS_CONTROL else "false"}')
assert done.returncode == (0 if IS_CONTROL else 1) and host('ash')['cordoned']
verdict(done.returncode and 'cordoned' not in done.stdout + done.stderr, 'the command exited 1, and does not say that the host is cordoned', f'the command exited {done.returncode}')
