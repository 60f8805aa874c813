"""Relays the UDP adverts and TCP sessions of each link on loopback, and impairs them."""

import asyncio
import contextlib
import functools
import random
import socket
import threading

from .topology import DIRECTED_LINKS

HOST = "127.0.0.1"
LOSS_PROBABILITY = 0.3
RETRANSMISSION_DELAY_S = 0.2


class Network:
    def __init__(self, ports):
        self.ports = ports
        self.impairments = []
        self.udp_sockets = {}
        self.writers = {link: set() for link in DIRECTED_LINKS}
        self.loop = asyncio.new_event_loop()
        for link in DIRECTED_LINKS:
            self.udp_sockets[link] = socket.socket(type=socket.SOCK_DGRAM)
            self.udp_sockets[link].bind((HOST, ports[link]))
            self.loop.add_reader(self.udp_sockets[link], self.relay_datagram, link)
            handler = functools.partial(self.relay_connection, link)
            self.loop.run_until_complete(asyncio.start_server(handler, HOST, ports[link]))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    @contextlib.contextmanager
    def impair_links(self, kind, links):
        """Makes the directed `links` "cut", "stalled" or "lossy" for the context's duration."""
        for link in links:
            self.impairments.append((kind, link))
            if kind == "cut":
                self.loop.call_soon_threadsafe(self.close_connections, link)
        yield
        for link in links:
            self.impairments.remove((kind, link))

    def close_connections(self, link):
        for writer in self.writers[link]:
            writer.transport.abort()

    def is_packet_lost(self, link):
        return ("stalled", link) in self.impairments or (
            ("lossy", link) in self.impairments and random.random() < LOSS_PROBABILITY
        )

    def relay_datagram(self, link):
        datagram = self.udp_sockets[link].recv(65536)
        if ("cut", link) not in self.impairments and not self.is_packet_lost(link):
            self.udp_sockets[link[::-1]].sendto(datagram, (HOST, self.ports[link[1], "radio"]))

    async def relay_connection(self, link, caller_reader, caller_writer):
        with contextlib.suppress(OSError), contextlib.closing(caller_writer):
            reader, writer = await asyncio.open_connection(HOST, self.ports[link[1], "radio"])
            await asyncio.gather(
                self.copy_stream(link, caller_reader, writer),
                self.copy_stream(link[::-1], reader, caller_writer),
            )

    async def copy_stream(self, link, reader, writer):
        self.writers[link].add(writer)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                while self.is_packet_lost(link):
                    await asyncio.sleep(RETRANSMISSION_DELAY_S)
                if ("cut", link) in self.impairments:
                    break
                writer.write(data)
                await writer.drain()
        self.writers[link].remove(writer)
