"""Additions to rigs.core_rig for stories about archives. It has a small S3 server on loopback, whose requests a story can hold."""
import http.server
import threading
from urllib.parse import parse_qs, unquote, urlsplit

from rigs.core_rig import *


def new_archive(name='archive', key='key', url=None):
    "Returns the arguments that name it."
    place = f'{url or f"file://{ROOT}/{name}"} --key {ROOT}/{key}'; tw(f'archive init {place}'); return place
def begin(line, name='command'): return spawn([BIN, *shlex.split(line)], name)
def put(host, disk, data):
    h = host.connect(f'follow/{disk}')
    for at in range(0, len(data), MIB): h.pwrite(data[at:at + MIB], at)
    h.flush(); h.shutdown()
def head(host, disk, count):
    h = host.connect(f'follow/{disk}'); data = bytes(h.pread(4096, 0)[:count]); h.shutdown(); return data
def disks(): return {it['name']: 'served' if it['serving'] else 'not served' for it in tw('disk list')}
def objects(name='archive'): return sorted(it for it in Path(ROOT, name).rglob('*') if it.is_file())

class S3(http.server.ThreadingHTTPServer):
    """Keeps the bucket `vault` in memory. `before(method, name)` is called for each request, and may wait.
    If WEED names SeaweedFS's executable and the story allows it, that serves in its place."""
    daemon_threads, request_queue_size = True, 128
    def __init__(self, may_be_weed=False):
        ENV.update(AWS_ACCESS_KEY_ID='id', AWS_SECRET_ACCESS_KEY='secret', AWS_REGION='us-east-1', AWS_ENDPOINT_URL='http://127.0.0.1:8333')
        self.objects, self.before = {}, lambda method, name: None
        if may_be_weed and os.environ.get('WEED'):
            os.mkdir(f'{ROOT}/weed'); spawn([os.environ['WEED'], 'server', '-dir', f'{ROOT}/weed', '-ip', '127.0.0.1', '-s3', '-volume.max', '100', '-master.volumeSizeLimitMB', '1024'], 'weed')
            await_('the bucket', lambda: not sp.run("curl -sf --aws-sigv4 aws:amz:us-east-1:s3 --user id:secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT http://127.0.0.1:8333/vault", shell=True).returncode)
            return
        super().__init__(('127.0.0.1', 8333), Request); threading.Thread(target=self.serve_forever, daemon=True).start()
    def handle_error(self, *_): pass
    def hold(self, method, part, skip=0):
        "Holds the requests whose name has `part`, after the first `skip`. Returns an event that says so, and one that lets them go."
        held, released, seen = threading.Event(), threading.Event(), []
        def before(their_method, name):
            if their_method == method and part in name and (seen.append(name) or len(seen) > skip): held.set(); released.wait()
        self.before = before; return held, released
class Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = 'HTTP/1.1', True
    def log_message(self, *_): pass
    def answer(self, code, body=b'', **headers):
        self.send_response(code)
        for name, value in {'Content-Length': len(body), 'ETag': '"1"', 'Last-Modified': 'Fri, 01 Jan 2027 00:00:00 GMT', **headers}.items(): self.send_header(name, value)
        self.end_headers(); self.wfile.write(body)
    def serve(self):
        url, length = urlsplit(self.path), int(self.headers.get('Content-Length', 0))
        name, query, stored, body = unquote(url.path).removeprefix('/vault').lstrip('/'), parse_qs(url.query, True), self.server.objects, self.rfile.read(length)
        if len(body) < length: self.close_connection = True; return
        if 'delete' in query:
            names = [it.split('<')[0] for it in body.decode().split('<Key>')[1:]]
            for it in names: self.server.before('DELETE', it); stored.pop(it, None)
            return self.answer(200, ('<DeleteResult>' + ''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in names) + '</DeleteResult>').encode())
        if 'list-type' in query:
            prefix = query.get('prefix', [''])[0]; self.server.before('LIST', prefix)
            found = ''.join(f'<Contents><Key>{it}</Key><Size>{len(data)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>' for it, data in sorted(stored.copy().items()) if it.startswith(prefix))
            return self.answer(200, f'<ListBucketResult>{found}</ListBucketResult>'.encode())
        self.server.before(self.command, name)
        if self.command == 'PUT': stored[name] = body; self.answer(200)
        elif self.command == 'DELETE': stored.pop(name, None); self.answer(204)
        elif (data := stored.get(name)) is None: self.answer(404, b'<Error><Code>NoSuchKey</Code></Error>')
        elif wanted := self.headers.get('Range'):
            first, last = wanted[6:].split('-'); first, last = int(first), int(last or len(data) - 1)
            self.answer(206, data[first:last + 1], **{'Content-Range': f'bytes {first}-{last}/{len(data)}'})
        else: self.answer(200, data)
    do_GET = do_PUT = do_POST = do_DELETE = serve
