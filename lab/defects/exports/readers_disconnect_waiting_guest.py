"""A guest on birch writes to follow/db over TCP, while the owner's agent is paused for 12 s. Meanwhile a monitor opens the same export
twice a second, and reads one block. Each new connection makes the agent probe the guest with one of the four bytes of its next reply. Once
those are used up, the guest is taken for dead and is disconnected, although it has acknowledged every byte. It should only pause.

    control   there is no monitor"""
from rigs.clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
guest = connect('birch', 'follow/db'); assert writes(guest, 1)
owner, cookies, readers = agents['ash']['p'], [], []; owner.send_signal(signal.SIGSTOP); began = time.time()
try:
    for n in range(24):
        if not IS_CONTROL: h = connect('birch', 'follow/db'); h.aio_pread(nbd.Buffer(4096), 0); readers.append(h); time.sleep(0.05)
        cookies.append(guest.aio_pwrite(nbd.Buffer(4096), 4096 * n)); end = time.time() + 0.45
        while time.time() < end: guest.poll(50)
    owner.send_signal(signal.SIGCONT); error = None if all(finish(guest, it, 30) for it in cookies) else 'no answer'
except nbd.Error as e: error = e
print(log('birch')[-500:]); verdict(error, f'after {time.time() - began:.1f} s the guest has: {error}', 'every write has succeeded')
