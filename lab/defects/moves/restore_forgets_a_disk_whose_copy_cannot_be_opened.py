"""A disk is made after the registry's backup. Its host loses power, and its copy then cannot be opened, because a small file is damaged. The image is whole. The registry is restored.
The agent reports that copy, but no record is made for it. There "is no disk db", no alert fires, `evacuate --wait` exits 0, and the host is called safe to power off, so nothing stops an operator from erasing it.

Right: the disk is listed, or an alert names it. With `control`, the controller is only restarted."""
from rigs.oncall_rig import *

cluster('ash birch')
tw(f'registry backup {ROOT}/registry.json')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); time.sleep(2)
kill(controllers[0]); down('ash')
with open(os.path.dirname(images('ash')[0]) + '/state', 'r+b') as file: file.write(b'X' * os.path.getsize(file.name))
if CONTROL: ctl()
else: restore_registry(f'{ROOT}/registry.json')
up('ash'); hosts_up('ash')
is_known = until(lambda: tw('disk list') or any('db' in message for *_, message in alerts()), 20, .5)
say('disk show db'); say('alerts')
if is_known: verdict(False, '', 'db is known')
codes = [say(line, 20).returncode for line in ('evacuate --host ash --wait', 'host wait ash --safe')]
verdict(True, f'ash has the only copy of db, which no list and no alert names. `evacuate --wait` and `host wait --safe` exit {codes}', '')
