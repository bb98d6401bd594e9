"""A host's data directory is copied to a new drive in two passes, the first while a disk is being made from a template, and the second after the agent has
stopped. Neither pass deletes files, as with `cp -a` or `rsync -a`. So the complete copy still has the empty file `filling`, and the agent deletes the disk's
only copy when it starts. With `control`, the first pass comes after the disk has been made."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create debian --size 4M --host birch'); put('debian', os.urandom(4 << 20)); tw('rack set rbirch --uplink 1MB'); time.sleep(1)
def images(): return glob.glob(f'{ROOT}/ash/copies/*/*.raw*')
def copy(): sp.run(['cp', '-aT', '--remove-destination', f'{ROOT}/ash', f'{ROOT}/new'])
creation = background('disk', 'create', 'db', '--from', 'debian', '--host', 'ash'); assert until(images, 10)
if CONTROL: creation.wait()
copy(); assert creation.wait() == 0; put('db', b'2' * 4096)
agents['ash']['p'].terminate(); agents['ash']['p'].wait(); copy()
shutil.rmtree(f'{ROOT}/ash'); os.rename(f'{ROOT}/new', f'{ROOT}/ash'); assert images()
start_agent('ash'); time.sleep(2); hosts_up('ash'); until(lambda: show()['serving'], 8); print(images(), copies(), alerts())
if images(): assert contents('db')[:1] == b'2'
verdict(not images(), 'the agent has deleted the only copy of a complete disk', 'the disk is served')
