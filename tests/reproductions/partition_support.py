"""Additions to membership_support.py: each node has a network namespace, and a router drops the
packets between them. Importing this module restarts the script in private namespaces.
"""

import sys

from membership_support import MembershipCluster
from report_support import PROJECT_DIRECTORY

sys.path.append(str(PROJECT_DIRECTORY / "tests/faults"))
import network  # noqa: E402

network.enter_private_namespaces()


class RoutedCluster(MembershipCluster):
    """Commands and clients run on the router, and reach every node during partition_nodes."""

    def __init__(self, node_count, replica_count, **options):
        super().__init__(node_count, replica_count, top_level_keys="trusted_network = true",
                         **options)
        self.network = network.RoutedNetwork(self.founder_ids)
        self.addresses = dict(self.network.addresses)
        self.command_prefixes = {
            node_id: self.network.get_command_prefix(node_id) for node_id in self.founder_ids
        }
