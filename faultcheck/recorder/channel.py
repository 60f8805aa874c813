"""A lossy half-duplex channel, with a plain KISS modem on a loopback port for each station."""

import contextlib
import random
import socket
import threading
import time
from collections import deque

from .network import HOST
from .topology import BITS_PER_S, CHANNEL, CHANNEL_LINKS, DUTY_CYCLE, STATIONS

FEND, FESC, ESCAPED_FEND, ESCAPED_FESC = b"\xc0", b"\xdb", b"\xdb\xdc", b"\xdb\xdd"
DATA_COMMAND = b"\x00"
LOSS_PROBABILITY = 0.1
# A receiver gets a truncated, altered or earlier frame before the genuine one.
NOISE_PROBABILITY = 0.03
HISTORY_LENGTH = 256


def create_option(port):
    return (
        f"--kiss={HOST}:{port},bit-rate={BITS_PER_S},tx-delay-ms=0,duty-percent={100 * DUTY_CYCLE}"
    )


def is_audible(sender, receiver):
    return (sender, receiver) in CHANNEL_LINKS or (receiver, sender) in CHANNEL_LINKS


class Channel:
    def __init__(self, network, log):
        self.network = network
        self.log = log
        self.connections = {}
        # The latest transmissions, each (sender, start, end, frame).
        self.history = deque(maxlen=HISTORY_LENGTH)
        self.lock = threading.Lock()
        for name in STATIONS:
            server = socket.create_server((HOST, network.ports[name, CHANNEL]))
            threading.Thread(target=self.serve_station, args=(name, server), daemon=True).start()

    def serve_station(self, name, server):
        while True:
            connection, buffer = server.accept()[0], b""
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.connections[name] = connection
            with connection, contextlib.suppress(OSError):
                while data := connection.recv(4096):
                    *frames, buffer = (buffer + data).split(FEND)
                    for frame in frames:
                        if frame.startswith(DATA_COMMAND):
                            frame = frame[1:].replace(ESCAPED_FEND, FEND)
                            self.transmit_frame(name, frame.replace(ESCAPED_FESC, FESC))

    def is_cut(self, name):
        return ("cut", (name, CHANNEL)) in self.network.impairments

    def transmit_frame(self, sender, frame):
        """A frame is lost where it overlaps another that the receiver hears or sends."""
        start, airtime_s = self.log.get_time(), 8 * len(frame) / BITS_PER_S
        with self.lock:
            self.history.append((sender, start, start + airtime_s, frame))
        time.sleep(airtime_s)
        self.log.append_event("frame", node=sender, start=start, airtime_s=airtime_s)
        with self.lock:
            history = list(self.history)
        rivals = {name for name, s, e, _ in history if s < start + airtime_s and start < e}
        for name in STATIONS:
            if (
                is_audible(sender, name)
                and not (self.is_cut(sender) or self.is_cut(name))
                and not any(r == name or is_audible(r, name) for r in rivals - {sender})
                and random.random() >= LOSS_PROBABILITY
            ):
                if random.random() < NOISE_PROBABILITY:
                    offset = random.randrange(len(frame))
                    altered = frame[:offset] + random.randbytes(1) + frame[offset:][1:]
                    noises = [frame[:offset], altered, random.choice(history)[3]]
                    self.deliver_frame(name, random.choice(noises))
                self.deliver_frame(name, frame)

    def deliver_frame(self, name, frame):
        escaped = frame.replace(FESC, ESCAPED_FESC).replace(FEND, ESCAPED_FEND)
        with contextlib.suppress(KeyError, OSError):
            self.connections[name].send(FEND + DATA_COMMAND + escaped + FEND, socket.MSG_DONTWAIT)
