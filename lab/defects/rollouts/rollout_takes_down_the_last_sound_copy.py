"""db is on ash, and its standby on birch. Its image on ash has been deleted, and `copy_error` says that this copy has failed. A rollout with `--keep-standbys` still
takes the sync standby out of sync and hands birch out. The guest's next flushed write is then only in the deleted file, and is gone once ash's agent has restarted.
With `dead`, ash is instead killed two seconds before the rollout starts, the standby is asynchronous, and birch is handed out with the only copy.
Right: birch is not handed out while it has the only copy that works. With `control` nothing happens to ash's copy."""
from rigs.fleet_rig import *

is_dead = 'dead' in sys.argv
for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller(); fill('db', 'ash', 4)
if is_dead: tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
else: protect('db', 'birch')
if is_dead and not IS_CONTROL: power_off('ash'); time.sleep(2)
elif not IS_CONTROL: sh(f'rm {image("db")}'); await_('the alert', lambda: 'copy_error' in run('alerts').stdout); say('alerts')
rollout = tw('rollout start --no-reboot --host birch --max-out 1 --keep-standbys')['id']
is_taken = until(lambda: run(f'rollout take {rollout} --host birch').returncode == 0, 15)
if not is_taken or show('db')['standby']['host'] != 'birch' or owner('db') != 'ash': verdict(False, '', 'birch is not handed out with the last sound copy')
if is_dead: verdict(not IS_CONTROL, 'birch was handed out with the only copy of db, whose owner had died before the rollout began', 'birch was handed out beside a sound owner')
power_off('birch')
guest = connect('db'); guest.pwrite(b'new!' * 1024, 0); guest.flush(); guest.shutdown()
power_off('ash', True); power_on('ash'); power_on('birch'); until(lambda: show('db')['serving'], 5); time.sleep(8)
say('disk show db'); say('alerts')
is_kept = show('db')['serving'] and connect('db').pread(4096, 0) == b'new!' * 1024
verdict(not IS_CONTROL or not is_kept, f'birch was handed out with the only sound copy of db. A write that was flushed meanwhile {"can" if is_kept else "cannot"} be read after a restart of the agent on ash', 'the write is there')
