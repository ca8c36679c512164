"""Additions to report_support.py: reboots, strong reads of one record, and shard lookup.
"""

import ctypes

import shutil
import sys
from report_support import Client, FaultCluster, Request, try_request, wait_until

IS_CONTROL = "--control" in sys.argv


def get_key_shard(key, shard_count):
    """Precondition: key has no {tag}."""
    library = ctypes.CDLL("libxxhash.so.0")
    library.XXH3_64bits.restype = ctypes.c_uint64
    library.XXH3_64bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    return (library.XXH3_64bits(key.encode(), len(key.encode())) >> 32) * shard_count >> 32


def find_key(prefix, shard, shard_count):
    keys = (f"{prefix}:{index}" for index in range(100000))
    return next(key for key in keys if get_key_shard(key, shard_count) == shard)


class ReviewCluster(FaultCluster):
    def cut_power(self):
        """Kills every node and clears the runtime directories."""
        self.stop_nodes(*self.nodes)
        shutil.rmtree(self.runtime_root)
        self.runtime_root.mkdir()

    def write_coins(self, coins):
        with Client(self.config, default_timeout=15) as client:
            client.open_session().execute_request(Request().set_field("player", "coins", coins))

    def read_coins(self):
        """Returns the value of a strong read, or the TandemKVError."""
        with Client(self.config) as client:
            return try_request(client, Request(timeout=2).get_field("player", "coins"))

    def wait_for_coins(self, expected_value):
        """Returns whether a strong read gives expected_value, if necessary after `shard vouch`."""
        if not wait_until(lambda: self.read_coins() == expected_value, 10):
            self.run_command("shard", "vouch", "--all", "--disk-is-current",
                             "--former-machine-is-reset")
            for node_id in self.nodes:
                self.run_command("shard", "vouch", node_id, "--disk-is-current",
                                 "--former-machine-is-reset")
        return wait_until(lambda: self.read_coins() == expected_value, 10)

    def describe_first_shard(self):
        return (
            f"the read returns {self.read_coins()!r};"
            f" problem={self.get_status()['shards'][0]['problem']!r}"
        )
