"""An imported disk moves away, and its file stays as a stale copy. The operator copies another image over that file. `disk recover --from` then
exits 0 with the other image's bytes, and dates them as the disk's. A return notices the same change. With `rename`, a new file is put in its
place and the agent restarts. With `control`, the file is left alone."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
begin('ash', 'birch'); file = f'{ROOT}/db.raw'; open(file, 'wb').write(b'1' * (4 << 20)); open(f'{ROOT}/other.raw', 'wb').write(b'X' * (4 << 20))
tw(f'disk import db --path {file} --host ash'); in_place.upgrade(tw); tw('evacuate --host ash --wait'); tw('host wait ash --safe')
if 'rename' in sys.argv: os.rename(f'{ROOT}/other.raw', file); agents['ash']['p'].terminate(); agents['ash']['p'].wait(); start_agent('ash'); time.sleep(3)
elif not CONTROL: sp.check_call(['cp', f'{ROOT}/other.raw', file])
in_place.upgrade_ash(tw)
recovered = run('disk recover db --as db-2 --from ash')
if recovered.returncode: verdict(CONTROL, 'a sound copy is refused', 'the recovery is refused')
source, data = json.loads(recovered.stdout)['recovered_from'], contents('db-2'); print(source, data[:4], alerts())
verdict(data != b'1' * (4 << 20) and not source['is_unfinished'] and not source['may_be_overtaken'], '`disk recover` gives bytes that the disk never had, with no warning', 'the bytes are right, or come with a warning')
