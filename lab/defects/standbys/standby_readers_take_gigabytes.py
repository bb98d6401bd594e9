"""A tenant has an empty disk of 2 TiB with a standby. It opens 32 connections to the standby's export, a quarter of what one certificate may,
and then trims one block in every 64 MiB. That stores nothing, so no reader reaches its limit of 4 GiB. The standby's agent must stay small."""
from rigs.exports import *
start(); tw('disk create db --size 2T --host ash'); tw('standby add db --to birch'); current('db')
guest, readers = conn('ash', 'db'), []
for number in range(32):
    guest.pwrite(bytes([number + 1]) * 4096, 0); guest.flush(); time.sleep(0.1)
    try: readers.append(conn('birch', 'db'))
    except nbd.Error: break
before = status('birch', 'RssAnon') >> 10
for at in range(0, 2 << 40, 64 << 20): guest.trim(4096, at)
guest.pwrite(b'z' * 4096, 0); guest.flush(); peak = before
def has_arrived():
    global peak; peak = max(peak, status('birch', 'RssAnon') >> 10)
    return peak > 3000 or open(image('birch'), 'rb').read(1) == b'z'
assert until(has_arrived, 90, 0.1); time.sleep(3); after = status('birch', 'RssAnon') >> 10
print(f'with {len(readers)} readers, the standby\'s agent has grown from {before} to {after} MiB')
verdict(after - before > 512, f'each connection holds {(after - before) // len(readers)} MiB, and one tenant may open 128', 'the agent stays small')
