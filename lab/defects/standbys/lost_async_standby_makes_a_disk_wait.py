#!/usr/bin/python3 -B
"""An owner's agent restarts, and it and the controller die before its claim of an epoch is answered. The disk's async standby loses its storage. All come back, the owner
with all its data. No move or promotion was ever ordered, yet the disk waits for `disk force-start`, because the standby "may have taken the disk over first".
A roll call cannot tell an unanswered claim from a handoff (`may_have_handed_over`). reboots.md needs an operator only for a sync standby, or a destination in its handoff.
Right: the disk serves its data within 40 s. With `control` the claim is answered first. With `alive` the owner's agent is not killed with the controller,
and with `kept` the standby keeps its storage."""
import re
import select
import socketserver
import threading

from rigs.cluster import *

is_swallowing, has_claimed = threading.Event(), threading.Event()
class Relay(socketserver.BaseRequestHandler):
    "The path from the owner to the controller. It can swallow claims, which fixes the moment of the crash."
    def handle(self):
        try:
            with socket.create_connection(('127.0.0.1', 7400)) as controller:
                other = {self.request: controller, controller: self.request}
                while data := (link := select.select(other, [], [])[0][0]).recv(65536):
                    if is_swallowing.is_set() and re.search(rb'/v1/agents/ash/(claims|swap)', data): return has_claimed.set()
                    other[link].sendall(data)
        except OSError: pass
relay = socketserver.ThreadingTCPServer(('127.0.0.1', 7399), Relay); relay.daemon_threads = True; threading.Thread(target=relay.serve_forever, daemon=True).start()
def kill(*processes):
    for process in processes: process.kill(); process.wait()
def again(process): return spawn(shlex.join(process.args[process.args.index(BIN):]))
def read():
    "The disk's contents, if it is served."
    return sh(f'timeout 3 qemu-img convert -f raw -O raw {uri} seen', False).returncode == 0 and open(f'{ROOT}/seen', 'rb').read()
ash, birch = agent('ash', '--controller 127.0.0.1:7399'), agent('birch'); start(); controller = started[-1]
create('db', 'ash', 4); tw('standby add db --to birch'); await_('the standby', lambda: show('db')['standby']['state'] == 'current')
uri, epoch = show('db')['attach_uri'], show('db')['epoch']; data = await_('the data', read); time.sleep(3)
if show('db')['standby']['mode'] != 'async': cannot('the standby is not async')
kill(ash)
if not IS_CONTROL: is_swallowing.set()
ash = again(ash); await_('the claim', lambda: has_claimed.is_set() or show('db')['epoch'] > epoch and read())
kill(controller, birch)
if 'alive' not in sys.argv: kill(ash); again(ash)
if 'kept' not in sys.argv: shutil.rmtree(f'{ROOT}/birch')
is_swallowing.clear(); again(birch); start()
if seen := until(read, 40): verdict(seen != data, 'the disk serves other data', 'the disk serves its data')
waiting = [it['message'] for it in json.loads(run('alerts --json').stdout) if it['kind'] == 'disk_waiting']
print('after `disk force-start` the data is', 'whole' if run('disk force-start db').returncode == 0 and until(read, 20) == data else 'not served whole')
verdict(True, 'every host has been back for 40 s, only an async standby was lost, and the disk is not served: ' + ''.join(waiting).split('. ')[0])
