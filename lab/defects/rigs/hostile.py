"""A host that has been taken over. It has a host's certificate, runs no agent, and sends whatever reports it likes."""
import random, threading, time, uuid
from rigs.tlsrig import *

def position(epoch, sequence=1): return dict(epoch=epoch, sequence=sequence)
def copy_id(): return f'{random.getrandbits(64):016x}'

def copy_report(disk, name, copy, won, **changes):
    """What a live owner at the epoch `won` would report."""
    return dict(disk=disk, name=name, copy=copy, size_bytes=64 << 20, imported_path=None, state='Serving',
                epochs=dict(won=won, asked=won, fence=0, validity='Live'), durable=position(won), furthest=position(won), open_id=1,
                allocated_bytes=0, write_bytes_per_second=0, writes_per_second=0, flushes_per_second=0, bytes_received=0,
                point_taken_at=None, no_loss_since=1, error=None,
                notes=dict(replicas=[], in_sync=None, seen=dict(generation=0, version=0), gaps=[])) | changes

class Hostile:
    pause = 0.2

    def __init__(self, name='mallory'):
        self.name, self.tls, self.copies, self.extra = name, issue('host', name), [], {}
        self.seen, self.number, self.echo, self.generation = dict(generation=0, revision=0), 0, None, None
        self.version = self.current_version()
        self.registration = dict(rack='r' + name, peer_address=f'{IP}:7599', nbd_address=f'{IP}:7699', data_directory='/data', uplink_bytes_per_second=None)
        threading.Thread(target=self.keep_reporting, daemon=True).start()
        assert until(lambda: name in up(), 20, 0.2), self.last

    def current_version(self):
        status, body = api(rig.ENV['TIDEWATER_TLS'], 'GET', '/v1/upgrade')
        return body.get('cluster_version', 9) if status == 200 else 9

    def call(self, method, path, body=None): return api(self.tls, method, path, body, timeout=10)

    def report(self):
        self.number += 1
        echo = self.echo and [self.echo[0], int((time.monotonic() - self.echo[1]) * 1e6)]
        return dict(protocol_version=self.version, registration=self.registration, incarnation=1, number=self.number, echo=echo, seen=self.seen,
                    certificate_expires_at=None, capacity_bytes=1 << 30, free_bytes=0, guests={}, sockets={}, forwarded_bytes_per_second=0,
                    changed_since=None, copies=self.copies, moves=[], standbys=[], host_tasks=[]) | self.extra

    def keep_reporting(self):
        end = time.time() + 200
        while time.time() < end:
            self.last = status, body = self.call('POST', f'/v1/agents/{self.name}/report', self.report())
            if status == 200: self.echo, self.generation = (body['stamp'], time.monotonic()), body['generation']
            time.sleep(self.pause)

    def record(self, disk):
        """Any host may read any disk's record."""
        status, body = self.call('GET', f'/v1/disks/{disk}/location')
        return body['record'] if status == 200 else None

    def say_registry_was_rolled_back(self):
        before = self.generation
        self.seen = dict(generation=before, revision=1 << 40)
        return until(lambda: self.generation > before, 10, 0.1)

    def swap(self, disk, change, at):
        return self.call('POST', f'/v1/agents/{self.name}/swap', dict(disk=disk, change=change, seen=dict(generation=0, revision=0), position=at))

    def claim(self, record):
        """Wins the next epoch of a disk that this host owns, and returns the registry's grant."""
        claim = dict(copy=record['owner']['copy'], lost_writes=False, size_bytes=record['size_bytes']) | {'from': record['epoch']}
        status, body = self.swap(record['id'], dict(Claim=claim), position(record['epoch']))
        assert status == 200 and body['won'], body
        return body['grant']
