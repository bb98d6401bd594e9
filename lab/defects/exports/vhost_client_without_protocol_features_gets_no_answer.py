"""A vhost-user client does not accept VHOST_USER_F_PROTOCOL_FEATURES, and so never sends SET_VRING_ENABLE. The protocol says that its rings
start enabled. The agent leaves them disabled, and the guest's first request is never answered. Closing the connection would do too.

    control   the client accepts that feature"""
import struct

from rigs import cluster, vguest


class Plain(vguest.Guest):
    def send(self, kind, body=b'', fd=None):
        if kind == 2: body = struct.pack('<Q', self.features & ~(1 << 30))
        if kind not in (16, 18, 21, 32): super().send(kind, body, fd)
    def ask(self, kind, body=b''): return (b'', [None]) if kind in (15, 31) else super().ask(kind, body)
cluster.agent('ash'); cluster.start(); cluster.tw('disk create db --size 16M --host ash')
guest = (vguest.Guest if cluster.IS_CONTROL else Plain)()
try: status = guest.connect(cluster.tw('disk attach db --host ash')['socket']).write(1)
except ConnectionError: status = 'refused'
guest.quit()
cluster.verdict(status is None, 'the write has no answer after 10 s', f'the status is {status}')
