"""A client on TCP zeroes 1 GiB with NO_HOLE, as QEMU does without `discard=unmap` and as `nbdcopy --allocated` does. Meanwhile a few
other connections are opened to the same export, and each reads one block. The zeroing then never ends, and from then on no new
connection can read or write, on any socket. There is no fault. Every request should be answered.

    attached  the clients use an attachment's export instead of follow/db
    control   the zeroing client uses the agent's Unix socket"""
from rigs.exports_rig import *

site = Site('ash')
tw('disk create db --size 2G --host ash')
export = tw('disk attach db --host ash')['nbd_export'] if 'attached' in sys.argv else 'follow/db'
tcp, unix = f'nbd://{site.ip("ash")}:7600/{export}', f'nbd+unix:///{export}?socket={ROOT}/ash.nbd'
def read(seconds): return answer(reader := open_nbd(tcp), reader.aio_pread(nbd.Buffer(4096), 1500 * MIB), seconds)
guest = open_nbd(unix if IS_CONTROL else tcp)
zeroing = guest.aio_zero(1024 * MIB, 0, flags=nbd.CMD_FLAG_NO_HOLE)
reads = [time.sleep(0.02) or read(2) for _ in range(8)]
zeroed = answer(guest, zeroing, 90)
later, filled = read(20), os.stat(image('db')).st_blocks * 512 // MIB
story = (f'{reads.count("done")} of 8 readers were answered. The zeroing: {zeroed or "no answer after 90 s"}, with {filled} MiB filled. '
         f'A later reader: {later or "no answer after 20 s"}. Alerts: {[it["kind"] for it in tw("alerts")]}')
verdict(None in (zeroed, later), story, story)
