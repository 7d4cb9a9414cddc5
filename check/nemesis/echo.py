"""echo.py INTERFACE: sends each datagram that leaves by this port of the bridge again, at random, and often."""

import ctypes
import random
import socket
import struct
import sys
import time
from collections import deque
from contextlib import suppress

MARK = 0xE0  # Their type of service, so that a cut can spare them. nftables calls it `ip dscp cs7`.
_ALL_PROTOCOLS, _SO_ATTACH_FILTER, _IP, _UDP = 3, 26, 14, 34
_ONLY_UDP = [(0x30, 0, 0, _IP + 9), (0x15, 0, 1, socket.IPPROTO_UDP), (0x06, 0, 0, 1500), (0x06, 0, 0, 0)]


def marked(frame: bytes) -> bytes:
    frame = bytearray(frame)
    frame[_IP + 1] = MARK
    frame[_IP + 10 : _IP + 12] = frame[_UDP + 6 : _UDP + 8] = b"\0\0"  # UDP may go without a checksum.
    struct.pack_into("!H", frame, _IP + 10, -sum(struct.unpack_from("!10H", frame, _IP)) % 0xFFFF)
    return bytes(frame)


def main(interface: str) -> None:
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in _ONLY_UDP))
    port.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(_ONLY_UDP), ctypes.addressof(program)))
    port.bind((interface, _ALL_PROTOCOLS))
    port.setblocking(False)
    heard = deque(maxlen=500)
    while True:
        time.sleep(0.02)
        with suppress(OSError):
            while True:
                frame, (_, _, direction, *_) = port.recvfrom(1500)
                if direction == socket.PACKET_OUTGOING and frame[_IP + 1] != MARK and len(frame) >= _UDP + 8:
                    heard.append(marked(frame))
        with suppress(OSError):
            for frame in random.sample(heard, min(5, len(heard))):
                port.send(frame)


if __name__ == "__main__":
    main(sys.argv[1])
