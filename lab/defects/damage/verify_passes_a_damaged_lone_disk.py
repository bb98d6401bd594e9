"""A bit flips in a disk that has no replica, and nothing has read that block. `disk verify` must not exit 0. With `control` no bit flips."""


from rigs import checksum_rig as rig

rig.hosts("ash", "ash")
rig.tw("disk create db --size 8M --host ash")
rig.put("db", rig.random.randbytes(8 * rig.MIB))
if not rig.IS_CONTROL:
    rig.rot("db", "ash", rig.MIB + 100)
result = rig.run("disk verify db")
rig.verdict((result.returncode == 0) != rig.IS_CONTROL, f"disk verify exits {result.returncode}", result.said)
