"""A client has written through a plain export, and one at another address has a write waiting behind it.

    restart    The owner's agent is killed. The first client writes again as often as it had before, and goes. The waiting write must fail.
    unowned    The disk has moved since the first client's last write. That client writes again, and the owner's agent is killed, and
               starts with no controller, so it still names its old epoch. The first client goes. The waiting write must fail.
    returns    The first client goes, and is back with a write while the waiting one is on its way to the owner. That one must fail.
    visits     The same, but the first client has gone again before the waiting write arrives. That one must fail.
    vanishes   The first client is idle, and its machine vanishes, while an agent forwards for it. The write must land within half a minute.
    migration  The first client is a migration's source, whose agent forwards for it, and it goes in order. The write must land promptly.
    move       The same source goes, and the disk is handed over at once. The write must land, since the source has not written again.
    late-exit  The same, but the source goes only after the handoff."""
import socket

from rigs.hosts_rig import *

for name in 'abc': agent(name)
controller = start(); create('db', 'a'); sh('ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo')
def client(number, host):
    link = nbd.NBD(); link.set_export_name('follow/db')
    link.connect_socket(socket.create_connection(('127.0.0.1', 7601 + 'abc'.index(host)), source_address=(f'10.9.0.{number}', 0)).detach())
    return link
def block(value): return bytes([value]) * 4096
def outcome(seconds):
    "True once the second client's write has landed, False after an error, or None if there is no answer."
    end = time.monotonic() + seconds
    try:
        while not second.aio_command_completed(waiting):
            if time.monotonic() > end: return None
            second.poll(20)
    except nbd.Error: return False
    return True
def expect_failure(ended):
    found = client(1, 'b').pread(4096, 0)[0]
    verdict((ended, found) != (False, 3), f'the waiting write has ended with {ended}, and the disk has {found} and not 3', 'the waiting write has failed')

if {'move', 'late-exit'} & set(sys.argv): move = tw('move start db --to c --hold')['id']; await_('the move', lambda: 'ready' in run('move list --json').said)
first, second = client(1, 'a' if {'returns', 'visits'} & set(sys.argv) else 'b'), client(2, 'c')
first.pwrite(block(1), 0); first.flush()
if 'unowned' in sys.argv: tw('move start db --to b --wait')
waiting = second.aio_pwrite(block(2), 0)
if outcome(2) is not None: cannot('the second write has not waited')

if {'restart', 'unowned'} & set(sys.argv):
    # The second client's agent is slow, so its next question comes after the first client's write.
    agents['c'].send_signal(signal.SIGSTOP)
    if 'restart' in sys.argv: stop('a', signal.SIGKILL); agent('a')
    first.pwrite(block(3), 0); first.flush(); first.shutdown()
    if 'unowned' in sys.argv:
        controller.send_signal(signal.SIGSTOP); stop('b', signal.SIGKILL); agent('b'); time.sleep(2)
        agents['c'].send_signal(signal.SIGCONT); time.sleep(4); controller.send_signal(signal.SIGCONT)
    agents['c'].send_signal(signal.SIGCONT)
    expect_failure(outcome(30))

if 'returns' in sys.argv:
    sh('nft "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport 7501 meta length > 4000 counter drop"')
    first.shutdown(); await_('the write to be sent again', lambda: 'packets 0 ' not in sh('nft list ruleset').said)
    first = client(1, 'a'); first.pwrite(block(3), 0); sh('nft delete table ip t')
    ended = outcome(5); first.shutdown(); expect_failure(outcome(30) if ended is None else ended)

if 'visits' in sys.argv:
    sh('nft "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport 7501 meta length > 4000 counter drop"')
    first.shutdown(); await_('the write to be sent again', lambda: 'packets 0 ' not in sh('nft list ruleset').said)
    first = client(1, 'a'); first.pwrite(block(3), 0); first.flush(); first.shutdown(); sh('nft delete table ip t')
    expect_failure(outcome(30))

if 'vanishes' in sys.argv:
    sh('nft "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.1 drop; add rule ip t c ip daddr 10.9.0.1 drop"')
    ended = outcome(30); verdict(ended is not True, f'the write behind a client that has vanished has ended with {ended}', 'it has landed')

if 'late-exit' in sys.argv: tw(f'move complete {move}'); await_('the handoff', lambda: show('db')['epoch'] > 1)
first.shutdown(); left = time.monotonic()
if 'move' in sys.argv: tw(f'move complete {move}')
ended = outcome(30); waited = time.monotonic() - left
if ended is not True: verdict(True, f'the write of the guest that has migrated has ended with {ended}')
verdict('migration' in sys.argv and waited >= 3, f'its write has waited {waited:.1f} s for a client that had gone', f'it has landed after {waited:.1f} s')
