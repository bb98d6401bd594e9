"""A host with an attached disk loses power and boots again. The disk waits for its standby's host, which is 3 s slower. A boot script
asks for the disk's export as soon as `host list` shows the host as up, as docs/guests.md tells it to do at each boot of a VM.
If `disk attach` exits 0, the export that it has printed must work once the disk is served. Nothing fails after the command."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); create(ash); protect(birch)
guest = open_uri(tw('disk attach db --host ash')['nbd_uri']); assert put(guest, bytes(4096), 4096)
ash.power_off(); birch.power_off()
assert until(lambda: not any(host['up'] for host in tw('host list')))
ash.power_on(); threading.Timer(3, birch.power_on).start(); hosts_up(ash)
result = run('disk attach db --host ash')
if result.returncode: verdict(False, '', f'the command exited {result.returncode}')
printed = json.loads(result.stdout)['nbd_export']
assert until(lambda: show()['serving'] and is_current(), 40)
later = tw('disk attach db --host ash')['nbd_export']
assert ash.read(export=later) == OLD
verdict(ash.read(export=printed) != OLD, f'`disk attach` exited 0 and printed {printed}, which never worked. The export is {later}', 'the printed export works')
