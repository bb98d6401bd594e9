"""If the controllers go down just after `standby promote`, the standby fences its healthy owner, and the guest hangs.

A guest writes to a disk on ash, whose sync standby is on birch. `standby promote` is given, and the controller is killed before
ash has closed its gate. The handoff's own check finds that no controller answers, so ash gives it up and goes on serving. Within
four seconds birch fences ash without any such check. It cannot win the disk, and ash cannot drop it, so every request waits.

It needs the debug binary, whose stall of 0.5 s only aims the kill. Give the argument `control` for an ordinary move at the same
moment, through which the guest keeps running.
"""
import os, re, sys, traceback
sys.dont_write_bytecode = True
from rigs.rig import *
def failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED', flush=True); clean(); os._exit(2)
sys.excepthook = failed
WATCHED, LONGEST = 45, 30

ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'; os.mkdir(ENV['TIDEWATER_STALL_DIR'])
start('--reserve', '16M', names=('ash', 'birch', 'cedar'))
controller = procs[0]
tw('disk create db --size 8M --host ash'); tw('standby add db --to birch --sync')
assert until(lambda: standby('db')['can_promote'], 30)
guest = nbd.NBD(); guest.connect_uri(re.search(r'nbd://[^"]*follow/db@[^"]*', json.dumps(tw('disk attach db --host ash'))).group(0))
guest.pwrite(b'1' * 4096, 0)

stall = f'{ROOT}/stalls/stream-before-prepare'
with open(stall, 'w') as file: file.write('500')
spawn([BIN, *('move start db --to cedar' if 'control' in sys.argv else 'standby promote db').split()], 'command')
before = began = time.time()
while (now := time.time()) < began + 20 and os.path.exists(stall): before = now; time.sleep(0.002)
controller.kill(); controller.wait()
assert not os.path.exists(stall), 'the handoff has not begun; is this the debug binary?'
assert time.time() < before + 0.5, 'the kill may have come after the gate had closed'

began = answered = time.time()
while time.time() < began + WATCHED and time.time() < answered + LONGEST:
    data = nbd.Buffer.from_bytearray(bytearray(4096))
    cookie = guest.aio_pwrite(data, 0)
    while time.time() < answered + LONGEST:
        guest.poll(100)
        if guest.aio_command_completed(cookie): answered = time.time(); break
    time.sleep(0.05)
if time.time() >= answered + LONGEST:
    for host, words in ('ash', 'handoff has ended'), ('birch', 'will be fenced'):
        print(host, *[line for line in log(host).splitlines() if words in line][:1])
    print(f'DEFECT: the guest ran for {answered - began:.1f} s after the controller had died, and then got no answer for {LONGEST} s'); sys.exit(1)
print('ok: the guest has kept running without a controller')
