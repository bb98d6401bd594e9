"""A guest whose disks' contents follow from one number, so that any image shows by itself whether it is an instant."""
from _hosts import *

BLOCKS = SECTORS // 8


def block_of(number):
    return number * 389 % BLOCKS


def contents_of(number):
    return struct.pack('<Q', number) * 512


def image_at(number):
    image = bytearray(SECTORS * SECTOR)
    for write in range(max(1, number - BLOCKS + 1), number + 1):
        image[block_of(write) * 4096:(block_of(write) + 1) * 4096] = contents_of(write)
    return image


def number_of(image):
    "The last write in the image, or None if it is no instant. That write may be torn, if a power cut has met it."
    number = max(struct.unpack_from('<Q', image, at)[0] for at in range(0, len(image), SECTOR))
    after, before = image_at(number), image_at(max(0, number - 1))
    is_torn = image != after and all(image[at:at + SECTOR] in (after[at:at + SECTOR], before[at:at + SECTOR]) for at in range(0, len(image), SECTOR))
    return number if image == after or is_torn else None


def is_one_instant(numbers):
    "They are in the order in which the guest writes to its disks."
    return None not in numbers and numbers == sorted(numbers, reverse=True) and numbers[0] - numbers[-1] <= 1


def seconds_of(text):
    return float(sp.run(['date', '-d', text, '+%s.%N'], capture_output=True, text=True, check=True).stdout)


class Counter(threading.Thread):
    "Writes and flushes the next number to each disk in turn, and repeats a write until it has been flushed."

    def __init__(self, disks, number=0):
        super().__init__(daemon=True)
        self.disks, self.number, self.links, self.is_over, self.flushed_at = disks, number, {}, False, {}
        self.start()

    def run(self):
        while not self.is_over and all(self.commit(disk, self.number + 1) for disk in self.disks):
            self.number += 1
            self.flushed_at[self.number] = time.time()
            time.sleep(0.004)

    def commit(self, disk, number):
        while not self.is_over:
            try:
                link = self.links[disk] = self.links.get(disk) or follow(disk, 2)
                link.request('write', block_of(number) * 8, contents_of(number))
                link.request('flush')
                return True
            except Failed:
                self.links.pop(disk, None)
                time.sleep(0.1)
        return False

    def goes_on(self, writes=5):
        wanted = self.number + writes
        return eventually(lambda: self.number >= wanted)

    def end(self):
        self.is_over = True
        while self.is_alive():
            for link in list(self.links.values()):
                link.is_abandoned = True
            self.join(0.1)
        self.links.clear()
