"""A VM is killed while its requests wait. Nobody wants their answers, so they must neither keep the next VM out nor land behind its back.

    limit   1,000 writes wait for a limit of 10 IOPS. The VM is started again on the same socket.
    owner   one write waits for an owner that is down. The operator then detaches the disk, so that the host can be powered off."""
from rigs.exports import *
from rigs.vguest import *
start(); wrong = []
tw('disk create db --size 16M --host ash'); attachment = tw('disk attach db --host ash')
dead = Guest(size=1024, slot_bytes=4096).connect(attachment['socket']); assert dead.write(1) == OK
tw('disk limit db --iops 10'); time.sleep(1)
for block in range(1000): dead.submit(WRITE, 4096 * block, b'd' * 4096)
time.sleep(1); dead.quit(); time.sleep(1)
image_path = tw('disk show db')['copies'][0]['path']
def landed(): return open(image_path, 'rb').read().count(b'd') // 4096
before, began = landed(), time.time()
try: Guest().connect(attachment['socket'], timeout=30)
except TimeoutError: wrong.append('the next hypervisor gets no answer to its first message in 30 s')
except ConnectionError: wrong.append('the next hypervisor is refused')
print(f'limit: the next hypervisor waited {time.time() - began:.0f} s, and meanwhile {landed() - before} more writes of the dead guest landed')

tw('disk create far --size 16M --host birch'); dead = Guest().connect(tw('disk attach far --host ash')['socket']); assert dead.write(1) == OK
kill('birch'); dead.submit(WRITE, 0, b'd' * 4096); time.sleep(1); dead.quit()
if not until(lambda: tw('disk detach far --host ash'), 25, 1):
    wrong.append('the disk cannot be detached from a host on which its guest has been dead for 25 s'); print('owner:', run('disk detach far --host ash').stderr.strip())
agent('birch'); assert until(lambda: is_up('birch'))
reader = conn('birch', 'far'); until(lambda: reader.pread(4096, 0)[0] != 1, 3)
if reader.pread(4096, 0)[0] != 1: print('owner: the dead guest\'s write, which had not left its host, landed when the owner returned')
verdict(wrong, '; '.join(wrong), 'a dead hypervisor is forgotten')
