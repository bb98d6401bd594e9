"""A disk has a name of more than 20 characters, and QEMU on another host uses its attachment over NBD. The disk is pushed to an archive, and the guest writes on.
The operator then deletes the disk by force, which fences that guest, restores it from the archive, and attaches it to the same host for a new boot.
The old QEMU is still there. It must get only errors, and must not keep the new guest out (P58, P61). Nothing fails.

    tcp       the old guest uses the agent's port, and the new one has already booted and flushed a write
    control   the disk has a short name"""
from rigs.hosts_rig import *

DISK, IS_TCP = 'db' if IS_CONTROL else 'customer-4711-database-root', 'tcp' in sys.argv
ARCHIVE = f'file://{ROOT}/vault --key {ROOT}/key'
agent('ash'); agent('birch'); start(); create(DISK, 'birch', 16); sh('mkdir vault'); tw(f'archive init {ARCHIVE}')

class Qemu:
    def __init__(self, attachment):
        server = 'inet,server.host=127.0.0.1,server.port=7601' if IS_TCP else f'unix,server.path={attachment["nbd_socket"]}'
        options = f'driver=nbd,server.type={server},export={attachment["nbd_export"]},reconnect-delay=4'
        self.process = sp.Popen(['stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1)
        started.append(self.process)
    def writes(self, value):
        try: self.process.stdin.write(f'write -f -P {value} 8k 4k\n')
        except BrokenPipeError: return False
        answer = next((line for line in self.process.stdout if 'ops;' in line or 'failed' in line or "can't open" in line), '')
        say(f'a write of {value}:', answer.strip()); return 'ops;' in answer
def stored(): link = connect(follow(DISK, 'ash')); value = link.pread(4096, 8192)[0]; link.shutdown(); return value

before = tw(f'disk attach {DISK} --host ash'); old = Qemu(before); assert old.writes(1)
tw(f'archive push {ARCHIVE} {DISK}'); assert old.writes(2)
tw(f'disk delete {DISK} --force'); assert not old.writes(3), 'the deletion has not stopped the guest'
tw(f'archive restore {ARCHIVE} {DISK} --host birch'); after = tw(f'disk attach {DISK} --host ash'); wanted = stored(); assert wanted == 1
say('the exports are', before['nbd_export'], 'and', after['nbd_export'])
if IS_TCP: new, wanted = Qemu(after), 5; assert new.writes(wanted)
# QEMU may pause for 16 s between two tries to reconnect.
has_written = until(lambda: old.writes(9) or time.sleep(2), 25); found = stored()
may_boot = IS_TCP or Qemu(after).writes(5)
verdict(has_written or found != wanted or not may_boot,
        f'the guest of the deleted disk has turned {wanted} into {found} on the restored one' + ('' if may_boot else ', and the new guest is refused'),
        'the old guest gets only errors, and the new one writes')
