"""A VM on NBD migrates from ash and is idle. The disk is also attached to a third host, for a migration that was abandoned. The agent on ash is down when
the old hypervisor ends, and 45 s later the VM is booted again there and writes. The migrated VM must then be fenced, but writes from its old cache (P59).

    later     the abandoned attachment is the newest, and not the one in between
    between   no agent is down, and the second boot is on the abandoned destination, which has had no hypervisor before
    soon      with `between`: it follows the migration at once
    control   there is no third attachment"""
from clients_rig import *
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash'); export = attach('ash')
source = connect('ash', export); assert writes(source, OLD, 5)
if not IS_CONTROL and 'later' not in sys.argv: abandoned = attach('birch', '--migrating')
migrated = connect('cedar', attach('cedar', '--migrating')); assert reads(migrated) == 0
if not IS_CONTROL and 'later' in sys.argv: attach('birch', '--migrating')
if 'between' in sys.argv: source.shutdown()
else: kill('ash'); start_agent('ash')
time.sleep(1 if 'soon' in sys.argv else 25 if 'between' in sys.argv else 45)
boot = connect('birch', abandoned) if 'between' in sys.argv else connect('ash', export); assert reads(boot, 5) == OLD
has_boot_written, has_migrated_written = writes(boot, OTHER, 5), writes(migrated, NEW, 6)
told = f'the second boot can write: {has_boot_written}; the migrated guest can then write: {has_migrated_written}'
verdict(has_boot_written and has_migrated_written, told, told)
