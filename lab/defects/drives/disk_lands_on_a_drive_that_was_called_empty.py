"""A host has three drives, and two are to be changed. While the first is emptied onto the second, the operator empties that too. `evacuate --drive --wait` exits 0 at once,
and the relocation goes on, so the disk ends on a drive that is cordoned and was called empty. The command must wait, or the relocation must go elsewhere (P163, P28).

    control   the second drive is emptied after the first"""
from rigs.core_rig import *

# isort: split
import glob

ash, gate = Host('ash', drive=True, size='400M', more=['ext4', 'ext4']), Host('gate')
start(); tw('host cordon gate'); on_first_drive(ash, 'disk create db --size 24M --host ash'); fill(gate.connect('follow/db'), 24); time.sleep(2)
ash.drive['read_delay_micros'] = 80000  # The relocation then takes some seconds, as that of a real disk takes hours.
first = spawn([BIN, 'evacuate', '--host', 'ash', '--drive', ash.dir, '--wait'], 'cli')
second, = await_('the new image', lambda: [it for it in ash.more if glob.glob(f'{it.dir}/copies/*/image.new')]); time.sleep(1.5)
if IS_CONTROL: first.wait(100)
else: assert first.poll() is None, 'the relocation was too quick'
done = run(f'evacuate --host ash --drive {second.dir} --wait'); say('emptying the second drive exits', done.returncode)
say('emptying the first exits', first.wait(100)); time.sleep(10)
verdict(done.returncode == 0 and image('db', 'ash').startswith(second.dir), f'both commands have exited 0, and the disk is on the second drive. Alerts: {alerts()}', 'the disk is on no drive that was called empty')
