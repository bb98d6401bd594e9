"""An imported disk leaves its file by a plain move, on a host whose drive takes 200 ms for each request. The operator runs `host wait --safe`.
The host is shut down in good order a moment after that command has ended. Nothing touches the file, so `disk recover` must work after the reboot."""
from rigs.drive import *
from rigs.rig import *
MIB = 1 << 20
ash = Drive('ash', '1G', 'xfs'); start()
path, data = f'{ash.dir}/db.raw', b'\x11' * (128 * MIB)
with open(path, 'wb') as f: f.write(data); os.fsync(f.fileno())
sh(f'dd if={path} iflag=nocache count=0')
tw(f'disk import db --path {path} --host ash'); tw('host cordon ash')
moving = tw('move start db --to birch --hold')['id']; assert until(lambda: tw(f'move show {moving}')['state'] == 'ready', 60)
ash['delay_micros'] = 200_000
tw(f'move complete {moving}'); tw('host wait ash --safe')
agents['ash']['p'].terminate(); agents['ash']['p'].wait(60); ash['delay_micros'] = 0; ash.unmount()
ash.mount(); agent('ash'); assert until(lambda: all(host['up'] for host in tw('host list')), 20); tw('host uncordon ash', check=False); time.sleep(2)
r = sp.run([BIN, *'disk recover db --as db-2 --from ash --json'.split()], env=ENV, capture_output=True, text=True, timeout=60)
verdict(r.returncode, f'the host was called safe, and its untouched copy is now refused: {r.stderr.strip()}', 'the disk is recovered')
