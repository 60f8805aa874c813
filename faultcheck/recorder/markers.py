"""Creates bodies that start with a repeated marker, and finds the markers in encrypted files."""

import hmac
import re

import numpy
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

MARKER_PATTERN = re.compile(rb"#[0-9a-z]{7}")
MARKER_RUN_BYTES = 512
NONCE_BYTES = 12
BLOCK_BYTES = 16
# The plaintext block that a scan decrypts. It lies behind a row's header.
BLOCK_INDEX = 8
GCM_FIRST_COUNTER = 2
BATCH_SIZE = 1 << 15
WORDS = """
    fever cough malaria referred child mother homa kikohozi mtoto ujauzito fièvre ትኩሳት 38.5°C 🚑
    <age>4</age> <result>positive</result> <data <!-- &amp; ]]> </meta> "dose": 2x250mg
""".split()


def create_body(random, size_bytes):
    marker = b"#" + bytes(random.choices(b"0123456789abcdefghijklmnopqrstuvwxyz", k=7))
    return (marker * (MARKER_RUN_BYTES // len(marker)) + random.randbytes(size_bytes))[:size_bytes]


def create_text_body(random, size_bytes):
    """Returns compressible text, which may follow binary data, and may end inside a character."""
    head = create_body(random, MARKER_RUN_BYTES + random.choice([0, 0, 0, 1, 300]))
    words = random.choices([*WORDS, "\r\n", str(random.getrandbits(40))], k=size_bytes // 2)
    return (head + " ".join(words).encode())[:size_bytes]


def read_marker(content):
    match = MARKER_PATTERN.search(content[:BLOCK_BYTES])
    return match and match.group().decode()


def scan_markers(content, key_file_content):
    """Tries each offset of `content` as an AES-GCM nonce, so it also finds unreferenced rows."""
    data_key = key_file_content[1:][: key_file_content[0]]
    row_key = hmac.digest(data_key, b"vikela rows", "sha256")
    encryptor = Cipher(algorithms.AES(row_key), modes.ECB()).encryptor()
    block_offset = NONCE_BYTES + BLOCK_INDEX * BLOCK_BYTES
    padded = content + bytes(BATCH_SIZE + block_offset + BLOCK_BYTES)
    # words[offset] is the half block that starts at that byte offset.
    words = numpy.ndarray(len(padded) - 7, "<u8", padded, strides=1)
    counter = int.from_bytes((GCM_FIRST_COUNTER + BLOCK_INDEX).to_bytes(8, "big"), "little")
    counter_blocks = numpy.empty((BATCH_SIZE, 2), "<u8")
    key_stream = numpy.empty((BATCH_SIZE + 1, 2), "<u8")
    markers = set()
    for offset in range(0, len(content), BATCH_SIZE):
        counter_blocks[:, 0] = words[offset:][:BATCH_SIZE]
        counter_blocks[:, 1] = words[offset:][8:][:BATCH_SIZE] & 0xFFFFFFFF | counter
        encryptor.update_into(counter_blocks.data.cast("B"), key_stream.data.cast("B"))
        ciphertext = words[offset:][block_offset:]
        first_halves = ciphertext[:BATCH_SIZE] ^ key_stream[:-1, 0]
        second_halves = ciphertext[8:][:BATCH_SIZE] ^ key_stream[:-1, 1]
        for half in first_halves[first_halves == second_halves]:
            markers.add(read_marker(half.tobytes() * 2))
    return markers - {None}
