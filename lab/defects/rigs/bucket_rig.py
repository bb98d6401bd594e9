"""Additions to rigs.core_rig for stories about what archives expect of a store. The S3 server here is a model on loopback, whose replies a story can replace."""
import glob
import http.server
import threading
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

from rigs.core_rig import *


def new_archive(url=None, key='key'):
    "Returns the arguments that name it."
    place = f'{url or f"file://{ROOT}/archive"} --key {ROOT}/{key}'; tw(f'archive init {place}'); return place
def put(host, disk, data):
    h = host.connect(f'follow/{disk}')
    for at in range(0, len(data), MIB): h.pwrite(data[at:at + MIB], at)
    h.flush(); h.shutdown()
def get(host, disk, count):
    h = host.connect(f'follow/{disk}'); data = bytes(h.pread(max(count, 4096), 0)[:count]); h.shutdown(); return data
def tell(line, seconds=120, cwd=None, **variables):
    done = sp.run(['timeout', str(seconds), 'env', *(f'{name}={value}' for name, value in variables.items()), BIN, *shlex.split(line)], env=ENV, cwd=cwd, capture_output=True, text=True)
    done.said = ' '.join((done.stdout + done.stderr).split()); say(line.replace(ROOT, ''), '-> exit', done.returncode, done.said.replace(ROOT, '')[:400]); return done
def clock(offset):
    "The variables that give one command a clock that is off by `offset`, such as -2d."
    return {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': offset, 'FAKETIME_DONT_FAKE_MONOTONIC': '1'}
def error(code, text=''): return f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>{text}</Message></Error>'.encode()

class S3(http.server.ThreadingHTTPServer):
    """Keeps the bucket `vault` in memory. `instead(verb, name, headers)` may wait, and may return a status and a body to answer with.
    `after(verb, name)` may delay a listing that has been made. Without `has_tokens`, it pages as the first version of the listing does, by markers alone."""
    daemon_threads, request_queue_size = True, 128
    def __init__(self):
        ENV.update(AWS_ACCESS_KEY_ID='id', AWS_SECRET_ACCESS_KEY='secret', AWS_REGION='us-east-1', AWS_ENDPOINT_URL='http://127.0.0.1:8333')
        self.objects, self.has_tokens, self.after = {}, True, lambda *_: None; self.mend()
        super().__init__(('127.0.0.1', 8333), Request); threading.Thread(target=self.serve_forever, daemon=True).start()
    def mend(self): self.instead = lambda *_: None
    def handle_error(self, *_): pass
class Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = 'HTTP/1.1', True
    def log_message(self, *_): pass
    def answer(self, code, body=b'', **headers):
        self.send_response(code)
        for name, value in {'Content-Length': len(body), 'ETag': '"1"', 'Last-Modified': 'Fri, 01 Jan 2027 00:00:00 GMT', **headers}.items(): self.send_header(name, value)
        self.end_headers(); self.wfile.write(b'' if self.command == 'HEAD' else body)
    def serve(self):
        url, store = urlsplit(self.path), self.server; body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
        (bucket, _, name), query, stored = unquote(url.path)[1:].partition('/'), {key: it[0] for key, it in parse_qs(url.query, True).items()}, store.objects
        if bucket != 'vault': return self.answer(404, error('NoSuchBucket', 'There is no such bucket.'))
        verb = 'DELETE' if 'delete' in query else 'LIST' if self.command == 'GET' and not name else self.command
        if reply := store.instead(verb, query.get('prefix', name), self.headers): return self.answer(*reply)
        if 'delete' in query:
            names = [it.split('<')[0] for it in body.decode().split('<Key>')[1:]]
            for it in names: stored.pop(it, None)
            self.answer(200, ('<DeleteResult>' + ''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in names) + '</DeleteResult>').encode())
        elif verb == 'LIST':
            last = query.get('continuation-token', query.get('start-after', '')) if store.has_tokens else query.get('marker', '')
            found = sorted((it, len(data)) for it, data in stored.copy().items() if it.startswith(query.get('prefix', '')) and it > last); page = found[:1000]
            text = ''.join(f'<Contents><Key>{escape(it)}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>' for it, size in page)
            tag, is_cut = 'NextContinuationToken' if store.has_tokens else 'NextMarker', len(found) > len(page)
            text += f'<IsTruncated>{str(is_cut).lower()}</IsTruncated>' + (f'<{tag}>{escape(page[-1][0])}</{tag}>' if is_cut else '')
            store.after(verb, name); self.answer(200, f'<ListBucketResult>{text}</ListBucketResult>'.encode())
        elif verb == 'PUT':
            if self.headers.get('If-None-Match') == '*' and name in stored: return self.answer(412, error('PreconditionFailed'))
            stored[name] = body; self.answer(200)
        elif verb == 'DELETE': stored.pop(name, None); self.answer(204)
        elif (data := stored.get(name)) is None: self.answer(404, error('NoSuchKey'))
        elif wanted := self.headers.get('Range'):
            first, last = wanted[6:].split('-'); first, last = int(first), int(last or len(data) - 1)
            self.answer(206, data[first:last + 1], **{'Content-Range': f'bytes {first}-{last}/{len(data)}'})
        else: self.answer(200, data)
    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve
