"""`export` and `scan` read the cluster of $TANDEMKV_CONFIG although --config names another one.

Promise (docs/cli.md): $TANDEMKV_CONFIG is only the default of --config.
Steps: start the clusters "live" and "staging", with different records. With TANDEMKV_CONFIG set to
staging, run `export --config LIVE` and `scan --config LIVE`.
Expected: both print the records of live, as `get --config LIVE` does.
Got: both exit with 0 and print those of staging.
--control leaves TANDEMKV_CONFIG unset.
"""

import os
import subprocess

from membership_support import IS_CONTROL, MembershipCluster
from report_support import BASE_PORT, BINARY, report_result

with (MembershipCluster(1, shard_count=2) as live, MembershipCluster(1, shard_count=2) as staging):
    staging.addresses[1] = f"127.0.0.1:{BASE_PORT + 50}"
    staging.write_config()
    staging.config.write_text(
        staging.config.read_text().replace(f":{BASE_PORT + 101}", f":{BASE_PORT + 150}"))
    for cluster, name in ((live, "live"), (staging, "staging")):
        cluster.start_cluster()
        cluster.require_command("set", f"key:{name}", "field", name)
        cluster.require_command("set", "player:1", "cluster", name)
    environment = {**os.environ, "TANDEMKV_CONFIG": str(staging.config)}
    if IS_CONTROL:
        del environment["TANDEMKV_CONFIG"]
    outputs = {
        arguments[0]: subprocess.run([BINARY, *arguments, "--config", live.config], env=environment,
                                     capture_output=True, text=True, check=True).stdout
        for arguments in (["get", "player:1", "cluster"], ["export"], ["scan"])}
    report_result(all("live" in output and "staging" not in output for output in outputs.values()),
                  f"with --config of the cluster live, the commands printed {outputs}")
