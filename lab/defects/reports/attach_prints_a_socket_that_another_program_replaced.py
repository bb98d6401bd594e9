"""A hypervisor is started once with `server=on` by mistake, so it puts a socket of its own in the place of the vhost-user socket, and exits. The
corrected hypervisor is refused for ever, while `disk attach` exits 0 and prints that path.
Right: the command fails while that hypervisor lives, the NBD socket goes on working, and the agent listens there again afterwards.

    plain   the same befalls the socket of `--nbd-socket`"""
import socket

from rigs.hosts_rig import *

agent('a', f'--nbd-socket {ROOT}/plain.sock'); start(); create('db', 'a'); attachment = tw('disk attach db --host a')
is_plain = 'plain' in sys.argv; path = f'{ROOT}/plain.sock' if is_plain else attachment['socket']
def answers(path, request=b''):
    with socket.socket(socket.AF_UNIX) as link:
        link.settimeout(2)
        try: link.connect(path); link.send(request); return bool(link.recv(8, socket.MSG_WAITALL))
        except OSError: return False
os.remove(path)
with socket.socket(socket.AF_UNIX) as mistaken:
    mistaken.bind(path); mistaken.listen(1)
    if not is_plain and not until(lambda: 'cannot listen on' in run('disk attach db --host a').said, 30): verdict(True, 'disk attach prints the socket of another program')
    if not answers(attachment['nbd_socket']): verdict(True, 'the NBD socket has stopped working too')
is_back = until(lambda: answers(path, b'' if is_plain else struct.pack('<III', 1, 1, 0)), 30)
verdict(not is_back or run('disk attach db --host a').returncode, f'the agent does not listen again, with the alerts {alerts()}', 'the socket works')
