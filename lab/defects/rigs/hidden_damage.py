"""Damage that a block's checksum does not show. Only a comparison finds it, as with damage that is older than the checksums."""
import ctypes
import functools
import itertools
import os

XXH3 = ctypes.CDLL('libxxhash.so.0').XXH3_64bits_withSeed  # apt depends on this library.
XXH3.argtypes, XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


@functools.cache
def twin_of(sectors: bytes, first_place: int) -> bytes:
    "Returns two other sectors, the changes of whose hashes cancel out."
    def changed(index: int, number: int) -> tuple[int, bytes]:
        old, place = sectors[index * 512:][:512], first_place + index
        new = bytes([old[0] ^ 1]) + number.to_bytes(4, 'little') + old[5:]
        return (XXH3(old, 512, place) ^ XXH3(new, 512, place)) >> 32, new

    firsts = {}
    for number in itertools.count():
        firsts[changed(0, number)[0]] = number
        change, second = changed(1, number)
        if change in firsts:
            break
    return changed(0, firsts[change])[1] + second


def damage_unnoticed(path: str, offset: int, blocks: int = 1) -> None:
    "Changes the two sectors from `offset` on, which lie in one block, and likewise in the next ones. Many blocks are quick only if they are alike."
    assert offset % 512 == 0 and offset % 4096 <= 3072
    with open(path, 'r+b', buffering=0) as file:
        for at in range(offset, offset + blocks * 4096, 4096):
            os.pwrite(file.fileno(), twin_of(os.pread(file.fileno(), 1024, at), at // 512 % 8), at)
        os.fsync(file)
