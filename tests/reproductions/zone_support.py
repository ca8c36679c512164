"""A cluster of many small nodes, each of which counts as a machine in one of five zones."""

import re

from report_support import FaultCluster

ZONE_COUNT = 5


class ZonedCluster(FaultCluster):
    def __init__(self, node_count, shard_count):
        super().__init__(node_count, shard_count, is_on_tmpfs=True, poll_duration="0us",
                         wal_segment_bytes="1MiB")

    def write_config(self):
        def add_labels(match):
            return f'{match[0]}host = "host-{match[1]}"\nzone = "z{int(match[1]) % ZONE_COUNT}"\n'

        super().write_config()
        self.config.write_text(re.sub(r"(?m)^id = (\d+)\n", add_labels, self.config.read_text()))
