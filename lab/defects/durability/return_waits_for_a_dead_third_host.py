"""An imported disk has left ash, which reboots, begins to compare the file with its digest, and dies. The disk's next host is evacuated too. The return to that host never starts,
because ash's last report says that it is still comparing. With `control` ash dies after the comparison."""
from drive import *
from rig import *
import ctypes
ash = Drive('ash', '512M'); start(names=('ash', 'birch', 'cedar'))
path = f'{ash.dir}/db.raw'
with open(path, 'wb') as f: f.write(b'\x11' * (128 << 20))
tw(f'disk import db --path {path} --host ash'); tw('evacuate --host ash --wait'); tw('host wait ash --safe')
agents['ash']['p'].terminate(); agents['ash']['p'].wait(20); ash.unmount(); ash.mount(); agent('ash')
def reader():
    try: return tids('ash', 'digest')
    except OSError: return []
assert until(reader, 30, 0.002); thread = reader()[0]
if 'control' in sys.argv: assert until(lambda: not reader(), 60)
else: # A stopped thread stands for a large file.
    time.sleep(0.02); ptrace = ctypes.CDLL(None).ptrace; assert ptrace(0x4206, thread, 0, 0) == 0 and ptrace(0x4207, thread, 0, 0) == 0
time.sleep(4); agents['ash']['p'].kill()
if 'control' not in sys.argv:
    while os.WIFSTOPPED(os.waitpid(thread, 0x40000000)[1]): pass
second = tw('disk show db')['owner']; back = tw('evacuation return ' + tw(f'evacuate --host {second} --wait')['id'])['id']
is_back = until(lambda: tw(f'evacuation show {back}')['state'] == 'completed', 30, 0.2)
verdict(not is_back, f'the return to {second} does not end: {tw(f"evacuation show {back}")["blocked"]}', 'the disk is back')
