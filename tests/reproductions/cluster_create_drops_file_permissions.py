"""`cluster create` takes the nodes' access to their configuration file away.

Promise (docs/operations.md): the command is safe to repeat, and only adds `cluster_id` to the file.

Steps: give the file the mode 0600 and an ACL entry that lets the nodes' user read it. Create the
cluster.

Expected: the entry remains.
Got: the command succeeds without a warning, and the entry is gone. So a node of that user fails at
its next start. Likewise, a caller who may write the file through its group becomes its owner, and
the group is lost.
--control: the command uses a copy of the file.
"""

import os
import shutil
import struct

from report_support import report_result
from time_support import IS_CONTROL, ClockCluster

ACL_ATTRIBUTE = "system.posix_acl_access"
NO_ID = 0xFFFFFFFF
# user::rw-, user:ID:r--, group::---, mask::r--, other::---
ACL_ENTRIES = [(1, 6, NO_ID), (2, 4, os.getuid()), (4, 0, NO_ID), (16, 4, NO_ID), (32, 0, NO_ID)]

with ClockCluster(1, 1) as cluster:
    copy_path = shutil.copy(cluster.config, cluster.directory / "copy.toml")
    os.setxattr(cluster.config, ACL_ATTRIBUTE, struct.pack("<I", 2) + b"".join(
        struct.pack("<HHI", *entry) for entry in ACL_ENTRIES))
    cluster.start_nodes(1)
    output = cluster.require_command(
        "cluster", "create", "--config", copy_path if IS_CONTROL else cluster.config)
    has_acl = ACL_ATTRIBUTE in os.listxattr(cluster.config)
    report_result(has_acl, f"{has_acl=}, mode={cluster.config.stat().st_mode:o}; {output}")
