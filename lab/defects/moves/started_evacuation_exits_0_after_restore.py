"""The registry is backed up while an evacuation is prepared. `evacuation start --wait` then runs, and the registry is lost and restored. The
command, which outlasts that, sees `prepared` again and exits 0, although the disk is still on the host. With `control`, the controller only restarts."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash'); put('db', b'1' * 4096)
id = tw('evacuate --host ash --prepare --hold --wait')['id']; backup = back_up()
command = background('evacuation', 'start', id, '--wait'); assert until(lambda: tw(f'evacuation show {id}')['state'] == 'running'); time.sleep(1)
stop_controller() if CONTROL else restore(backup)
start_controller(); until(lambda: command.poll() is not None, 25); code = command.poll(); command.kill()
print('evacuation start --wait: exit', code, '; owner:', show()['owner'], '; state:', tw(f'evacuation show {id}')['state'])
verdict(code == 0 and show()['owner'] == 'ash', '`evacuation start --wait` has exited 0, and the disk has not left', 'it has not exited 0')
