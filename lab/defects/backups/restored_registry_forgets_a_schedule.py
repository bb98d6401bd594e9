"""The registry is backed up, and a schedule of backups is set afterwards. The machine that runs both the controller and the archive's service
is lost, and the registry is restored. No disk is backed up any more, and `backup_overdue` never fires.

P263: the alert fires even if no service runs. "What a restore loses" in docs/registry.md does not name schedules.
With `control`, the registry's backup is taken after the schedule was set."""
from rigs.archive_rig import *

ash = Host('ash'); ctl = start(); place = new_archive(); tw('disk create db --size 8M'); tw(f'registry backup {ROOT}/registry.json')
service = begin(f'archive serve {place} --all --every 3s --keep 1d'); await_('two points', lambda: len(tw(f'archive list {place}')) > 1)
if IS_CONTROL: tw(f'registry backup {ROOT}/registry.json')
service.kill(); ctl.kill(); sh(f'rm -r {ROOT}/store'); tw(f'registry restore {ROOT}/registry.json --store {ROOT}/store'); ctl.boot()
await_('the disk', lambda: show('db')['serving'])
verdict(not until(lambda: 'backup_overdue' in alerts(), 30), f'ten periods have passed with no backup, and the alerts are {alerts()}', 'the alert fires')
