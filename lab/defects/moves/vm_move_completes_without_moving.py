"""ash is evacuated and uncordoned. The controller's wall clock is then set back by ten minutes, as an election can do too. `vm move web
--to ash --wait` exits 0 as `completed` and has moved nothing, because by the wall clock the old evacuation has ended after this move
began, so ash counts as not to be filled. Returns are judged by the same rule. Needs libfaketime."""
from rigs.controllers import *
import glob
clock = f'{ROOT}/clock'; open(clock, 'w').write('+0')
plain = dict(ENV)
ENV.update(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=clock, FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
controller(); ENV.clear(); ENV.update(plain)
agent('ash'); agent('birch'); hosts_up('ash', 'birch')
tw('disk create root --size 16M --host ash --vm web')
tw('evacuate --host ash --wait'); tw('host uncordon ash')
open(clock + '.new', 'w').write('-600'); os.rename(clock + '.new', clock); time.sleep(3)
result = run('vm move web --to ash --wait')
print('vm move: exit', result.returncode, json.loads(result.stdout).get('state'), '; the disk is on', disk('root')['owner'])
verdict(result.returncode == 0 and disk('root')['owner'] != 'ash', '`vm move --wait` exited 0 and moved nothing', 'the exit code was true')
