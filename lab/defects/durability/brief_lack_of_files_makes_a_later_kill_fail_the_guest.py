"""The owner's agent is at its limit of open files for a few seconds, in which it gives its sync standby up and so begins an epoch. Then all is well again, and no alert fires.

Later the agent is killed and restarted. That should only pause the guest, but it counts as a power cut, and the guest gets errors. With `control` there is no such limit."""
import resource

from rigs.damage_rig import *

hosts('ash birch gate'); make('db'); h = nbd.NBD(); h.connect_uri(tw('disk attach db --host gate')['nbd_socket_uri']); h.pwrite(b'a' * 4096, 0); h.flush()
pid, epoch = H['ash'].p.pid, show('db')['epoch']; limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)
H['birch'].p.send_signal(signal.SIGSTOP)
if not IS_CONTROL: resource.prlimit(pid, resource.RLIMIT_NOFILE, (10, limit[1]))
cookie = h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'b' * 4096)), 0); wait_for(h, cookie, 30); assert show('db')['epoch'] > epoch
time.sleep(1); resource.prlimit(pid, resource.RLIMIT_NOFILE, limit); H['birch'].p.send_signal(signal.SIGCONT)
await_('the standby', lambda: in_sync('db') and not alerts()); h.flush(); time.sleep(10); h.pwrite(b'c' * 4096, 0)
H['ash'].kill(); H['ash'].boot()
try: wait_for(h, h.aio_flush(), 30); error = h.pread(4096, 0) != b'c' * 4096 and 'a lost write'
except nbd.Error as e: error = e
verdict(error, f'a kill of the agent gave the guest: {error}', 'the guest only paused')
