"""A VM that is shut off moves to birch with `virsh migrate --offline`. It is started there at once, paused, and its memory is saved at once.
Nothing else touches its disk, so that memory must be restored.

    control   the operator waits for 5 s before the start"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh destroy {NAME}'); await_('the stop', lambda: must(f'vm show {NAME}')['machine']['state'] == 'shut_off'); time.sleep(2)
shell('ash', f'''virsh migrate --offline --persistent --undefinesource {NAME} qemu+ssh://birch/system; sleep {5 * IS_CONTROL}
    virsh -c qemu+ssh://birch/system "start {NAME} --paused; managedsave {NAME}"''')
await_('the verdict', lambda: not must(f'vm show {NAME}')['machine']['migrating_to'])
is_restored = attempt('birch', f'virsh start {NAME}'); attempt('birch', f'virsh destroy {NAME}')
verdict(not is_restored, 'the saved memory is refused', 'the saved memory is restored')
