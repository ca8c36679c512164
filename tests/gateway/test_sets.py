import concurrent.futures

from resp_connection import RespConnection


def test_concurrent_pops_return_each_member_once(gateway, second_gateway, connection, key):
    connection.run_command(["SADD", key, *range(120)])

    def pop_members(server):
        with RespConnection(server.port) as opened:
            return sum(opened.run_pipeline(*[f"SPOP {key} 3"] * 10), [])

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        members = sum(pool.map(pop_members, (gateway, second_gateway) * 2), [])
    assert sorted(map(int, members)) == list(range(120))
    assert connection.run_command(f"EXISTS {key}") == 0


def test_resend_gets_the_same_random_members(default_connection, key):
    assert "needs an idempotency key" in default_connection.run_command(f"SADD {key} a")
    _, first, second, size = default_connection.run_pipeline(
        ["APPLY", "ID", key, "SADD", key, *range(100)], *[f"APPLY ID {key}:2 SPOP {key} 5"] * 2,
        f"SCARD {key}")
    assert first == second and size == 95
