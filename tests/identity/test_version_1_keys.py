"""The idempotency records of release 0.1, whose names include the command's first key."""

import pytest
import tandemkv
from manual_cluster import prepare_cluster, wait_until

KEYS = [f"payment:{index}" for index in range(200)]


def test_key_is_found_with_another_first_key():
    with prepare_cluster(1, 1) as cluster:
        cluster.create_cluster(1)
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            for index, key in enumerate(KEYS):
                record = f"idempotency:v1:{{{index % 7}}}:173e76a26bdfd5d4:{key}"
                client.open_session().execute_request(
                    tandemkv.Request().set_field(record, "applied", 1).set_expiry(record, 3600))
        cluster.kill_nodes(1)
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            "[settings]", '[settings]\ncheckpoint_interval = "200ms"'))
        cluster.spawn_nodes(1)
        wait_until(lambda: len(cluster.run_client_command("scan", "idempotency:v2:").split())
                   == len(KEYS))

        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            request = tandemkv.Request().increment_field("payer", "coins", 1)
            with pytest.raises(tandemkv.TandemKVError, match="already applied"):
                client.open_session().execute_request(request.set_idempotency_key(KEYS[0]))
