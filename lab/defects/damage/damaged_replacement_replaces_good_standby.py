"""birch has the sound sync standby of db, and is prepared for an evacuation. A block of the prepared replacement on cedar goes bad, and
`disk verify` finds that. A move to such a copy would fail and start again. But the evacuation makes the damaged copy the standby,
retires the sound one, and exits 0. When the owner dies, the failover is refused, and `disk recover` gives the damaged block."""
from rigs.controllers import *
from rigs.hidden_damage import damage_unnoticed
import glob
start('ash birch cedar')
tw('disk create db --size 16M --host ash'); write('ash', 'db', 7)
tw('standby add db --to birch --sync'); current('db')
evacuation = tw('evacuate --host birch --prepare --wait')['id']
tw('disk verify db')
image = glob.glob(f'{ROOT}/cedar/copies/*/image.raw')[0]
assert until(lambda: open(image, 'rb').read(1) == b'\7', 20)
damage_unnoticed(image, 0)
assert run('disk verify db').returncode == 1 and ('copy_differs', 'db', 'cedar') in alerts()
result = run(f'evacuation start {evacuation} --wait', timeout=30); time.sleep(2)
standby = disk('db')['standby']
print('evacuation start --wait: exit', result.returncode, '; standby:', standby['host'], standby['promotion_obstacle'])
kill_host('ash')
failover = run('failover --host ash')
value = read(disk('db')['owner'], 'db') if failover.returncode == 0 else read(tw('disk recover db --as db2')['owner'], 'db2')
print(f'failover: exit {failover.returncode}; the block was 0x7, and is {value:#x}')
verdict(value != 7, 'an evacuation replaced a sound standby with one that was known to be damaged', 'the disk survived with the right data')
