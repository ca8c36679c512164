"""The idempotency records of release 0.1, whose names include the command's first key."""

import pytest
import tandemkv
from make_idempotency_data import KEYS
from manual_cluster import prepare_cluster, wait_until
from test_upgrade import extract_archive


def repeat_payment(client, key):
    """Returns False after a transient error. The request has another first key than in 0.1."""
    request = tandemkv.Request().increment_field("payer", "coins", 1).set_idempotency_key(key)
    with pytest.raises(tandemkv.TandemKVError) as error:
        client.open_session().execute_request(request)
    assert error.type in (tandemkv.DuplicateError, tandemkv.OverloadedError,
                          tandemkv.UnavailableError, tandemkv.IndeterminateError,
                          tandemkv.ConflictError)
    return error.type is tandemkv.DuplicateError


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_no_key_is_applied_again_directly_after_the_upgrade(is_interrupted):
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory, name="idempotency")
        cluster.spawn_nodes(1, 2, 3)
        cluster.add_cluster_id()
        cluster.run_client_command("set", "payer", "coins", "0", "--timeout-ms=60000")
        if is_interrupted:
            cluster.kill_nodes(1, 2, 3)
            cluster.spawn_nodes(1, 2, 3)
        with tandemkv.Client(cluster.config_path, default_timeout=30) as client:
            for key in reversed(KEYS):
                wait_until(lambda: repeat_payment(client, key))
        cluster.wait_until_healthy()
        assert cluster.run_client_command("get", "payer", "coins") == "0\n"


def test_scan_of_all_keys_omits_the_records():
    """FLUSHALL and `delete-prefix` delete what it lists."""
    with prepare_cluster(name="released") as cluster:
        extract_archive(cluster.directory, name="idempotency")
        cluster.spawn_nodes(1, 2, 3)
        cluster.wait_until_healthy()
        cluster.add_cluster_id()
        assert cluster.run_client_command("scan") == ""
        assert len(cluster.run_client_command("scan", "idempotency:v1:").split()) == len(KEYS)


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
