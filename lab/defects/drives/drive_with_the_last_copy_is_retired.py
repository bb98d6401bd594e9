"""`host retire-drive` gives up a disk's last copy without `--force` (P77).

A disk has moved from a drive of ash to birch, and birch has died. `disk discard-copy` refuses to give up the stale copy, because it may be all that is left.
Retiring its drive exits 0, and `disk recover` then has nothing to read. With `control`, the drive is not retired."""
from rigs.operator_rig import *
start_controller(); os.mkdir(f'{ROOT}/second'); start_agent('ash', '--drive', f'{ROOT}/second'); start_agent('birch'); hosts_up('ash', 'birch')
assert until(lambda: [d['id'] is not None for d in tw('host drives ash')] == [True, True], 20), tw('host drives ash')
tw('disk create db --size 4M --host ash'); put('db', b'\1' * 4096); tw('move start db --to birch --wait')
drive = next(d for d in tw('host drives ash') if glob.glob(f'{d["path"]}/copies/*/image.raw'))
kill('birch'); assert until(lambda: 'host_down' in alerts(), 30)
assert run('disk discard-copy db --host ash').returncode == 1
if not CONTROL: retired = run(f'host retire-drive ash {drive["id"]}'); print('retire-drive exited', retired.returncode, retired.stderr); time.sleep(2)
recovered = run('disk recover db --as new --from ash'); print(recovered.stderr)
verdict(recovered.returncode != 0, 'the last copy was given up without --force', 'the disk was recovered')
