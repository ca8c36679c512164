"""Encodes frames as in docs/wire-format.md."""

import struct

WIRE_VERSION = 3
HELLO_TYPE, REQUEST_TYPE, REPLY_TYPE = 1, 5, 6
STRONG_WRITE_KIND, GET_KIND = 4, 32


def encode_integers(*values):
    output = bytearray()
    for value in values:
        while value >= 128:
            output.append(value & 127 | 128)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_string(data):
    return encode_integers(len(data)) + data


def encode_frame(message_type, fields):
    return struct.pack("<IB", len(fields) + 1, message_type) + fields
