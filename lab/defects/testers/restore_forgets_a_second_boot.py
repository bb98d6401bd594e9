"""A VM on NBD migrates from ash through birch to cedar without writing, and is idle. It is booted again on birch. The registry is restored from a backup
that was made just before that boot, which then writes. The migrated VM must be fenced, but writes from its old cache (P59).

    restart   the owner's agent is restarted while the controller is down
    older     the backup is from before both migrations
    control   the controller is only restarted"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash')
source = connect('ash', attach('ash')); assert writes(source, OLD, 5); older = back_up('older')
export = attach('birch', '--migrating'); passing = connect('birch', export); assert reads(passing) == 0; source.shutdown()
migrated = connect('cedar', attach('cedar', '--migrating')); assert reads(migrated) == 0; passing.shutdown()
backup = back_up(); time.sleep(1)
boot = connect('birch', export); assert reads(boot, 5) == OLD
if IS_CONTROL: stop_controller()
else: restore(older if 'older' in sys.argv else backup)
if 'restart' in sys.argv: kill('ash'); start_agent('ash')
start_controller()
has_boot_written = writes(boot, OTHER, 5, wait=60); has_migrated_written = writes(migrated, NEW, 6, wait=20)
told = f'the second boot can write: {has_boot_written}; the migrated guest can then write: {has_migrated_written}'
verdict(has_boot_written and has_migrated_written, told, told)
