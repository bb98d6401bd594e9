"""Damage that a block's checksum does not show. Only a comparison finds it, as with damage that is older than the checksums."""
import ctypes
import itertools
import os

XXH3 = ctypes.CDLL('libxxhash.so.0').XXH3_64bits_withSeed  # apt depends on this library.
XXH3.argtypes, XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def damage_unnoticed(path: str, offset: int) -> None:
    "Changes the two sectors from `offset` on, which lie in one block, so that the changes of their hashes cancel out."
    assert offset % 512 == 0 and offset % 4096 <= 3072
    with open(path, 'r+b', buffering=0) as file:
        sectors = [os.pread(file.fileno(), 512, offset + at) for at in (0, 512)]

        def changed(index: int, number: int) -> tuple[int, bytes]:
            old, place = sectors[index], offset // 512 % 8 + index
            new = bytes([old[0] ^ 1]) + number.to_bytes(4, 'little') + old[5:]
            return (XXH3(old, 512, place) ^ XXH3(new, 512, place)) >> 32, new

        firsts = {}
        for number in itertools.count():
            firsts[changed(0, number)[0]] = number
            change, second = changed(1, number)
            if change in firsts:
                break
        os.pwrite(file.fileno(), changed(0, firsts[change])[1] + second, offset)
        os.fsync(file)
