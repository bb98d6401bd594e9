"""What the stories about clients share: ownership/loopback.py's cluster, and the vhost-user guest of exports/vguest.py."""
import os, sys
_defects = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path[:0] = [f'{_defects}/ownership', f'{_defects}/exports']
from loopback import *
from vguest import *
IS_CONTROL = 'control' in sys.argv
def socket_of(host, flag='', disk='db'): return tw(f'disk attach {disk} --host {host} {flag}')['socket']
def block(host, number=2, disk='db'):
    h = connect(host, f'follow/{disk}'); value = reads(h, number); h.shutdown(); return value
def shut_down(guest): assert guest.flush() == OK; guest.stop(); guest.close()
