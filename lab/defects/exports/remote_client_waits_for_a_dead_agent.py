"""QEMU on another machine, without keepalive, waits for a reply when its agent dies. The reset is lost, as in a power cut. QEMU must
reconnect once the agent is back (P78). It needs exports_rig.py."""
from rigs.exports_rig import *

site = Site('ash', 'birch')
tw('disk create db --size 16M --host birch'); export = tw('disk attach db --host ash')['nbd_export']
options = f'driver=nbd,server.type=inet,server.host={site.ip("ash")},server.port=7600,export={export},reconnect-delay=60'
guest = sp.Popen(['timeout', '60', 'stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, bufsize=1)
atexit.register(guest.terminate)
def has_written(): return 'ops;' in next((line for line in guest.stdout if 'ops;' in line or 'failed:' in line), '')
guest.stdin.write('write -f -P 1 0 4k\n'); assert has_written(); time.sleep(3)
site.daemons['ash'].send_signal(signal.SIGSTOP); guest.stdin.write('write -f -P 2 0 4k\n'); time.sleep(1)
site.cut('ash', 'controller'); site.end('ash'); time.sleep(1); site.mend('ash', 'controller'); site.start('ash')
verdict(not has_written(), 'the write still has no answer', 'the client has reconnected, and has written')
