"""An imported disk is evacuated and returned. After a restore from a backup that was taken before
the return, `disk show` gives a `path` for the owner that does not exist, because the roll call keeps the record's old origin."""
from rigs.loopback import *
os.makedirs(f'{ROOT}/images'); open(f'{ROOT}/images/db.raw', 'wb').write(bytes([OLD]) * (4 << 20))
start_controller()
for name in 'ash', 'birch': start_agent(name, '--allow-import', f'{ROOT}/images')
hosts_up('ash', 'birch'); tw(f'disk import db --path {ROOT}/images/db.raw --host ash')
evacuation = tw('evacuate --host ash --wait')['id']; backup = back_up()
tw(f'evacuation return {evacuation} --wait'); before = show()['copies'][0]['path']
restore(backup); start_controller(); assert until(lambda: show()['owner'] == 'ash' and show()['serving'], 30); time.sleep(2)
after = show()['copies'][0]['path']
verdict(after != before, f'the image is {before}, and `disk show` says {after}', 'the path is right')
