"""A hostile guest fills the used halves of its 16 rings with a list of unanswered requests before it starts its device, and then resets the
device. Each request is a write of 31 MiB beyond the disk's end. The hypervisor behaves well. Eight other guests read one block at a time
meanwhile, and none of them should have to wait for long."""
from rigs.exports import *
from rigs.vguest import *
start(names=('ash',)); neighbours = []
for n in range(8):
    tw(f'disk create vm{n} --size 16M --host ash'); neighbours.append(Guest().connect(tw(f'disk attach vm{n} --host ash')['socket'])); assert neighbours[-1].read() == 0
tw('disk create evil --size 16M --host ash'); tw('disk limit evil --iops 100 --bandwidth 1MB')
evil = Guest(rings=16, size=1024, slot_bytes=4096).connect(tw('disk attach evil --host ash')['socket'], timeout=100)
assert evil.read() == 0
end_of_list, mark = struct.unpack_from('<II', evil.ram, evil.layout(0)[2] + 4 + 8); assert end_of_list >> 31, 'the ring has no list'
evil.stop(); evil.inflight = None; evil.ram[:] = bytes(evil.bytes)
for ring in range(evil.rings):
    descriptors, available, used, table = evil.layout(ring)
    struct.pack_into('<QIHHQIHHQIHHIIQ', evil.ram, table, table + 48, 16, 1, 1, evil.slot(0, 0), 31 << 20, 1, 2, table + 64, 1, 2, 0, WRITE, 0, 1 << 40)
    for head in range(evil.size):
        struct.pack_into('<QIHH', evil.ram, descriptors + 16 * head, table, 48, 4, 0); struct.pack_into('<I', evil.ram, used + 4 + 8 * head, 1 << 31 | head)
    struct.pack_into('<I', evil.ram, used + 8 * evil.size, mark); struct.pack_into('<H', evil.ram, available + 2, evil.size)
def attack():
    try: evil.start(); time.sleep(0.2); evil.stop()
    except OSError: pass
attacker = threading.Thread(target=attack, daemon=True); attacker.start(); longest = 0
while attacker.is_alive() and longest < 30:
    for guest in neighbours: began = time.time(); guest.read(seconds=30); longest = max(longest, time.time() - began)
print(f'the longest wait of a neighbour for one block was {longest:.1f} s')
verdict(longest > 5, 'one guest can stop the other guests of its thread, whatever its limits, and can do so again at once', 'the neighbours carry on')
