"""One disk of a protected VM has been moved alone. The standbys' host is then prepared and evacuated. The evacuation waits, and says "Run `tidewater vm move web`".

That command names no host, chooses the guest's, which is getting the new standbys, and refuses its own choice, at every try. The evacuation does not end, and the VM has no current
common point. It should choose another host. The control names one with --to, and all then ends well."""
import sys

from rigs.probe_rig import *

ash, birch, cedar, elm = fleet('ash birch cedar elm', size='200M')
for disk in 'ab': make(disk, cedar, flags='--vm web'); tw(f'disk attach {disk} --host cedar')
tw('vm move web --to ash --wait'); tw('vm protect web --to birch'); assert until(lambda: is_current('a') and is_current('b')); tw('move start b --to elm --wait'); time.sleep(2)
id = tw('evacuate --host birch --prepare --wait')['id']; tw(f'evacuation start {id}'); time.sleep(3); say(tw(f'evacuation show {id}')['blocked'])
for _ in range(10):
    if (answer := ask('vm move web --wait' + ' --to elm' * ('control' in sys.argv))).code == 0: break
    time.sleep(1)
leave(0, 'ok: the evacuation has ended') if ask(f'evacuation show {id} --wait', 15).code == 0 else leave(1, f'DEFECT: the evacuation waits, and `vm move web` gives {answer}')
