"""Relays the UDP adverts and TCP sessions of each link and uplink on loopback, and impairs them."""

import asyncio
import contextlib
import functools
import random
import socket
import threading
from collections import Counter, defaultdict

from .topology import DIRECTED_LINKS, DIRECTED_UPLINKS, UPLINKS, get_proxy_address

HOST = "127.0.0.1"
LOSS_PROBABILITY = 0.3
RETRANSMISSION_DELAY_S = 0.2
SLOW_BYTES_PER_S = 2000
SLOW_PACKET_BYTES = 500


class Network:
    def __init__(self, ports):
        self.ports = ports
        self.impairments = []
        self.udp_sockets = {}
        self.writers = defaultdict(set)
        self.dropped_writers = set()
        # The bytes that each device has sent, and been sent, on its uplinks.
        self.sent_byte_counts = Counter()
        self.received_byte_counts = Counter()
        self.loop = asyncio.new_event_loop()
        for link in DIRECTED_LINKS:
            self.udp_sockets[link] = socket.socket(type=socket.SOCK_DGRAM)
            self.udp_sockets[link].bind((HOST, ports[link]))
            self.loop.add_reader(self.udp_sockets[link], self.relay_datagram, link)
            handler = functools.partial(self.relay_connection, link)
            self.loop.run_until_complete(asyncio.start_server(handler, HOST, ports[link]))
        for name, hub in UPLINKS:
            handler = functools.partial(self.relay_connection, (name, hub))
            address = get_proxy_address(name), ports[hub, "proxy"]
            self.loop.run_until_complete(asyncio.start_server(handler, *address))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    @contextlib.contextmanager
    def impair_links(self, kind, links):
        """Makes the directed `links` "cut", "stalled", "lossy" or "slow" while the context lasts.

        With "dropped", as by a NAT, each connection that is open at its start silently carries
        nothing more, and new ones work.
        """
        for link in links:
            self.impairments.append((kind, link))
            if kind == "cut":
                self.loop.call_soon_threadsafe(self.close_connections, link)
            elif kind == "dropped":
                self.loop.call_soon_threadsafe(self.dropped_writers.update, self.writers[link])
        yield
        for link in links:
            self.impairments.remove((kind, link))

    def close_connections(self, link):
        for writer in self.writers[link]:
            writer.transport.abort()

    def close_dropped_connections(self):
        """An idle device would notice only at its next keepalive, which can follow the recovery."""
        for writer in self.dropped_writers.copy():
            self.loop.call_soon_threadsafe(writer.transport.abort)

    def is_packet_lost(self, link):
        return ("stalled", link) in self.impairments or (
            ("lossy", link) in self.impairments and random.random() < LOSS_PROBABILITY
        )

    def relay_datagram(self, link):
        datagram = self.udp_sockets[link].recv(65536)
        if ("cut", link) not in self.impairments and not self.is_packet_lost(link):
            self.udp_sockets[link[::-1]].sendto(datagram, (HOST, self.ports[link[1], "radio"]))

    async def relay_connection(self, link, caller_reader, caller_writer):
        try:
            reader, writer = await asyncio.open_connection(HOST, self.ports[link[1], "radio"])
        except OSError:
            caller_writer.close()
            return
        await asyncio.gather(
            self.copy_stream(link, caller_reader, writer),
            self.copy_stream(link[::-1], reader, caller_writer),
        )

    async def copy_stream(self, link, reader, writer):
        self.writers[link].add(writer)
        is_uplink = link in DIRECTED_UPLINKS
        with contextlib.suppress(OSError):
            while data := await reader.read(SLOW_PACKET_BYTES if self.is_slow(link) else 65536):
                self.sent_byte_counts[link[0]] += len(data) * is_uplink
                while self.is_packet_lost(link):
                    await asyncio.sleep(RETRANSMISSION_DELAY_S)
                if self.is_slow(link):
                    await asyncio.sleep(min(len(data), SLOW_PACKET_BYTES) / SLOW_BYTES_PER_S)
                if ("cut", link) in self.impairments:
                    break
                if writer not in self.dropped_writers:
                    writer.write(data)
                    await writer.drain()
                    self.received_byte_counts[link[1]] += len(data) * is_uplink
        if writer not in self.dropped_writers:
            writer.close()
        self.writers[link].remove(writer)

    def is_slow(self, link):
        return ("slow", link) in self.impairments
