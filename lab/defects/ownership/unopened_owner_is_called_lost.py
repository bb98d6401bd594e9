"""The owner's agent restarts, and cannot open its copy for the moment. (Here its image is immutable. A full file system does the same.)
The copy is whole, and has a flushed write that the async standby lacks. A second later `disk show` and `disk_waiting` say that "the
owner's copy is lost", and give `disk force-start --use birch` as the command. An operator who gives it takes the write from the
guest. One who does nothing gets the disk back whole as soon as the copy can be opened, which this story shows."""
import os, sys
from rigs.sites import *
store, ash, birch = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
start_all(); create(ash); protect(birch, '')
cut(ash, birch); assert ash.write(NEW); time.sleep(2)
image = next(copy['path'] for copy in tw('disk show db')['copies'] if copy['host'] == 'ash')
ash.kill(); heal(ash, birch); sh(f'chattr +i {image}'); ash.start(); time.sleep(8)
waiting = tw('disk show db')['waiting'] or {}
sh(f'chattr -i {image}'); assert until(lambda: ash.read() == NEW), 'the copy did not come back'
verdict('is lost' in waiting.get('reason', ''), f'a copy that was whole was called lost: {waiting}', f'it was shown as {waiting}')
