"""The controller dies as it hands a host to `rollout work`, so that its reply is lost, and is back after 15 s. The rollout must go on (P155).

The supervisor gives up after 12 s, without having run the command. The next one takes that for a killed command and fails the host, which halts
the rollout. In `control` the controller is back at once."""
import contextlib
import threading

from rigs.fleet_rig import *

for name in ('ash', 'birch'): add_host(name)
start_controller()
rollout = tw('rollout start --host ash --max-out 1 --no-reboot')['id']; await_turn(rollout, 'ash', 'ready')
listener, has_died = socket.create_server(('127.0.0.1', 7401)), threading.Event()
def begin(work, *arguments): threading.Thread(target=work, args=arguments, daemon=True).start()
def relay(client):
    with client, contextlib.suppress(OSError), socket.create_connection(('127.0.0.1', 7400)) as server:
        is_take = threading.Event()
        def requests():
            with contextlib.suppress(OSError):
                while data := client.recv(65536):
                    if b'/take' in data and not has_died.is_set(): is_take.set()
                    server.sendall(data)
        begin(requests)
        while (data := server.recv(65536)) and not is_take.is_set(): client.sendall(data)
        if is_take.is_set(): power_off('controller'); has_died.set()
        client.shutdown(socket.SHUT_RDWR)
def accept():
    while True: begin(relay, listener.accept()[0])
begin(accept)
worker = spawn(f'env TIDEWATER_CONTROLLER=127.0.0.1:7401 {BIN} rollout work {rollout} --exec "echo ran >>patches"')
await_('the host to be taken', has_died.is_set); time.sleep(0 if IS_CONTROL else 15); power_on('controller')
await_('the worker to end', lambda: worker.poll() is not None); say(f'rollout show {rollout}')
patches, state = len(sh('cat patches', False).stdout.split()), state_of(rollout)
verdict((state, patches) != ('completed', 1), f'the rollout is {state}, and its command ran {patches} times', 'the host was patched once')
