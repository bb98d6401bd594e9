"""A tool has 48 connections to `follow/db`, so that they share threads. Each writes and reads its own blocks, several at a time, while the disk moves to
their host and away again 20 times. Every connection then changes threads. No request may fail, and every read must return the last write (P3, P26).

    attached   they use an attachment's export"""
import sys

from rigs.cluster import *

# isort: split
import threading
from concurrent.futures import ThreadPoolExecutor

agent('ash'); agent('birch'); start()
tw('disk create db --size 16M --host ash')
uri = tw('disk attach db --host ash')['nbd_uri'] if 'attached' in sys.argv else 'nbd://127.0.0.1:7601/follow/db'
def connect(): client = nbd.NBD(); client.connect_uri(uri); return client
clients, has_ended = [connect() for _ in range(48)], threading.Event()

def work(index):
    client, rounds = clients[index], 0
    while not has_ended.wait(0.02):
        blocks = {(index * 4 + it) * 4096: os.urandom(4096) for it in range(4)}
        for cookie in [client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), at) for at, data in blocks.items()]:
            while not client.aio_command_completed(cookie): client.poll(-1)
        assert all(client.pread(4096, at) == data for at, data in blocks.items()), 'a read has returned other data'
        rounds += 1
    return rounds

pool = ThreadPoolExecutor(len(clients))
workers = [pool.submit(work, index) for index in range(len(clients))]
try:
    for host in ('birch', 'ash') * 10: tw(f'move start db --to {host} --wait'); time.sleep(0.3)
finally: has_ended.set()
errors = [error for it in workers if (error := it.exception(60))]
verdict(errors, f'{len(errors)} connections failed: {errors[:3]}', f'each connection made at least {errors or min(it.result() for it in workers)} rounds')
