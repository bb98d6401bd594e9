"""What the stories about clients share: rigs/loopback.py's cluster, and the vhost-user guest of rigs/vguest.py."""
import sys

from rigs.loopback import *
from rigs.vguest import *

IS_CONTROL = 'control' in sys.argv
def socket_of(host, flag='', disk='db'): return tw(f'disk attach {disk} --host {host} {flag}')['socket']
def nbd_server(host: str) -> str:
    "QEMU's options for the server of db's attachment. That is the Unix socket if the story was given `unix`."
    if 'unix' in sys.argv: return 'server.type=unix,server.path=' + tw(f'disk attach db --host {host}')['nbd_socket']
    return f'server.type=inet,server.host={IP},server.port={7600 + agents[host]["n"]}'
