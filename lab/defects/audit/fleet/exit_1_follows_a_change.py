"""Exit 1 is to mean that nothing has changed. `evacuate --exec` exits 1 if its command fails, although it has cordoned the host."""
from fleet_rig import *

add_host('ash'); add_host('birch'); start_controller(); fill('db', 'ash', 1)
done = say(f'evacuate --host ash --exec {"true" if IS_CONTROL else "false"}')
assert done.returncode != 2
verdict(done.returncode == 1 and host('ash')['cordoned'], 'the command exited 1, and the host is cordoned', f'the command exited {done.returncode}')
