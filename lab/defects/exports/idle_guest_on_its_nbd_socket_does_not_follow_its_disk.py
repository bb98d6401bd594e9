"""A guest on cedar uses the NBD socket that `disk attach` prints. It writes, and is then idle while its disk moves from ash to birch.
Cedar reaches both of those, but no controller. Ash should send the guest on, be called safe and not be missed: after ash has been
powered off, the guest's next write must succeed.

    control   the guest opens the same export on the agent's --nbd-socket"""
from rigs.exports_rig import *

site = Site('ash', 'birch', 'cedar')
tw('disk create db --size 16M --host ash'); attached = tw('disk attach db --host cedar')
guest = open_nbd(f'nbd+unix:///{attached["nbd_export"]}?socket={ROOT}/cedar.nbd' if IS_CONTROL else attached['nbd_socket_uri'])
assert write(guest, 1) == 'done'; guest.flush(); time.sleep(2)
site.cut('cedar', 'controller')
tw('evacuate --host ash --to birch --wait')
safe = run('host wait ash --safe', 20)
site.end('ash')
outcome = write(guest, 2, seconds=30)
story = f'`host wait ash --safe` {"succeeds" if safe.returncode == 0 else "has not ended after 20 s"}, and without ash the write {"succeeds" if outcome == "done" else outcome or "has no answer after 30 s"}'
verdict(outcome != 'done', story, story)
