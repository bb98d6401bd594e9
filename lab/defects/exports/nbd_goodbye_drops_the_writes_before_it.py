"""A client queues many writes and calls libnbd's nbd_shutdown, which sends them, then NBD_CMD_DISC, closes its sending side and waits for the
replies. The protocol obliges a server to handle every request before that command. The agent sees the half-close while it has no room for
more requests, takes it for a hang-up, and drops those that it has not read. None of them was acknowledged. qemu-nbd answers them all.
Right: every write is answered and lands."""
from rigs.hosts_rig import *

agent('a'); start(); create('db', 'a'); tw('disk limit db --iops 2000')
link, results, COUNT = connect(follow('db', 'a')), [], 2000
data = nbd.Buffer.from_bytearray(bytearray(b'x' * 512))
for number in range(COUNT): link.aio_pwrite(data, number * 512, completion=lambda error: results.append(error.value) or 1)
while IS_CONTROL and link.aio_in_flight(): link.poll(-1)
try: link.shutdown()
except nbd.Error as error: say(error)
time.sleep(1)
landed = connect(follow('db', 'a')).pread(COUNT * 512, 0).count(b'x') // 512
verdict(results.count(0) < COUNT or landed < COUNT, f'of {COUNT} writes that were sent before the goodbye, {results.count(0)} were answered and {landed} landed', 'all landed')
