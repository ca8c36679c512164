def test_leaderboard(connection, key):
    for start in range(0, 20000, 1000):
        pairs = [word for index in range(start, start + 1000) for word in (index, f"p{index}")]
        assert connection.run_command(["ZADD", key, *pairs]) == 1000
    assert connection.run_pipeline(
        f"ZINCRBY {key} 19000.5 p999", f"ZREVRANGE {key} 0 1 WITHSCORES", f"ZRANK {key} p5000",
        f"ZREMRANGEBYRANK {key} 0 -101", f"ZCOUNT {key} (19990 +inf") == [
            b"19999.5", [b"p999", b"19999.5", b"p19999", b"19999"], 4999, 19900, 10]


def test_score_never_becomes_nan(connection, key):
    _, error, score = connection.run_pipeline(f"ZADD {key} inf a", f"ZINCRBY {key} -inf a",
                                              f"ZSCORE {key} a")
    assert error.startswith("ERR") and score == b"inf"


def test_resend_increments_once(default_connection, key):
    assert "needs an idempotency key" in default_connection.run_command(f"ZINCRBY {key} 2 a")
    assert default_connection.run_pipeline(*[f"APPLY ID {key} ZINCRBY {key} 2 a"] * 2,
                                           f"ZSCORE {key} a") == [b"2"] * 3


def test_lexical_range_has_no_member_outside_it(connection, key):
    connection.run_command(f"ZADD {key} 1 c 2 a 3 d 4 z 5 b")
    assert connection.run_pipeline(f"ZRANGEBYLEX {key} [b [d", f"ZREMRANGEBYLEX {key} [b +",
                                   f"ZRANGE {key} 0 -1") == [[b"c", b"d", b"b"], 4, [b"a"]]


def test_lexical_range_of_a_large_set_needs_equal_scores(connection, key):
    connection.run_pipeline(*(["ZADD", key, *(word for index in range(start, 5000, 5)
                                              for word in (0, f"{index:04}"))]
                              for start in range(5)))
    count, _, error, size = connection.run_pipeline(
        f"ZLEXCOUNT {key} [4990 +", f"ZADD {key} 1 0", f"ZREMRANGEBYLEX {key} [4990 +",
        f"ZCARD {key}")
    assert (count, size) == (10, 5001) and "needs equal scores" in error
